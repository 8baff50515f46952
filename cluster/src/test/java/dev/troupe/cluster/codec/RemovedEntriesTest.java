package dev.troupe.cluster.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troupe.process.Bytes;
import dev.troupe.process.TypeName;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** C2590. An old version removes entries to which a new one has added a field. */
class RemovedEntriesTest {
  @TypeName("Line")
  record OldLine(int count) {}

  @TypeName("Cart")
  record OldCart(Map<String, OldLine> lines, List<OldLine> later) {}

  @TypeName("Line")
  record Line(int count, String colour) {}

  @TypeName("Cart")
  record Cart(Map<String, Line> lines, List<Line> later) {}

  private static final Cart STORED =
      new Cart(
          Map.of("hat", new Line(1, "red"), "cap", new Line(2, "blue"), "tie", new Line(3, "")),
          List.of());
  private static final OldLine HAT = new OldLine(1);
  private static final OldLine CAP = new OldLine(2);

  private final Codec older = new Codec().register(OldCart.class);
  private final Codec newer = new Codec().register(Cart.class);

  @Test
  void anEntryTakesItsFieldsWithItAndTheOthersKeepTheirs() {
    assertThat(replace(Map.of("cap", new OldLine(7), "tie", new OldLine(3)), List.of()).lines())
        .isEqualTo(Map.of("cap", new Line(7, "blue"), "tie", new Line(3, "")));
  }

  @Test
  void aMapCanBeEmptied() {
    assertThat(replace(Map.of(), List.of())).isEqualTo(new Cart(Map.of(), List.of()));
  }

  @Test
  void anEntryThatMayHaveBeenMovedIsRefused() {
    assertRefused(Map.of("cap", CAP, "bowler", HAT), List.of());
    assertRefused(Map.of("cap", CAP, "bowler", new OldLine(9)), List.of());
    assertRefused(Map.of("cap", CAP), List.of(HAT));
    assertRefused(Map.of("cap", CAP, "tie", HAT), List.of());
  }

  private void assertRefused(Map<String, OldLine> lines, List<OldLine> later) {
    assertThatThrownBy(() -> replace(lines, later)).hasMessageContaining("lines holds");
  }

  private Cart replace(Map<String, OldLine> lines, List<OldLine> later) {
    Bytes whole =
        older.withUnknownPartsOf(
            List.of(newer.encodeStored(STORED)), older.encodeStored(new OldCart(lines, later)));
    return newer.decodeStored(whole.toArray(), Cart.class);
  }
}
