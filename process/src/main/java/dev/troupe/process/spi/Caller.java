package dev.troupe.process.spi;

import dev.troupe.process.Pid;
import dev.troupe.process.Timer;
import dev.troupe.process.schedule.TaskThread;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The process that the calling thread is running, if any. The runtime's turn is its one subclass.
 */
public abstract class Caller {
  protected Caller() {}

  /** That process. */
  public static @Nullable Pid<?> currentProcess() {
    return current() instanceof Caller caller ? caller.running() : null;
  }

  /** How many messages wait for it, or 0 outside a process. */
  public static int backlog() {
    return current() instanceof Caller caller ? caller.waitingMessages() : 0;
  }

  /**
   * Runs a brief effect on others as a send would run: if the calling thread's process is dead, or
   * an attachment objects, this throws instead.
   */
  public static <T> T act(Supplier<T> effect) {
    if (!(current() instanceof Caller caller)) {
      return effect.get();
    }
    caller.enter();
    try {
      return effect.get();
    } finally {
      caller.leave();
    }
  }

  /** Like {@link #act}. The effect is given the process's attachment of a type, or else null. */
  public static <A, T> T actWith(Class<A> type, Function<@Nullable A, T> effect) {
    if (!(current() instanceof Caller caller)) {
      return effect.apply(null);
    }
    caller.enter();
    try {
      for (Attachment held : caller.attachments()) {
        if (type.isInstance(held)) {
          return effect.apply(type.cast(held));
        }
      }
      return effect.apply(null);
    } finally {
      caller.leave();
    }
  }

  /** Lets other processes go on at once while the calling thread, perhaps a worker, blocks. */
  public static void aboutToBlock() {
    TaskThread worker = TaskThread.current();
    if (worker != null) {
      worker.detach();
    }
  }

  /** Null on a thread that has never run a process. */
  static @Nullable Caller current() {
    TaskThread worker = TaskThread.current();
    return worker != null && worker.local() instanceof Caller caller ? caller : null;
  }

  protected abstract @Nullable Pid<?> running();

  protected abstract int waitingMessages();

  protected abstract List<Attachment> attachments();

  /** Begins an effect on others, which must not block. */
  protected abstract void enter();

  protected abstract void leave();

  /** See {@link Pause#request}. */
  protected abstract void request(Pause pause);

  /** See {@link Pause#takeNow}. */
  protected abstract void takeNow(Pause pause);

  /** See {@link StagedEffects#request}. */
  protected abstract void stage(StagedEffects effects);

  /** See {@link StagedEffects#flush}. */
  protected abstract void flush();

  /** See {@link TrackedMessage#deliverer}. */
  protected abstract Runnable delivererOf(TrackedMessage message);

  /** See {@link TrackedMessage#deliverIn}. */
  protected abstract Timer deliverIn(Duration delay, TrackedMessage message);
}
