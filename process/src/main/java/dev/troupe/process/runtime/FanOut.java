package dev.troupe.process.runtime;

import dev.troupe.process.schedule.Priority;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Delivers one message to many local pids. Use it from one thread, and {@link #finish} it.
 *
 * <p>Every receiver has the message when {@link #to} returns, so order is kept. But only the first
 * are woken at once. The rest wake in batches as workers come free, or when they get other mail, so
 * that a huge fan-out holds up nobody else.
 */
public final class FanOut<M> {
  /** About a millisecond of work. */
  private static final int WOKEN_AT_ONCE = 512;

  private static final int BATCH = 32;

  private final Engine engine;
  private final M message;
  private final int bytes;
  private final Letter shared;
  private int count;
  private @Nullable List<Mailbox<?>> dozing;

  /** For a message that has been checked, and whose estimated size is {@code bytes}. */
  public FanOut(Engine engine, M message, int bytes) {
    this.engine = engine;
    this.message = message;
    this.bytes = bytes;
    this.shared = Letter.message(message, bytes);
  }

  /**
   * For a message that the application's code has yet to make, as in {@link Engine#deliverLazily}.
   * The receivers must be {@linkplain Engine#hasMailbox processes with mailboxes}.
   *
   * @param source weighs about {@code bytes}, and counts once against the node's budget
   */
  public static FanOut<Object> lazy(Engine engine, Object source, Supplier<?> make, int bytes) {
    return new FanOut<>(engine, new LazyMessage(source, make), bytes);
  }

  /** Delivers to one more receiver. */
  public void to(AnyPid<M> receiver) {
    if (!(receiver instanceof Mailbox<M> mailbox) || mailbox.engine != engine) {
      receiver.deliver(message, bytes);
    } else if (++count > WOKEN_AT_ONCE && shared.isLive()) {
      letDoze(mailbox);
    } else if (!mailbox.handOver(shared)) {
      mailbox.deliver(message, bytes);
    }
  }

  /** Queues the waking of those who still doze. */
  public void finish() {
    List<Mailbox<?>> batch = dozing;
    if (batch != null) {
      dozing = null;
      engine.scheduler.submit(_ -> batch.forEach(Mailbox::wakeFromFanOut), Priority.FAN_OUT);
    }
  }

  private void letDoze(Mailbox<M> mailbox) {
    if (dozing == null) {
      dozing = new ArrayList<>(BATCH);
    }
    if (mailbox.deliverQuietly(shared.copy()) && dozing.add(mailbox) && dozing.size() == BATCH) {
      finish();
    }
  }
}
