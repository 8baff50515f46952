package dev.troupe.tidewire.chat.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.tidewire.chat.Notice;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** W3091. Each list weighs over 128 kB, so a thousand are more than may wait. */
class WaitingPagesTest {
  private final WaitingPages pages = new WaitingPages();

  @Test
  void listsOfMembersBeyondTheBudgetAreDroppedOldestFirst() {
    assertThat(firstOfAThousand(WaitingPagesTest::aList))
        .isEqualTo(new Notice.Refused(7, Notice.Refusal.OVERLOADED));
  }

  @Test
  void oneThatAllShareCountsOnce() {
    List<String> shared = aList();

    assertThat(firstOfAThousand(() -> shared)).isInstanceOf(Notice.Members.class);
  }

  private Notice.Answer firstOfAThousand(Supplier<List<String>> lists) {
    long first = pages.add(new Notice.Members(7, lists.get(), 1000, true));
    for (int more = 1; more < 1000; more++) {
      pages.add(new Notice.Members(8, lists.get(), 1000, true));
    }
    return pages.take(first, 7);
  }

  private static List<String> aList() {
    return Collections.nCopies(1000, "x".repeat(64));
  }
}
