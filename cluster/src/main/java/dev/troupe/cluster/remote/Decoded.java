package dev.troupe.cluster.remote;

import org.jspecify.annotations.Nullable;

/**
 * A message from another node, with its weight in a mailbox.
 *
 * @param message null if it cannot be read
 */
record Decoded(@Nullable Object message, int weight) {
  static final Decoded UNREADABLE = new Decoded(null, 0);
}
