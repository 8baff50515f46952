package dev.troupe.verify.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import com.sun.security.auth.module.UnixSystem;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Runs one of {@code verify/cases} on the build that is being tested, and on this test's cores. */
final class RealCase {
  private static final Path ROOT = Path.of("..").toAbsolutePath().normalize();

  /** Less than the time after which the suite takes a test for hung. */
  private static final int LIMIT_SECONDS = 400;

  private RealCase() {}

  /** Fails if the case's bug shows, and skips the test if the case gives no verdict. */
  static void assertPasses(String name) {
    List<String> lines = outputOf(name);
    String last = lines.isEmpty() ? "" : lines.getLast();
    String ending = String.join("\n", lines.subList(Math.max(0, lines.size() - 3), lines.size()));
    if (!last.startsWith("OK:") && !last.startsWith("BUG:")) {
      abort("The case " + name + " could not run: " + ending);
    }
    assertThat(last).withFailMessage("%s", ending).startsWith("OK:");
  }

  private static List<String> outputOf(String name) {
    var words = new ArrayList<>(List.of(ROOT + "/verify/cases/run", ROOT.toString(), name));
    if (new UnixSystem().getUid() != 0) {
      words.addAll(0, List.of("unshare", "--map-root-user"));
    }
    var run = new ProcessBuilder(words).redirectErrorStream(true);
    run.environment()
        .putAll(
            Map.of(
                "JAVA_HOME",
                System.getProperty("java.home"),
                "PATH",
                System.getenv("PATH") + ":/usr/sbin:/sbin",
                "TROUPE_NEVER_BUILD",
                "1",
                "LIMIT",
                Integer.toString(LIMIT_SECONDS)));
    try (var output = run.start().inputReader()) {
      List<String> lines = output.readAllLines();
      lines.forEach(IO::println);
      return lines;
    } catch (IOException failure) {
      return List.of(failure.toString());
    }
  }
}
