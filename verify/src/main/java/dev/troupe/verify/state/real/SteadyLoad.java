package dev.troupe.verify.state.real;

import dev.troupe.node.Node;
import dev.troupe.process.Pid;
import dev.troupe.state.SharedSet;
import dev.troupe.state.Write;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;

/**
 * The writes of a chat node under heavy churn, made at random moments whether or not earlier ones
 * have ended. Of five, three are a join or a leave, one is a new session's presence, and one an old
 * session's end.
 */
final class SteadyLoad {
  private final Node node;
  private final List<Pid<Object>> sessions;
  private final BitSet joined = new BitSet();
  private final List<Long> latencies = Collections.synchronizedList(new ArrayList<>());

  /** For the sets that {@link Bulk#smallSets} has made, and the sessions of {@link Bulk#track}. */
  SteadyLoad(Node node, List<Pid<Object>> sessions) {
    this.node = node;
    this.sessions = sessions;
  }

  /** Returns what a write cost this node's own threads, and how long joins and leaves took. */
  String run(int users, int writesPerSecond, Duration duration) {
    List<String> threads = List.of("troupe-state-" + node.id().name() + "-helper", "troupe-state");
    long[] before = cpuNanos(threads);
    latencies.clear();
    long writes = 0;
    long end = System.nanoTime() + duration.toNanos();
    for (long due = System.nanoTime(); due - end < 0; ) {
      due += (long) (ThreadLocalRandom.current().nextExponential() * 1.25e9 / writesPerSecond);
      LockSupport.parkNanos(due - System.nanoTime());
      writes += ThreadLocalRandom.current().nextInt(4) == 0 ? replaceSession() : joinOrLeave(users);
    }
    long[] after = cpuNanos(threads);
    List<Long> sorted = List.copyOf(latencies).stream().sorted().toList();
    return "a write took %d us of the store's thread and %d of the protocol's; joins' p50 was %.1f ms, and their p99 %.1f ms"
        .formatted(
            (after[0] - before[0]) / writes / 1000,
            (after[1] - before[1]) / writes / 1000,
            sorted.get(sorted.size() / 2) / 1e6,
            sorted.get(sorted.size() * 99 / 100) / 1e6);
  }

  private int replaceSession() {
    int index = ThreadLocalRandom.current().nextInt(sessions.size());
    Pid<Object> session = node.spawn((_, _) -> {});
    node.kill(sessions.set(index, session));
    var _ = node.state().presence(key("here", index / 2), Integer.class).track(session, index);
    return 2;
  }

  private int joinOrLeave(int users) {
    int user = ThreadLocalRandom.current().nextInt(users);
    SharedSet<Integer> rooms = node.state().set(key("small", user), Integer.class);
    joined.flip(user);
    long start = System.nanoTime();
    Write write = joined.get(user) ? rooms.remove(-1) : rooms.add(-1);
    var _ = write.thenRun(() -> latencies.add(System.nanoTime() - start));
    return 1;
  }

  private String key(String prefix, int number) {
    return prefix + "/" + node.id().name() + "/" + number;
  }

  /** Each thread counts for the first of the prefixes that its name starts with. */
  private static long[] cpuNanos(List<String> prefixes) {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long[] nanos = new long[prefixes.size()];
    for (ThreadInfo thread : threads.dumpAllThreads(false, false, 0)) {
      prefixes.stream()
          .filter(thread.getThreadName()::startsWith)
          .findFirst()
          .ifPresent(
              prefix ->
                  nanos[prefixes.indexOf(prefix)] +=
                      threads.getThreadCpuTime(thread.getThreadId()));
    }
    return nanos;
  }
}
