package dev.troupe.state.crdt;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.codec.Vocabulary;
import dev.troupe.process.Bytes;
import dev.troupe.state.crdt.Fence.Point;
import dev.troupe.state.crdt.Lineage.Origin;
import java.nio.ByteBuffer;
import java.util.Collections;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** D37. The layouts that lineages have had. */
class LineageTest {
  private static final Bytes NAMES =
      Bytes.copyOf(ByteBuffer.allocate(16).putInt(-77).putInt(2).putInt(5).putInt(9).array());

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneWithASingleFlagIsRead(boolean flag) {
    var origin = new Origin(new Point(1, 2, 3), flag);
    Bytes whole = new Lineage(Vocabulary.decode(NAMES), origin, flag).encode();
    int second = whole.length() - NAMES.length() - 1;
    var lacking = ByteBuffer.allocate(whole.length() - 1).put(whole.toArray(), 0, second);

    assertThat(Lineage.decode(Bytes.copyOf(lacking.put(NAMES.asBuffer()).array())))
        .extracting(Lineage::encode)
        .isEqualTo(whole);
  }

  /** With one legacy its end has a length that a vocabulary could have. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void oneWithBothIsReadAsItWasWritten(int legacies) {
    var origin = new Origin(new Point(1, 2, 3), false);
    var legacy = new Legacy(Stamp.of("ada", 1).entity(), 4, origin, true);
    Bytes whole =
        new Lineage(Vocabulary.decode(NAMES), origin, true, Collections.nCopies(legacies, legacy))
            .encode();

    assertThat(Lineage.decode(whole)).extracting(Lineage::encode).isEqualTo(whole);
  }
}
