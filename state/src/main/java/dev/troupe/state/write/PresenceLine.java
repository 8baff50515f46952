package dev.troupe.state.write;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.state.peer.OnDemandTimer;
import dev.troupe.state.time.StateTiming;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;

/**
 * The writes of presence that wait to start. They leave a shard at a time, to share a {@linkplain
 * Bundler delta}, and those of one shard keep their order. Recovery waits for the next beat.
 */
final class PresenceLine {
  private static final int WEIGHT_AT_A_TIME = 256;

  // A shard is in at most one of these.
  private final SequencedMap<Integer, Deque<Attempt>> gathering = new LinkedHashMap<>();
  private final SequencedMap<Integer, Deque<Attempt>> due = new LinkedHashMap<>();
  private final OnDemandTimer gathered;

  /** {@code onDue} is run when some have waited for long enough. */
  PresenceLine(Host<?> host, Runnable onDue) {
    gathered =
        OnDemandTimer.onTheBeat(
            host,
            StateTiming.PRESENCE_BEAT,
            () -> {
              due.putAll(gathering);
              gathering.clear();
              onDue.run();
            });
  }

  void add(int shard, Attempt attempt) {
    Deque<Attempt> waiting = due.get(shard);
    if (waiting == null && attempt.mayGather) {
      waiting = gathering.computeIfAbsent(shard, _ -> new ArrayDeque<>(2));
      gathered.set();
    } else if (waiting == null) {
      waiting = Objects.requireNonNullElseGet(gathering.remove(shard), () -> new ArrayDeque<>(2));
      due.put(shard, waiting);
    }
    waiting.add(attempt);
  }

  boolean hasDue() {
    return !due.isEmpty();
  }

  /** The first few of the shard whose turn it is. */
  List<Attempt> takeDue() {
    var first = due.pollFirstEntry();
    Deque<Attempt> waiting = first.getValue();
    var taken = new ArrayList<Attempt>(Math.min(waiting.size(), WEIGHT_AT_A_TIME));
    for (int weight = 0; weight < WEIGHT_AT_A_TIME && !waiting.isEmpty(); ) {
      taken.add(waiting.remove());
      weight += taken.getLast().mutation.weight();
    }
    if (!waiting.isEmpty()) {
      due.put(first.getKey(), waiting);
    }
    return taken;
  }
}
