package dev.troupe.verify.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.suite.Cores;
import dev.troupe.testkit.cluster.JavaCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Another JVM has other identity hashes, and another order in each {@code Set.of}. One runs all
 * scenarios beside this one. Each is a test of its own, since together they take minutes.
 */
@Isolated
@Cores(4)
@SuppressWarnings("NullAway.Init")
class SeedsReplayTest {
  private static final String SEEDS = "--seed 20 --seeds 4 --seconds 60";

  private static Path output;
  private static Process other;

  @BeforeAll
  static void startTheOther(@TempDir Path folder) throws IOException {
    var command = JavaCommand.of(Verify.class, ("sim " + SEEDS).split(" ")).words();
    output = folder.resolve("output");
    other = new ProcessBuilder(command).redirectOutput(output.toFile()).start();
  }

  @AfterAll
  static void stopIt() {
    other.destroyForcibly();
  }

  @ParameterizedTest
  @MethodSource("dev.troupe.verify.command.SimulateTest#scenarios")
  void seedsReplayExactlyInAnotherJvm(String name) throws IOException {
    int index = SimulateTest.scenarios().toList().indexOf(name);

    String here = SimulateTest.run(new Simulate(), "--scenario " + name + " " + SEEDS).output();

    await().atMost(Duration.ofMinutes(5)).until(() -> !other.isAlive() || there().size() > index);
    assertThat(there()).element(index).isEqualTo(digests(here).getFirst());
  }

  private static List<String> there() throws IOException {
    return digests(Files.readString(output));
  }

  private static List<String> digests(String output) {
    return output
        .lines()
        .filter(line -> line.contains("(digest "))
        .map(line -> line.replaceAll("in [0-9.,]+ s", ""))
        .toList();
  }
}
