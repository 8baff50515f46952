package dev.troupe.benchmarks;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.troupe.node.Node;
import dev.troupe.process.Pid;
import dev.troupe.process.WorkClass;
import dev.troupe.state.Kind;
import dev.troupe.state.Presence;
import dev.troupe.state.SharedMap;
import dev.troupe.state.SharedSet;
import dev.troupe.state.State;
import dev.troupe.state.Write;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a crowd of users asks of shared state when it comes to a node: each subscribes to its rooms
 * on another node, and makes its sessions present. The figures are the CPU time of all three nodes,
 * for the last of a few crowds.
 */
final class ReturningCrowd {
  private static final int CROWDS = 4;
  private static final int USERS = 60_000;
  private static final int ROOMS_EACH = 3;
  private static final int SESSIONS_EACH = 3;
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  record Join(long epoch, long offset) {}

  private final Node node;

  private ReturningCrowd(Node node) {
    this.node = node;
  }

  static Map<String, Number> take(String key) throws Exception {
    try (Nodes nodes = Nodes.withFar(2)) {
      var crowd = new ReturningCrowd(nodes.near());
      Map<String, Number> last = Map.of();
      for (int first = 0; first < CROWDS * USERS; first += USERS) {
        crowd.join(first);
        last = Map.of("subscription_us", crowd.subscribe(first), key, crowd.track(first));
      }
      return last;
    }
  }

  private void join(int first) throws InterruptedException {
    microsEach(
        USERS * ROOMS_EACH,
        (number, done) -> {
          var rooms = roomsOf(node.state(), first + number / ROOMS_EACH);
          whenWritten(rooms.at("room-" + number).add(new Join(first + 1, number)), done);
        });
  }

  private double subscribe(int first) throws InterruptedException {
    List<String> homes = node.state().homes("any");
    State far = node.state().replica(homes.get((homes.indexOf(node.id().name()) + 1) % 3));
    return microsEach(
        USERS,
        (number, done) -> {
          Pid<Integer> user =
              node.spawn(
                  (_, rooms) -> {
                    if (rooms == ROOMS_EACH) {
                      done.run();
                    }
                  });
          roomsOf(far, first + number).subscribe(user, news -> news.updated().size());
        });
  }

  private double track(int first) throws InterruptedException {
    double micros =
        microsEach(
            USERS * SESSIONS_EACH,
            (number, done) -> {
              Pid<String> session = node.spawn((_, _) -> {});
              whenWritten(presenceOf(first + number / SESSIONS_EACH).track(session, true), done);
            });
    if (presenceOf(first + USERS - 1).read().join().size() != SESSIONS_EACH) {
      throw new IllegalStateException("A session that was acknowledged is not present");
    }
    return micros;
  }

  private Presence<Boolean> presenceOf(int user) {
    return node.state().presence("online/u" + user, Boolean.class);
  }

  private static SharedMap<String, SharedSet<Join>, Set<Join>> roomsOf(State state, int user) {
    return state.map("rooms/u" + user, String.class, Kind.set(Join.class));
  }

  private static void whenWritten(Write write, Runnable done) {
    var _ = write.retrying(PATIENCE).thenRun(done);
  }

  /** Starts so many tasks at once, and waits until each has said that it is done. */
  private static double microsEach(int count, BiConsumer<Integer, Runnable> task)
      throws InterruptedException {
    var left = new CountDownLatch(count);
    long before = cpuNanos();
    WorkClass.RECOVERY.run(
        () -> IntStream.range(0, count).forEach(number -> task.accept(number, left::countDown)));
    if (!left.await(PATIENCE.toSeconds(), SECONDS)) {
      throw new IllegalStateException(left.getCount() + " of " + count + " had no right answer");
    }
    return (cpuNanos() - before) / 1e3 / count;
  }

  private static long cpuNanos() {
    ProcessHandle self = ProcessHandle.current();
    return Stream.concat(Stream.of(self), self.descendants())
        .mapToLong(jvm -> jvm.info().totalCpuDuration().orElseThrow().toNanos())
        .sum();
  }
}
