package dev.troupe.tidewire.conversation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** W2530. */
class ListBudgetTest {
  private static final int LARGEST = 813;

  private final ListBudget budget = new ListBudget(Conversations.MOST_READS);

  @Test
  void oneUserLeavesRoomForAnotherOfAnySize() {
    while (budget.tryTake("greedy", LARGEST) || budget.tryTake("greedy", 1)) {}

    assertThat(budget.tryTake("ada", LARGEST)).isTrue();
  }

  @Test
  void manyLargeListsLeaveRoomForSmallOnesAndGiveTheirsBack() {
    var admitted =
        IntStream.range(0, 10)
            .mapToObj(it -> "bot " + it)
            .filter(it -> budget.tryTake(it, LARGEST))
            .toList();
    assertThat(admitted).hasSize(3);
    assertThat(budget.tryTake("ada", 200)).isTrue();

    budget.giveBack(admitted.getFirst(), LARGEST);

    assertThat(budget.tryTake(admitted.getFirst(), LARGEST)).isTrue();
  }
}
