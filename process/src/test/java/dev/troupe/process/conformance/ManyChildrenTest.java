package dev.troupe.process.conformance;

import static dev.troupe.process.conformance.Fixtures.BOOM;
import static dev.troupe.process.conformance.Fixtures.SECOND;
import static dev.troupe.process.conformance.Fixtures.mortal;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.Launch;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.SpawnOptions;
import dev.troupe.process.supervision.Backoff;
import dev.troupe.process.supervision.ChildListener;
import dev.troupe.process.supervision.ChildPolicy;
import dev.troupe.process.supervision.DynamicSupervisor;
import dev.troupe.process.supervision.DynamicSupervisorSpec;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.process.testing.Testbed;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A supervisor of like children at full size, and under requests that race each other. */
class ManyChildrenTest {
  private static final int CHILDREN = 250_000;
  private static final RestartLimit ONE_EACH = new RestartLimit(CHILDREN, ofMinutes(10));

  private static final class Counts implements ChildListener<Integer, Reason> {
    final Map<Integer, Pid<Reason>> latest = new ConcurrentHashMap<>();
    final AtomicInteger starts = new AtomicInteger();

    @Override
    public void onStarted(Integer key, Pid<Reason> pid) {
      latest.put(key, pid);
      starts.incrementAndGet();
    }
  }

  @Test
  void aQuarterOfAMillionStartAllCrashAtOnceRestartAndStop() {
    try (Testbed testbed = Testbed.withVirtualTime()) {
      var counts = new Counts();
      var spec =
          DynamicSupervisorSpec.<Integer, Reason>of("many", _ -> mortal())
              .withLimit(ONE_EACH)
              .withPolicy(ChildPolicy.DEFAULT.withBackoff(new Backoff(SECOND, SECOND, 0)))
              .withListener(counts);
      var failure = new CompletableFuture<Reason>();
      var supervisor = DynamicSupervisor.startRoot(testbed.processes(), spec, failure::complete);
      List<Pid<Reason>> first =
          IntStream.range(0, CHILDREN).mapToObj(supervisor::startChild).toList().stream()
              .map(testbed::await)
              .toList();

      testbed.processes().sendAll(first, BOOM);
      testbed.advance(SECOND);
      assertThat(counts.starts).hasValue(2 * CHILDREN);
      assertThat(first.stream().filter(testbed.processes()::isAlive)).isEmpty();
      assertThat(counts.latest.values().stream().filter(testbed.processes()::isAlive).count())
          .isEqualTo(CHILDREN);

      testbed.await(supervisor.stop());
      assertThat(counts.latest.values().stream().filter(testbed.processes()::isAlive)).isEmpty();
      assertThat(failure).isNotDone();
    }
  }

  @Test
  void racingStartsStopsAndKillsNeverGiveAKeyTwoProcessesOrLeaveACallerWaiting() {
    try (Testbed testbed = Testbed.withRealTime()) {
      var latest = new ConcurrentHashMap<Integer, Pid<Reason>>();
      var overlaps = new AtomicInteger();
      var spec =
          DynamicSupervisorSpec.<Integer, Reason>launching(
                  "few",
                  (parent, key) -> {
                    Launch<Reason> launch = parent.launch(mortal(), SpawnOptions.LINKED);
                    Pid<Reason> before = latest.put(key, launch.pid());
                    if (before != null && parent.processes().isAlive(before)) {
                      overlaps.incrementAndGet();
                    }
                    return launch;
                  })
              .withLimit(ONE_EACH)
              .withPolicy(ChildPolicy.DEFAULT.withBackoff(Backoff.NONE));
      var supervisor = DynamicSupervisor.startRoot(testbed.processes(), spec, _ -> {});
      var random = new Random();
      for (int batch = 0; batch < 2_000; batch++) {
        var answers = new ArrayList<CompletableFuture<?>>();
        for (int step = 0; step < 20; step++) {
          int key = random.nextInt(8);
          switch (random.nextInt(3)) {
            case 0 -> answers.add(supervisor.startChild(key));
            case 1 -> answers.add(supervisor.stopChild(key));
            default -> Optional.ofNullable(latest.get(key)).ifPresent(testbed.processes()::kill);
          }
        }
        answers.forEach(answer -> testbed.await(answer.handle((_, _) -> true)));
      }
      testbed.await(supervisor.stop());
      assertThat(overlaps).hasValue(0);
      assertThat(latest.values()).noneMatch(testbed.processes()::isAlive);
    }
  }
}
