package dev.troupe.benchmarks;

import dev.troupe.state.SharedSet;
import dev.troupe.state.State;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * Adds of new elements to 1,000 sets, each synced on three nodes, in a closed loop. As for the
 * Pekko peer, there are four seconds of them after four of warming up.
 */
final class DurableWrites {
  private static final int KEYS = 1_000;
  private static final Duration TIME = Duration.ofSeconds(4);

  private final State state;
  private final AtomicInteger acknowledged = new AtomicInteger();
  private int made;

  private DurableWrites(State state) {
    this.state = state;
  }

  static Map<String, Number> take(String key) throws Exception {
    try (Nodes nodes = Nodes.withFar(2)) {
      var writes = new DurableWrites(nodes.near().state());
      writes.loop(1);
      Histogram one = writes.loop(1);
      writes.loop(64);
      Histogram many = writes.loop(64);
      writes.checkEveryReplica();
      return Map.of(
          key,
          many.getTotalCount() / TIME.toSeconds(),
          "durable_write_p99_ms",
          many.getValueAtPercentile(99) / 1e6,
          "durable_writes_one_in_flight_per_s",
          one.getTotalCount() / TIME.toSeconds());
    }
  }

  private Histogram loop(int inFlight) throws InterruptedException {
    var latencies = new ConcurrentHistogram(3);
    var room = new Semaphore(inFlight);
    for (long end = System.nanoTime() + TIME.toNanos(); System.nanoTime() < end; made++) {
      room.acquire();
      long start = System.nanoTime();
      set(state, made % KEYS)
          .add("user-" + ThreadLocalRandom.current().nextLong())
          .whenComplete(
              (_, failure) -> {
                acknowledged.addAndGet(failure == null ? 1 : 0);
                latencies.recordValue(System.nanoTime() - start);
                room.release();
              });
    }
    room.acquire(inFlight);
    return latencies;
  }

  private void checkEveryReplica() {
    for (String home : state.homes("durable-0")) {
      State replica = state.replica(home);
      int stored = IntStream.range(0, KEYS).map(i -> set(replica, i).read().join().size()).sum();
      if (stored != made || acknowledged.get() != made) {
        throw new IllegalStateException(
            "Of %d adds, %s were acknowledged and %s has %d"
                .formatted(made, acknowledged, home, stored));
      }
    }
  }

  private static SharedSet<String> set(State state, int index) {
    return state.set("durable-" + index, String.class);
  }
}
