package dev.troupe.process.spi;

import dev.troupe.process.Undelivered;
import java.util.List;

/** The sender that a {@link SenderOutbox} belongs to. The defaults are those of a plain thread. */
public interface OutboxOwner {
  /** Has its sends pass through the outbox. Returns false if it will send no more. */
  boolean attach(Attachment outbox);

  /** The outbox is empty. */
  void detach(Attachment outbox);

  /** The number of its pid. */
  default long number() {
    return 0;
  }

  /** Whether it stands for all of Troupe's own threads together. */
  default boolean isShared() {
    return false;
  }

  /** Whether what it has sent may leave now. */
  default boolean mayDeliver() {
    return true;
  }

  /** Whether it is finishing its work so as to stop. */
  default boolean isFinishing() {
    return false;
  }

  /** It has sent a message in vain, at this time of its engine. */
  default void tell(Undelivered undelivered, long sentAt) {}

  /** Its messages for these names were dropped: links and monitors to their holders must fire. */
  default void signalDropped(List<String> names) {}

  /** Whether its burial would fire a signal or free something, such as a name. */
  default boolean isEndAwaited() {
    return false;
  }

  /** See {@link Watch#onEnding}. */
  default void warnOfTheEnd() {}
}
