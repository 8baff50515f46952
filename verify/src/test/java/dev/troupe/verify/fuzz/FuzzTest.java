package dev.troupe.verify.fuzz;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Replays the fuzzer's seeds, and every input with which it has ever done harm. */
class FuzzTest {
  /** Some did their harm only in a race with the connection's end. */
  private static final int REPEATS = 50;

  @ParameterizedTest
  @EnumSource
  void noKnownInputDoesHarm(Target target, @TempDir Path folder) throws IOException {
    try (var harness = new Harness(target, folder)) {
      for (byte[] seed : harness.seeds()) {
        harness.feed(seed);
      }
      Path found = Path.of("src/test/resources/fuzz", target.name());
      if (Files.exists(found)) {
        try (var files = Files.list(found)) {
          for (Path file : files.sorted().toList()) {
            for (int time = 0; time < REPEATS; time++) {
              harness.feed(Files.readAllBytes(file));
            }
            harness.checkHealth();
          }
        }
      }
      harness.checkHealth();
    }
  }
}
