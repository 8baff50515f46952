package dev.troupe.process.runtime;

import dev.troupe.process.Timer;
import dev.troupe.process.time.Clock;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A timer's message whose sender must learn when it has been handled, such as a reminder. All
 * methods run in a turn of the process that it is for.
 */
public abstract class TrackedMessage {
  /** The message, or null if it is not to be delivered after all. */
  protected abstract @Nullable Object message();

  /** The process is about to get the message. */
  protected abstract void onTaken();

  /** Unless it {@code isHandled}, the handler has thrown, or has postponed it. */
  protected abstract void onEnded(boolean isHandled);

  /** Has it delivered to the calling process after a delay. */
  protected final Timer deliverIn(Duration delay) {
    return ProcessTimer.once(
        Objects.requireNonNull(Turn.ofCaller().process), Clock.nanos(delay), this);
  }

  /** The one that a mailbox entry or its timer carries, if any. */
  static @Nullable TrackedMessage in(MailboxEntry entry) {
    Object content = entry.content instanceof ProcessTimer timer ? timer.content : entry.content;
    return !entry.isMessage() && content instanceof TrackedMessage trackedMessage
        ? trackedMessage
        : null;
  }
}
