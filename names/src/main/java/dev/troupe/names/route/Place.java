package dev.troupe.names.route;

import java.util.concurrent.CompletableFuture;

/**
 * The last sends of a kept process to one name, behind which those of its successor must stay. Or a
 * monitor that has yet to find the name's holder, behind which the sends of its maker must stay.
 *
 * @param gone completes once they have all left or been dropped; for last sends, on a worker
 */
public record Place(String receiver, CompletableFuture<?> gone, boolean isForMonitor) {
  /** The place of last sends. */
  public Place(String receiver, CompletableFuture<?> gone) {
    this(receiver, gone, false);
  }
}
