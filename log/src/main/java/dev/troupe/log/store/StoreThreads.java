package dev.troupe.log.store;

import static java.util.Objects.requireNonNull;

import dev.troupe.cluster.protocol.Disk;
import dev.troupe.cluster.protocol.Host;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The work that is under way beside the writing thread, all on one opening of the store. */
final class StoreThreads {
  private static final long HUNG_NANOS = Disk.HANGS_AFTER.toNanos();

  /** The owner of the store. */
  interface Owner {
    /** It must call {@link RowJobs#failAll} once nothing is under way. */
    void onFailed(Exception thrown);

    /** The last work has ended, after {@link #stop}. */
    void onStopped();

    /** A job has ended on which a vote may rest. */
    void onServed();

    /** Memory has room for more changes. */
    void onRoom();
  }

  private record Work(long began) {}

  private final Host<?> host;
  private final Owner owner;
  private final Deque<Work> underWay = new ArrayDeque<>();
  private final QueueGauge gauge = new QueueGauge();
  private @Nullable OpenStore store;

  StoreThreads(Host<?> host, Owner owner) {
    this.host = host;
    this.owner = owner;
  }

  /** Null while no work may begin. */
  @Nullable OpenStore store() {
    return store;
  }

  void start(OpenStore opened) {
    store = opened;
  }

  void stop() {
    store = null;
  }

  boolean isIdle() {
    return underWay.isEmpty();
  }

  /** Thread-safe. */
  boolean hasHung() {
    return gauge.load(host.nanoTime()).age().toNanos() > HUNG_NANOS;
  }

  /** There must be a {@link #store}. {@code done} is not run if that has stopped meanwhile. */
  <T> void run(Function<OpenStore, T> task, Consumer<T> done) {
    OpenStore open = requireNonNull(store);
    var work = new Work(host.nanoTime());
    underWay.add(work);
    publish();
    host.offload(
        () -> task.apply(open),
        result -> {
          end(work);
          if (store == open) {
            done.accept(result);
          } else if (isIdle()) {
            owner.onStopped();
          }
        },
        thrown -> {
          end(work);
          owner.onFailed(thrown);
        });
  }

  private void end(Work work) {
    underWay.remove(work);
    publish();
  }

  private void publish() {
    gauge.set(underWay.size(), underWay.isEmpty() ? 0 : underWay.element().began());
  }
}
