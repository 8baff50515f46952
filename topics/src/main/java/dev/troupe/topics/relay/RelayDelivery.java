package dev.troupe.topics.relay;

import dev.troupe.process.runtime.FanOut;
import dev.troupe.process.schedule.WorkDate;
import dev.troupe.process.spi.AnyPid;
import dev.troupe.process.spi.DeliveryEngine;
import dev.troupe.topics.Event;
import dev.troupe.topics.Update;
import dev.troupe.topics.wire.TopicEntry;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Puts messages into mailboxes that only their receivers will make. Receivers in a row that would
 * make the same share one, so a topic with 50,000 subscribers allocates next to nothing. For one
 * thread at a time.
 */
final class RelayDelivery {
  /** About what a message weighs that holds no published one. */
  static final int NOTICE_BYTES = 128;

  private final DeliveryEngine engine;
  private final int date;
  private @Nullable Object source;
  private @Nullable Object toMessage;
  private @Nullable Class<?> opener;
  private @Nullable FanOut<Object> fanOut;

  RelayDelivery(DeliveryEngine engine) {
    this(engine, WorkDate.NONE);
  }

  /** For what the receivers have been owed since that {@link WorkDate}. */
  RelayDelivery(DeliveryEngine engine, int date) {
    this.date = date;
    this.engine = engine;
  }

  /**
   * Sends what {@code toMessage} makes of what {@code open} makes.
   *
   * @param source stands for what {@code open} makes, and weighs about {@code bytes}
   */
  <T> void send(
      AnyPid<Object> receiver,
      Object source,
      int bytes,
      Supplier<T> open,
      Function<T, ?> toMessage) {
    if (turnTo(source, toMessage, open.getClass()) || fanOut == null) {
      fanOut = FanOut.lazy(engine, source, () -> toMessage.apply(open.get()), bytes, date);
    }
    fanOut.to(receiver);
  }

  /** The same for something small that is at hand. */
  <T> void send(AnyPid<Object> receiver, T notice, Function<T, ?> toMessage) {
    send(receiver, notice, NOTICE_BYTES, () -> notice, toMessage);
  }

  /** The fan-out of an entry to those who have this function; see {@link Opening}. */
  FanOut<Object> of(Relay relay, TopicEntry entry, Function<?, ?> toMessage, boolean asEvent) {
    if (turnTo(entry, toMessage, asEvent ? Event.class : Update.class) || fanOut == null) {
      var opening = new Opening(relay.kind, relay.id, entry, toMessage, asEvent);
      fanOut = FanOut.lazy(engine, entry, opening, entry.weight(), date);
    }
    return fanOut;
  }

  /** Returns whether this is another message than the last. */
  private boolean turnTo(Object source, Object toMessage, Class<?> opener) {
    boolean isNew = source != this.source || toMessage != this.toMessage || opener != this.opener;
    if (isNew) {
      finish();
      this.source = source;
      this.toMessage = toMessage;
      this.opener = opener;
    }
    return isNew;
  }

  /** Ends a slice. A delivery that only {@linkplain #send sends} to one receiver needs no end. */
  void finish() {
    if (fanOut != null) {
      fanOut.finish();
      fanOut = null;
    }
  }
}
