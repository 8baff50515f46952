package dev.troupe.names.keeping;

import dev.troupe.names.directory.Resident;
import dev.troupe.names.rpc.Asker;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Gives up the name of a process that has ended for good. The ledger is told first, so that whoever
 * wins the name next finds the process stopped. But a sender that is waiting will start it again
 * whatever the ledger says, so it is not made to wait for disks that may be slow or away.
 *
 * <p>Invariant: the name is held until a stop has its stamp, so every later start outweighs it.
 */
final class NameRelease {
  /**
   * Takes the resident out of the directory, and tells whether a majority has forgotten its
   * process.
   */
  interface Forgetter {
    void forget(Consumer<Boolean> then);
  }

  private final EntityHost entityHost;
  private final Resident resident;
  private final Forgetter forgetter;
  private final CompletableFuture<Boolean> forgotten = new CompletableFuture<>();
  private final CompletableFuture<Boolean> wanted = new CompletableFuture<>();
  private boolean drawingStamp;

  NameRelease(EntityHost entityHost, Resident resident, Forgetter forgetter) {
    this.entityHost = entityHost;
    this.resident = resident;
    this.forgetter = forgetter;
  }

  /** {@code then} hears whether the stop is certain, unless the name is lost first. */
  void afterStopIsWritten(Consumer<Boolean> then) {
    drawingStamp = true;
    entityHost.ledgerClient.erase(
        resident,
        () -> {
          drawingStamp = false;
          releaseIfWanted();
        },
        written -> {
          release();
          whenForgotten(done -> then.accept(written && done));
        });
  }

  /**
   * {@code then} hears whether a majority has forgotten the process, unless the name is lost first.
   */
  void whenForgotten(Consumer<Boolean> then) {
    var _ = forgotten.thenAccept(then);
  }

  /** {@code then} runs if a sender is found to be waiting, which will start the process again. */
  void whenWanted(Runnable then) {
    var _ = wanted.thenRun(then);
  }

  /** Somebody has a message for the process, or had: the request may have been slow. */
  void onWantedBy(Asker sender) {
    sender.isStillWaiting(
        waiting -> {
          if (waiting) {
            wanted.complete(true);
          }
          releaseIfWanted();
        });
  }

  void release() {
    if (entityHost.directory.get(resident.name()) == resident) {
      forgetter.forget(forgotten::complete);
    }
  }

  private void releaseIfWanted() {
    if (wanted.isDone() && !drawingStamp) {
      release();
    }
  }
}
