package dev.troupe.tidewire.chat;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.tidewire.lease.End;
import org.junit.jupiter.api.Test;

class RecentEndsTest {
  private final RecentEnds ends = new RecentEnds(0);

  @Test
  void anEndCountsOnlyForItsUser() {
    ends.add(new End("ada", "attic", 1, 1), 5);

    assertThat(hasNoneSince("ada", 4)).isFalse();
    assertThat(hasNoneSince("ada", 5)).isTrue();
    assertThat(hasNoneSince("bob", 4)).isTrue();
  }

  @Test
  void oneThatIsCrowdedOutMayHaveBeenAnybodys() {
    ends.add(new End("ada", "attic", 1, 1), 5);
    for (int i = 0; i < 70_000; i++) {
      ends.add(new End("user " + i, "attic", i, 1), 6);
    }

    assertThat(hasNoneSince("ada", 4)).isFalse();
    assertThat(hasNoneSince("ada", 6)).isTrue();
  }

  private boolean hasNoneSince(String user, long time) {
    return ends.of(user).allSince(time, _ -> false);
  }
}
