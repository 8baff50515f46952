package dev.troupe.topics.simulation.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The quickest searches of the model. {@code bin/verify model} runs all. */
class TopicsModelTest {
  @TempDir Path folder;

  @BeforeEach
  void skipWithoutTheTools() throws Exception {
    assumeTrue(ModelCheck.hasTools(), "searching the model needs spin and gcc on the PATH");
  }

  @ParameterizedTest
  @ValueSource(strings = {"clean MOVES=2 CUTS=2", "clean CYCLES=1 LOSSES=1 RETURNS=1 POSTS=2"})
  void noStateBreaksTheInvariant(String line) throws Exception {
    assertThat(ModelCheck.parse(line).search(folder)).isEqualTo(ModelCheck.CLEAN);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "noSilentTail BUG=PREDECESSOR_UNCHECKED MOVES=2",
        "non-progress BUG=FETCH_WITHOUT_END CYCLES=1 CUTS=1"
      })
  void aPlantedBugIsCaughtByItsCheck(String line) throws Exception {
    var check = ModelCheck.parse(line);

    assertThat(ModelCheck.all()).contains(check);
    assertThat(check.search(folder)).isEqualTo(check.expected());
  }
}
