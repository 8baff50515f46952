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
public abstract class Summons {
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

  /** The one that a letter or its timer carries, if any. */
  static @Nullable Summons in(Letter letter) {
    Object content = letter.content instanceof ProcessTimer timer ? timer.content : letter.content;
    return !letter.isMessage() && content instanceof Summons summons ? summons : null;
  }
}
