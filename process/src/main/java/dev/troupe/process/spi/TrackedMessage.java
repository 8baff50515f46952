package dev.troupe.process.spi;

import dev.troupe.process.Timer;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A timer's message whose sender must learn when it has been handled, such as a reminder. All
 * methods run in a turn of the process that it is for.
 */
public abstract class TrackedMessage {
  /** The message, or null if it is not to be delivered after all. */
  public abstract @Nullable Object message();

  /** The process is about to get the message. */
  public abstract void onTaken();

  /** Unless it {@code isHandled}, the handler has thrown, or has postponed it. */
  public abstract void onEnded(boolean isHandled);

  /** Has it delivered to the calling process after a delay. */
  protected final Timer deliverIn(Duration delay) {
    return Objects.requireNonNull(Caller.current()).deliverIn(delay, this);
  }

  /** A task for any thread, which has it delivered to the process that is calling now. */
  public final Runnable deliverer() {
    return Objects.requireNonNull(Caller.current()).delivererOf(this);
  }
}
