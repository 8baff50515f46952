package dev.troupe.suite.runner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.suite.Suite;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@link Samples} as {@code bin/test} would, and reads the report. */
class ForksTest {
  @TempDir Path folder;

  private Duration patience = Duration.ofMinutes(2);
  private boolean deadlines;
  private boolean green;

  @Test
  void everyTestOfASplitClassIsCountedOnce() throws Exception {
    assertThat(run(Samples.Mixed.class))
        .contains("[3]", "on spare", "Mixed#givesUp: no tool", "Mixed#isOff: off")
        .contains("Mixed#fails: java.lang.AssertionError: on two lines")
        .contains("see " + log(Samples.Mixed.class))
        .endsWith("6 passed, 1 failed, 2 skipped");
    assertThat(log(Samples.Mixed.class)).content().contains("limit PT10S");
    assertThat(green).isFalse();
  }

  @Test
  void aPatternPicksMethods() throws Exception {
    assertThat(run(Samples.Mixed.class, "*Mixed#ap*")).endsWith("2 passed, 0 failed, 0 skipped");
    assertThat(green).isTrue();
  }

  @Test
  void aPatternThatFitsNothingIsNamed() {
    var selection = new Selection(List.of("runner.*Exiting", "Exiting"), false, 1);

    assertThat(selection.jobsOf(module(), Samples.Exiting.class)).hasSize(1);
    assertThat(selection.unmatched()).containsExactly("Exiting");
  }

  @Test
  void theDeadlinesAreRunAloneAndHeldToTheirLimits() throws Exception {
    deadlines = true;

    assertThat(run(Samples.Mixed.class)).endsWith("1 passed, 0 failed, 0 skipped");
    assertThat(log(Samples.Mixed.class)).content().contains("limit PT1S");
  }

  @Test
  void aClassThatCannotSetUpFails() throws Exception {
    assertThat(run(Samples.BrokenSetUp.class))
        .contains("no cluster")
        .endsWith("0 passed, 1 failed, 0 skipped");
  }

  @Test
  void aTestThatEndsItsJvmFails() throws Exception {
    assertThat(run(Samples.Exiting.class))
        .contains("ended early, with status 0")
        .endsWith("0 passed, 1 failed, 0 skipped");
  }

  @Test
  void aHungClassFailsAndIsKilledWithWhatItStarted() throws Exception {
    patience = Duration.ofSeconds(10);

    assertThat(run(Samples.Hanging.class)).contains("hung").endsWith("1 failed, 0 skipped");

    String log = Files.readString(log(Samples.Hanging.class));
    assertThat(log).contains("Hanging.hangs(");
    long child = Long.parseLong(log.split("child ")[1].lines().findFirst().orElseThrow());
    // One that is dead but not yet reaped has no command.
    await().until(() -> ProcessHandle.of(child).flatMap(it -> it.info().command()).isEmpty());
  }

  private String run(Class<?> sample, String... patterns) throws Exception {
    var confinement = Confinement.ofThisMachine();
    List<Integer> cores = confinement.cores();
    var environment = Map.of(Suite.CORES, "77", Suite.DEADLINES, "" + deadlines);
    var forks = new Forks(confinement, environment, folder, patience);
    List<Job> jobs =
        new Selection(List.of(patterns), deadlines, cores.size()).jobsOf(module(), sample);
    var text = new ByteArrayOutputStream();
    var report = new Report(new PrintStream(text));
    for (Job job : jobs) {
      report.add(forks.run(job, cores.subList(0, job.cores())));
    }
    report.summarize(0);
    green = report.isGreen();
    return text.toString().strip();
  }

  private Project module() {
    String[] classPath = System.getProperty("java.class.path").split(File.pathSeparator);
    return new Project(folder, Stream.of(classPath).map(Path::of).toList(), 1);
  }

  private Path log(Class<?> sample) {
    return folder.resolve(sample.getName().replace("dev.troupe.", "") + ".log");
  }
}
