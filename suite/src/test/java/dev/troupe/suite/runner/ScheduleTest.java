package dev.troupe.suite.runner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.suite.Cores;
import dev.troupe.suite.runner.Schedule.Slot;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ScheduleTest {
  private static final List<Integer> CORES = List.of(3, 4, 8, 9);

  private final Map<Job, Double> seconds = new HashMap<>();

  @Test
  void aWideJobThatWaitsIsPassedOnlyByThoseThatDoNotDelayIt() {
    Job longest = job(2, 100);
    Job wide = job(4, 90);
    Job tooLong = job(1, 80);
    Job brief = job(1, 10);
    Schedule schedule = schedule();

    assertThat(schedule.start(0)).map(Slot::job).containsExactly(longest, tooLong, brief);
    schedule.finish(brief);
    schedule.finish(tooLong);
    assertThat(schedule.start(80)).isEmpty();
    schedule.finish(longest);
    assertThat(schedule.start(100)).map(Slot::job).containsExactly(wide);
  }

  @Test
  void coresStayIdleRatherThanStarveAWideJob() {
    Job longest = job(3, 100);
    job(4, 90);
    Job first = job(1, 60);
    job(1, 50);
    Schedule schedule = schedule();

    assertThat(schedule.start(0)).map(Slot::job).containsExactly(longest, first);
    schedule.finish(first);

    assertThat(schedule.start(60)).isEmpty();
  }

  @Test
  void aJobInSpareTimeWaitsForNone() {
    Job longest = job(4, 100);
    job(4, 90);
    Job spare = job(Cores.SPARE, 80);

    assertThat(schedule().start(0)).map(Slot::job).containsExactly(longest, spare);
  }

  @Test
  void everyJobRunsOnceOnCoresOfItsOwnHoweverWrongTheTimesAre() {
    var random = new Random(1);
    for (int i = 0; i < 300; i++) {
      job(1 + random.nextInt(CORES.size()), random.nextInt(100));
    }
    Schedule schedule = schedule();
    var running = new ArrayList<Slot>();
    var finished = new ArrayList<Job>();
    for (int now = 0; now < seconds.size(); now++) {
      running.addAll(schedule.start(now));
      assertThat(running).allMatch(slot -> slot.cores().size() == slot.job().cores());
      assertThat(running).flatMap(Slot::cores).doesNotHaveDuplicates().isSubsetOf(CORES);
      finished.add(running.remove(random.nextInt(running.size())).job());
      schedule.finish(finished.getLast());
    }

    assertThat(finished).containsExactlyInAnyOrderElementsOf(seconds.keySet());
  }

  private Job job(int cores, double expected) {
    var job =
        new Job(new Project(Path.of(""), List.of(), 1), "j" + seconds.size(), "", List.of(), cores);
    seconds.put(job, expected);
    return job;
  }

  private Schedule schedule() {
    var schedule = new Schedule(job -> Objects.requireNonNull(seconds.get(job)), CORES);
    schedule.add(List.copyOf(seconds.keySet()));
    return schedule;
  }
}
