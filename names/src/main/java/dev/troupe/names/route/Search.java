package dev.troupe.names.route;

import dev.troupe.process.NodeId;
import org.jspecify.annotations.Nullable;

/**
 * One search of a {@link Lobby} for the holder. Several questions may be open for it, and the first
 * result counts.
 */
final class Search {
  final long beganAt;

  /** The node that is being asked directly. */
  @Nullable NodeId likely;

  Search(long beganAt) {
    this.beganAt = beganAt;
  }
}
