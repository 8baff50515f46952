package dev.troupe.topics.relay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.schedule.WorkDate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TablePassesTest {
  private static final int LINKS = 100;
  private static final int ITEMS = 100_000;

  private final Integer[] table = IntStream.range(0, ITEMS).boxed().toArray(Integer[]::new);
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final TablePasses<Integer, Integer> passes =
      new TablePasses<>(tasks::add, () -> table, this::link);
  private int looks;

  /** T3154. */
  @Test
  void theLossOfAHundredLinksTakesTwoPasses() {
    var told = new ArrayList<Integer>();
    for (int link = 0; link < LINKS; link++) {
      passes.tell(link, WorkDate.NONE, told::add);
      if (link == 0) {
        tasks.remove().run();
      }
    }
    runAll();

    assertThat(told.stream().sorted()).containsExactly(table);
    assertThat(looks).isEqualTo(2 * ITEMS);
  }

  @Test
  void anItemHearsItsNewsInOrderWheneverItCame() {
    var heard = new ArrayList<String>();
    for (String news : List.of("silent", "ended", "again")) {
      passes.tell(0, WorkDate.NONE, item -> heard.add(item == ITEMS - LINKS ? news : ""));
      tasks.remove().run();
    }
    runAll();
    passes.tell(0, WorkDate.NONE, item -> heard.add(item == ITEMS - LINKS ? "later" : ""));
    runAll();

    assertThat(heard)
        .filteredOn(news -> !news.isEmpty())
        .containsExactly("silent", "ended", "again", "later");
  }

  private Integer link(Integer item) {
    looks++;
    return item % LINKS;
  }

  private void runAll() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }
}
