package dev.troupe.state.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.knownbugs.KnownBug;
import dev.troupe.process.Bytes;
import dev.troupe.state.fact.Mint;
import dev.troupe.state.fact.Places;
import dev.troupe.state.fact.Row;
import dev.troupe.state.fact.Share;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * S14. A share that does not wake is followed by a new one, so its counter gains a row. The dots
 * here are consecutive, so millions of them take no room.
 */
class DormantSharesTest {
  private static final int SHARD = 0;
  private static final Bytes VALUE = Share.value(1, "n0");

  private final Mint mint = new Mint(1, false);
  private final DormantShares dormant = new DormantShares();

  @Test
  @KnownBug("S14")
  void aShareWakesHoweverManyAreDormant() {
    assertThatTheLastWakesOf(8_000_001);
  }

  @Test
  void control_itDoesIfThereIsOneFewer() {
    assertThatTheLastWakesOf(8_000_000);
  }

  @Test
  void aShareThatTwoResetsHaveRemovedGivesItsRoomBack() {
    int older = 9_000_000;
    var reset = new Share("unread", place(older), mint.writer(older));
    dormant.add(SHARD, reset, older + 1);

    dormant.forget(SHARD, reset, older);
    dormant.forget(SHARD, reset, older + 1);

    assertThatTheLastWakesOf(8_000_000);
  }

  private void assertThatTheLastWakesOf(int shares) {
    for (int serial = 0; serial < shares; serial++) {
      dormant.add(SHARD, new Share("unread", place(serial), mint.writer(serial)), serial);
    }
    Row last = mint.row("unread", place(shares - 1), shares - 1, VALUE);

    assertThat(dormant.wake(SHARD, List.of(last))).contains(last);
  }

  private static Bytes place(int serial) {
    return Places.withNumber(Bytes.EMPTY, serial);
  }
}
