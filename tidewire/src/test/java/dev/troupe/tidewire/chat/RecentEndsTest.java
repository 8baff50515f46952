package dev.troupe.tidewire.chat;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.tidewire.lease.End;
import org.junit.jupiter.api.Test;

class RecentEndsTest {
  private final RecentEnds ends = new RecentEnds(0);

  @Test
  void anEndCountsOnlyForItsUser() {
    ends.add(new End("ada", "attic", 1, 1), 5, 0);

    assertThat(hasNoneSince("ada", 4)).isFalse();
    assertThat(hasNoneSince("ada", 5)).isTrue();
    assertThat(hasNoneSince("bob", 4)).isTrue();
  }

  @Test
  void oneThatIsCrowdedOutMayHaveBeenAnybodys() {
    ends.add(new End("ada", "attic", 1, 1), 5, 0);
    for (int i = 0; i < 70_000; i++) {
      ends.add(new End("user " + i, "attic", i, 1), 6, 0);
    }

    assertThat(hasNoneSince("ada", 4)).isFalse();
    assertThat(hasNoneSince("ada", 6)).isTrue();
  }

  @Test
  void oneThatIsNeededStaysHoweverOldItIs() {
    ends.add(new End("ada", "attic", 1, 1), 5, 0);
    ends.add(new End("bob", "attic", 2, 1), 100 * HeardEnds.RECENT, 0);

    assertThat(hasNoneSince("ada", 4)).isFalse();
    assertThat(hasNoneSince("eve", 4)).isTrue();
  }

  private boolean hasNoneSince(String user, long time) {
    return ends.of(user).allSince(time, _ -> false);
  }
}
