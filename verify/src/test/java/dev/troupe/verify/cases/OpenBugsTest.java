package dev.troupe.verify.cases;

import static dev.troupe.verify.cases.RealCase.assertPasses;

import dev.troupe.knownbugs.KnownBug;
import dev.troupe.suite.Cores;
import org.junit.jupiter.api.Test;

/**
 * The open bugs that a case on real nodes shows. A case that depends on timing or on the machine's
 * speed is marked as a race. Once its bug is mended, give that a quicker test, and move the case to
 * its subject's folder.
 */
class OpenBugsTest {
  @Test
  @Cores(2)
  @KnownBug(value = "D1081", race = true)
  void aNodeWithoutBallastStartsOnAFullDisk() {
    assertPasses("open/full-without-ballast");
  }

  @Test
  @Cores(2)
  @KnownBug(value = "L2609", race = true)
  void aNewClusterOnOneCoreTakesItsFirstJoins() {
    assertPasses("open/cold-cluster-stalls");
  }

  @Test
  @Cores(2)
  @KnownBug(value = "D2586", race = true)
  void someVolumesThatHaveMovedKeepTheirEpochs() {
    assertPasses("open/moved-comes-too-late");
  }
}
