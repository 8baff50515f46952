package dev.troupe.process.schedule;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The thread that a {@link Task} runs on, as the task sees it. Whatever would differ from one run
 * to the next is asked of it: time, chance and blocking. So the simulator can replay a task
 * exactly.
 *
 * <p>A real node loads only one subclass, {@link Worker}, so the compiler inlines these methods.
 */
public abstract class TaskThread {
  private static final ThreadLocal<@Nullable TaskThread> CURRENT = new ThreadLocal<>();
  private static final VarHandle ASIDE = Fields.handle(MethodHandles.lookup(), "aside", Task.class);

  private volatile @Nullable Task aside;
  private @Nullable Object local;

  /** Null unless it is running a callback. */
  private @Nullable Object callbacksNote;

  private int rank;
  private int date;

  /** For a {@link TaskScheduler}. */
  protected TaskThread() {}

  /** What the calling thread is, if it runs tasks. */
  public static @Nullable TaskThread current() {
    return CURRENT.get();
  }

  /** Sets what {@link #current} gives the calling thread. */
  protected static void setCurrent(@Nullable TaskThread thread) {
    CURRENT.set(thread);
  }

  /** The task in hand begins a handler, which may not be its first. For the thread itself. */
  public void onNextHandler() {}

  /** What tasks keep with this thread. */
  public final @Nullable Object local() {
    return local;
  }

  /** Keeps a value with this thread. */
  public final void setLocal(Object value) {
    local = value;
  }

  /** Runs a task that belongs to no process. For the thread itself. */
  public final void runCallback(Runnable callback) {
    callbacksNote = callback;
    try {
      callback.run();
    } finally {
      callbacksNote = null;
    }
  }

  /** Keeps a value until the running callback ends. Outside a callback it does nothing. */
  public final void noteForCallback(Object note) {
    if (callbacksNote != null) {
      callbacksNote = note;
    }
  }

  /** The last such value, or else the running callback, if any. */
  public final @Nullable Object noteOfCallback() {
    return callbacksNote;
  }

  /** The {@link Rank} of what it is doing. Each task begins as live. */
  public final int rank() {
    return rank;
  }

  /** For the thread itself. */
  public final void setRank(int rank) {
    this.rank = rank;
  }

  /** The {@link WorkDate} that it passes on to what it sends. Each task begins with none. */
  public final int date() {
    return date;
  }

  /** For the thread itself. */
  public final void setDate(int date) {
    this.date = date;
  }

  /** Whether the task in hand has blocked or taken long. For the thread itself. */
  public boolean hasTakenLong() {
    return false;
  }

  /** When the task in hand began, by {@link #nanoTime}. For the thread itself. */
  public long taskBeganAt() {
    return nanoTime();
  }

  /**
   * For a task that is made of parts. From now on this thread counts as running {@code part}, as if
   * it had taken that from a queue, and the caller does the part's work.
   *
   * @param rest is set aside meanwhile. If the part blocks or takes long it is queued, and
   *     otherwise the caller {@linkplain #takeWhatIsAside takes it back}.
   * @return false if nothing has been done, and the part must be queued by itself
   */
  public boolean switchTo(Task part, @Nullable Task rest) {
    return false;
  }

  /** For {@link #switchTo}, before anything could find the part stuck. */
  protected final void setAside(@Nullable Task rest) {
    ASIDE.setRelease(this, rest);
  }

  /** From any thread. Only one caller gets the task, and must run or queue it. */
  public final @Nullable Task takeWhatIsAside() {
    return aside == null ? null : (Task) ASIDE.getAndSet(this, (Task) null);
  }

  /** Whether this is the calling thread. */
  public abstract boolean isCurrent();

  /** Positive, and no other thread's of the same scheduler for as long as this one runs. */
  public abstract int number();

  /** The time by which a task measures how long it has run or waited. */
  public abstract long nanoTime();

  /** Chance, for the calling thread only. */
  public abstract RandomGenerator random();

  /** Lets other tasks go on, because the calling task is about to block. */
  public abstract void detach();

  /** Interrupts this thread if, and only if, it is still running a task of {@code victim}. */
  public abstract boolean interrupt(Object victim);

  /**
   * Blocks the calling thread, which is this one, until {@link #unpark} or for so long. It may
   * return early. {@link Long#MAX_VALUE} is for ever.
   */
  protected abstract void park(long nanos);

  /** Ends a {@link #park}, from any thread. */
  protected abstract void unpark();
}
