package dev.troupe.state.write;

import dev.troupe.process.Bytes;
import dev.troupe.state.crdt.ByteSink;
import dev.troupe.state.message.WriteUrgency;
import dev.troupe.state.replica.JobQueue;
import dev.troupe.state.store.Scratch;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * This node's shares of counters that are open, but have no room on the heap. They lie in its
 * store's {@link Scratch}, one for each counter.
 *
 * <p>Invariant: a share wakes only as it was last put here, and never once its counter's note has
 * been dropped. Each note has a <em>generation</em>, which ends with this start and with any change
 * that may have failed. A share that does not wake merely costs its counter another row.
 */
final class DormantShares {
  private static final int CLEANED_PER_JOB = 512;

  private final JobQueue line;

  /** The look-up that counts, for each counter that has one under way. */
  private final Map<Spot, Object> waking = new HashMap<>();

  private long generation;
  private boolean hasAny;

  /** {@code random} is a number that no earlier start has had. */
  DormantShares(JobQueue line, long random) {
    this.line = line;
    generation = random;
  }

  /** Deletes what earlier starts have left. */
  void start() {
    cleanFrom(Bytes.EMPTY);
  }

  private void cleanFrom(Bytes from) {
    long current = generation;
    line.change(
        CLEANED_PER_JOB,
        store -> store.scratch().clean(from, CLEANED_PER_JOB, it -> generationOf(it) != current),
        next -> next.ifPresent(this::cleanFrom),
        () -> {});
  }

  void put(Spot counter, Bytes share) {
    hasAny = true;
    Bytes note = new ByteSink().writeLong(generation).write(share).toBytes();
    change(counter, scratch -> scratch.put(counter.key(), counter.place(), note));
  }

  void drop(Spot counter) {
    if (hasAny) {
      change(counter, scratch -> scratch.delete(counter.key(), counter.place()));
    }
  }

  private void change(Spot counter, Consumer<Scratch> change) {
    waking.remove(counter);
    line.change(
        WriteUrgency.LINGERING,
        1,
        store -> {
          change.accept(store.scratch());
          return store;
        },
        _ -> {},
        () -> generation++);
  }

  /** Gives {@code found} the counter's share, if it has one, before any later read of the store. */
  void wake(Spot counter, Consumer<Bytes> found) {
    var lookUp = new Object();
    if (hasAny && waking.putIfAbsent(counter, lookUp) == null) {
      line.run(
          1,
          store -> store.scratch().get(counter.key(), counter.place()),
          (Optional<Bytes> note) -> {
            if (waking.remove(counter, lookUp)) {
              note.filter(it -> generationOf(it) == generation)
                  .map(it -> Bytes.copyOf(it.toArray(), Long.BYTES, it.length() - Long.BYTES))
                  .ifPresent(found);
            }
          },
          () -> waking.remove(counter, lookUp));
    }
  }

  private static long generationOf(Bytes note) {
    return note.asBuffer().getLong();
  }
}
