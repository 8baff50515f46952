package dev.troupe.tidewire.chat;

import dev.troupe.topics.Position;

/**
 * What a room publishes.
 *
 * @param tag that of the request which made it
 */
public record Post(String author, String text, long tag) {
  /**
   * A position as one number, which counts on from the microsecond at which its epoch began. So a
   * room's numbers rise from one epoch to the next, as far as the nodes' clocks agree.
   */
  public static long numberAt(Position position) {
    return (position.epoch() >>> 22) * 1000 + position.offset();
  }
}
