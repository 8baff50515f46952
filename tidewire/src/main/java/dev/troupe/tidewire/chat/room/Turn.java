package dev.troupe.tidewire.chat.room;

import dev.troupe.topics.Publisher;
import dev.troupe.topics.Receipt;
import dev.troupe.topics.Ticket;
import java.util.OptionalLong;
import java.util.UUID;

/**
 * Lets one erasure or change of limits through to a room, and then voids all others that are on
 * their way. Each run of a room has its own, so nothing is stored.
 */
public final class Turn {
  /** It is never a room's turn, so a request with it only learns that. */
  public static final long NONE = 0;

  private static final String REFUSAL = "turn ";

  private long present = fresh();

  /** A number that was not given before, and is not {@link #NONE}. */
  public static long fresh() {
    return UUID.randomUUID().getLeastSignificantBits();
  }

  /** The room's turn, if the request was refused for having another. */
  public static OptionalLong in(Receipt receipt) {
    return receipt instanceof Receipt.Rejected(var why) && why.startsWith(REFUSAL)
        ? OptionalLong.of(Long.parseLong(why.substring(REFUSAL.length())))
        : OptionalLong.empty();
  }

  /** Whether the request has the turn. If not, it has been answered. */
  boolean take(long claimed, Ticket ticket, Publisher<?> topic) {
    if (claimed != present) {
      topic.reject(ticket, REFUSAL + present);
      return false;
    }
    present = fresh();
    return true;
  }
}
