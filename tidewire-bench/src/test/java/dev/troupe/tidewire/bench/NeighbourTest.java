package dev.troupe.tidewire.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The script that takes cores from the gate's nodes. */
class NeighbourTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final Duration SOME_WORK = Duration.ofMillis(200);

  /** Places in proc_pid_stat(5), counted from the field after the name. */
  private static final int NICENESS = 16;

  private static final int POLICY = 38;
  private static final String FIFO = "1";

  @BeforeAll
  static void needsPythonAndRealTime() throws IOException, InterruptedException {
    Process probe = new ProcessBuilder("sh", "-c", "chrt --fifo 1 python3 -c pass").start();
    assumeTrue(probe.waitFor() == 0, "It takes Python and CAP_SYS_NICE");
  }

  @Test
  void onlyTheGroupWhoseTurnItIsLosesTime() throws Exception {
    List<Duration> taken = takenByTwoGroups(3600, 1);

    assertThat(taken.getFirst()).isLessThan(SOME_WORK.dividedBy(2));
  }

  @Test
  void theTurnMovesOn() throws Exception {
    assertThat(takenByTwoGroups(1, 2)).allMatch(time -> time.compareTo(SOME_WORK) >= 0);
  }

  @Test
  void aShareThatLeavesNothingIsRefused() throws Exception {
    Process neighbour = neighbour("--share=1", "--cpus=0", "true");

    assertThat(neighbour.errorReader().readAllAsString()).contains("at most 0.9");
    assertThat(neighbour.waitFor()).isEqualTo(2);
  }

  /** Runs until so many of the groups have lost some time, and returns each one's, least first. */
  private static List<Duration> takenByTwoGroups(int turnSeconds, int awaited) throws Exception {
    String core = "--cpus=" + Machine.available().first(1).all();
    String command = "echo go >&2; read line; exit 7";
    Process neighbour =
        neighbour(
            "--share=0.2", core, core, "--every=" + turnSeconds, "--after=go", "sh", "-c", command);
    List<ProcessHandle> spinners;
    List<Duration> taken;
    try (var _ = neighbour.getOutputStream()) {
      assertThat(neighbour.errorReader().readLine()).isEqualTo("go");
      spinners = neighbour.children().filter(it -> field(it, POLICY).equals(FIFO)).toList();
      assertThat(spinners).hasSize(2);
      await()
          .atMost(PATIENCE)
          .until(() -> times(spinners).get(2 - awaited).compareTo(SOME_WORK) >= 0);
      taken = times(spinners);
      await("time that the audit counts as idle")
          .atMost(PATIENCE)
          .until(() -> spinners.stream().allMatch(it -> field(it, NICENESS).equals("19")));
    }
    assertThat(neighbour.waitFor()).isEqualTo(7);
    assertThat(spinners).noneMatch(ProcessHandle::isAlive);
    return taken;
  }

  private static List<Duration> times(List<ProcessHandle> spinners) {
    return spinners.stream()
        .map(it -> it.info().totalCpuDuration().orElseThrow())
        .sorted()
        .toList();
  }

  private static String field(ProcessHandle process, int place) {
    try {
      String line = Files.readString(Path.of("/proc/" + process.pid() + "/stat"));
      return line.substring(line.lastIndexOf(") ") + 2).split(" ", -1)[place];
    } catch (IOException gone) {
      throw new AssertionError(gone);
    }
  }

  private static Process neighbour(String... arguments) throws IOException {
    var words = new ArrayList<>(List.of("python3", "../benchmarks/machines/neighbour.py"));
    words.addAll(List.of(arguments));
    return new ProcessBuilder(words).start();
  }
}
