package dev.troupe.log.store;

import dev.troupe.process.NodeId;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Work for a thread of the store, on the part {@code S} of it, with a result {@code T}. */
final class Job<S, T> {
  /** The askers' windows keep a queue far shorter, unless their streams end again and again. */
  static final int MOST_WAITING = 1 << 16;

  /** The least that a job is taken to cost, beside its rows and bytes. */
  static final long LEAST_NANOS = 2_000;

  /** The two outcomes of a job that has run. One of them is to be run as a step. */
  record Result(Runnable done, Runnable failed) {}

  /** When it was made. */
  final long since;

  final Runnable failed;
  private final @Nullable NodeId asker;
  private final Function<S, T> work;
  private final Consumer<T> done;
  private volatile boolean isWanted = true;

  Job(long since, @Nullable NodeId asker, Function<S, T> work, Consumer<T> done, Runnable failed) {
    this.since = since;
    this.asker = asker;
    this.work = work;
    this.done = done;
    this.failed = failed;
  }

  /** If it is that node's, it fails unless it has begun. */
  void abandonIfOf(NodeId node) {
    if (node.equals(asker)) {
      isWanted = false;
    }
  }

  Result run(S part) {
    if (!isWanted) {
      return new Result(failed, failed);
    }
    T result = work.apply(part);
    return new Result(() -> done.accept(result), failed);
  }
}
