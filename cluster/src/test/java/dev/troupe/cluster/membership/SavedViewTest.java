package dev.troupe.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.view.View;
import dev.troupe.process.Bytes;
import dev.troupe.process.NodeId;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SavedViewTest {
  private static final Location LOCATION = new Location(1, 2, 3, 4);
  private static final long LINEAGE = 0x7777_7777_7777_7777L;

  @Test
  void aLineageIsKept() {
    Agreement agreement = locatedAt(LOCATION.with(LINEAGE));

    assertThat(Change.whole(agreement).applyTo(Agreement.NONE)).isEqualTo(agreement);
  }

  @Test
  void aViewFromBeforeLineagesIsStillRead() {
    HexFormat hex = HexFormat.of();
    String now = hex.formatHex(Change.whole(locatedAt(LOCATION.with(LINEAGE))).bytes().toArray());
    String before = "03" + now.substring(2).replace(hex.toHexDigits(LINEAGE), "");

    assertThat(new Change(Bytes.copyOf(hex.parseHex(before))).applyTo(Agreement.NONE))
        .isEqualTo(locatedAt(LOCATION));
  }

  private static Agreement locatedAt(Location location) {
    var voter = new NodeId("n0", 1);
    var view = new View(1, Map.of(), Set.of(), List.of());
    return new Agreement(1, 1, List.of(voter), List.of(), view, Map.of(voter, location), List.of());
  }
}
