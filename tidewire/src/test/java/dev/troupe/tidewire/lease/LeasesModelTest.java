package dev.troupe.tidewire.lease;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Searches every state of {@code models/leases.pml}. It needs {@code spin} and {@code gcc}. */
class LeasesModelTest {
  @TempDir Path folder;

  @Test
  void noNodeGoesByAMembershipWhoseEndWasAnswered() throws Exception {
    assertThat(search(""))
        .contains("errors: 0")
        .doesNotContain("Search not completed", "max search depth too small");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "RECOUNT",
        "RECOUNT_AFTER_AN_END",
        "WAIT_AFTER_A_RESTART",
        "CHECK_AFTER_A_LAPSE",
        "MAJORITY",
        "MAKE_UP",
        "HOLE_IS_AN_ADMISSION",
        "READ_AFTER_MOST_KNOW"
      })
  void withoutAnyOneRuleSomeNodeDoes(String rule) throws Exception {
    assertThat(search("-DWITHOUT=" + rule)).contains("pan:1: assertion violated");
  }

  private String search(String variant) throws Exception {
    assumeTrue(
        run("command -v spin && command -v gcc && echo both").contains("both"),
        "searching the model needs spin and gcc on the PATH");
    Files.copy(Path.of("src/test/resources/models/leases.pml"), folder.resolve("leases.pml"));
    return run(
        "spin %s -a leases.pml && gcc -O1 -w -DSAFETY -DNOREDUCE -o pan pan.c".formatted(variant)
            + " && exec ./pan -n -E -m1000000");
  }

  private String run(String command) throws Exception {
    Path output = folder.resolve("output");
    new ProcessBuilder("sh", "-c", command)
        .directory(folder.toFile())
        .redirectErrorStream(true)
        .redirectOutput(output.toFile())
        .start()
        .waitFor();
    return Files.readString(output);
  }
}
