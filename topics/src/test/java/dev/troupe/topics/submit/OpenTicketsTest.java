package dev.troupe.topics.submit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.topics.Receipt;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class OpenTicketsTest {
  private record Waiter(int id) implements Consumer<Receipt> {
    @Override
    public void accept(Receipt receipt) {}
  }

  @Test
  void eachRequestEndsOnceAndByItsOwnNumberHoweverLongOthersStay() {
    var tickets = new OpenTickets(Integer.MAX_VALUE);
    var random = new Random(1);
    var waiters = new HashMap<Long, Waiter>();
    var numbers = new ArrayList<Long>();
    for (int step = 0; step < 20_000; step++) {
      long number = tickets.open(0, new Waiter(step));
      assertThat(number).isGreaterThan(numbers.isEmpty() ? OpenTickets.NONE : numbers.getLast());
      numbers.add(number);
      waiters.put(number, new Waiter(step));
      for (int span : new int[] {2, 4, 8, step + 1}) {
        long answered = numbers.get(Math.max(0, step - random.nextInt(span)));
        assertThat(tickets.close(answered)).isEqualTo(waiters.remove(answered));
      }
    }

    assertThat(tickets.count()).isEqualTo(waiters.size()).isGreaterThan(64);
    assertThat(tickets.closeAll()).containsExactlyInAnyOrderElementsOf(waiters.values());
    assertThat(tickets.count()).isZero();
  }

  @Test
  void aRequestGivesUpItsPlacesOnceAndBeforeItIsGivenUp() {
    var tickets = new OpenTickets(3);
    long large = tickets.open(0, new Waiter(1));
    tickets.enlarge(large, 2);
    assertThat(tickets.expire(9, 10, 30)).isEmpty();
    assertThat(tickets.open(9, new Waiter(2))).isEqualTo(OpenTickets.NONE);

    assertThat(tickets.expire(10, 10, 30)).isEmpty();
    for (int place = 0; place < 3; place++) {
      assertThat(tickets.open(25, new Waiter(3))).isNotEqualTo(OpenTickets.NONE);
    }

    assertThat(tickets.expire(30, 10, 30)).containsExactly(new Waiter(1));
    assertThat(tickets.close(large)).isNull();
    assertThat(tickets.open(30, new Waiter(4))).isEqualTo(OpenTickets.NONE);
  }
}
