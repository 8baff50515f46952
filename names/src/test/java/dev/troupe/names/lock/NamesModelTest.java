package dev.troupe.names.lock;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Searches every state of {@code models/names.pml}. It needs {@code spin} and {@code gcc}. */
class NamesModelTest {
  @TempDir Path folder;

  @BeforeEach
  void skipWithoutTheTools() throws Exception {
    var search = new ProcessBuilder("sh", "-c", "command -v spin && command -v gcc").start();
    assumeTrue(search.waitFor() == 0, "searching the model needs spin and gcc on the PATH");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "-DSLOW_ANSWERS -DHAND_OVER", "-DNAMESAKE"})
  void noStateHasTwoHolders(String variant) throws Exception {
    assertThat(search(variant))
        .contains("errors: 0")
        .doesNotContain("Search not completed", "max search depth too small");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "-DWITHOUT_FINAL_EXPIRY -DSLOW_ANSWERS",
        "-DWITHOUT_NUMBERED_CLAIMS -DSLOW_ANSWERS",
        "-DWITHOUT_WAITING_OUT -DSLOW_ANSWERS",
        "-DWITHOUT_VIEW_IN_RENEWALS",
        "-DWITHOUT_SETTLING",
        "-DWITHOUT_SINGLE_STEPS",
        "-DWITHOUT_CONFIRMATION -DNAMESAKE",
        "-DWITHOUT_OTHER_SEATS -DNAMESAKE"
      })
  void withoutAnyOneRuleThereAreTwoHolders(String variant) throws Exception {
    assertThat(search(variant)).contains("pan:1: assertion violated");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "-DSLOW_ANSWERS"})
  void noWinnerIsToldOfAWrongPreviousHolderOrHandOver(String variant) throws Exception {
    noStateHasTwoHolders("-DPREVIOUS -DHAND_OVER " + variant);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WINNING_FIRST",
        "VALID_SIGNER",
        "VOIDING",
        "SIGNERS_MAJORITY",
        "WINNERS_MAJORITY"
      })
  void withoutAnyOneRuleOfSignaturesAWinnerIsMisled(String rule) throws Exception {
    assertThat(search("-DPREVIOUS -DWITHOUT_" + rule))
        .contains("pan:1: assertion violated", "seats");
  }

  private String search(String variant) throws IOException, InterruptedException {
    try (InputStream model = NamesModelTest.class.getResourceAsStream("/models/names.pml")) {
      Files.copy(model, folder.resolve("names.pml"));
    }
    String command =
        "spin %s -a names.pml && gcc -O1 -w -DSAFETY -DNOREDUCE -o pan pan.c".formatted(variant)
            + " && exec ./pan -n -w23 -m100000";
    Path output = folder.resolve("output");
    Process search =
        new ProcessBuilder("sh", "-c", command)
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      assertThat(search.waitFor(5, TimeUnit.MINUTES)).as("the search ended").isTrue();
    } finally {
      search.destroyForcibly();
    }
    return Files.readString(output);
  }
}
