package dev.troupe.topics.simulation;

import static dev.troupe.topics.simulation.RevisedCluster.TO_SETTLE;
import static dev.troupe.topics.simulation.RevisedCluster.offsetIn;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.log.simulation.LogDisk;
import dev.troupe.topics.Event;
import dev.troupe.topics.History;
import dev.troupe.topics.Position;
import dev.troupe.topics.Receipt;
import dev.troupe.topics.ScanPage;
import dev.troupe.topics.TopicLimits;
import dev.troupe.topics.simulation.RevisedCluster.Keep;
import dev.troupe.topics.simulation.RevisedCluster.Replace;
import dev.troupe.topics.simulation.RevisedCluster.Say;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** D2438. A topic's size is what it keeps now. No message here has a key, which would keep it. */
class RevisedSizesTest {
  private static final String SPAM = "x".repeat(4000);

  private final RevisedCluster nodes = new RevisedCluster(1, Duration.ofHours(1));

  @Test
  void earlierFormsCountAgainstNoLimit() {
    keep(100_000);
    say("first");
    long edited = say(SPAM);

    IntStream.range(0, 40).forEach(_ -> nodes.ask(null, it -> new Replace(edited, SPAM, it)));
    nodes.simulation.runFor(TO_SETTLE);

    assertThat(messages()).containsExactly("first", SPAM);
  }

  @Test
  void norDoWithdrawnMessagesOnAHomeThatHasMissedTheirWithdrawal() {
    keep(100_000);
    say("first");
    Long[] spam = spam(20);
    List<Machine> homes = nodes.seats().subList(0, 3);
    homes.getFirst().kill();
    nodes.withdraw(spam);
    IntStream.range(0, 3).forEach(_ -> nodes.withdraw(spam(10)));
    say("last");

    nodes.start(homes.getFirst());
    nodes.simulation.runFor(TO_SETTLE.multipliedBy(2));

    assertThat(messages()).containsExactly("first", "last");
    assertThat(homes).map(RevisedCluster::onDisk).allMatch(it -> it.contains("first"));
  }

  /** It is large enough for the sum of its runs to be remembered while they change. */
  @Test
  void aRevisedTopicStillKeepsItsSizeAndNotMuchMore() {
    String large = "x".repeat(100_000);
    int fitting = 15;
    keep(fitting * large.length());
    for (int round = 0; round < 3; round++) {
      for (int post = 0; post < fitting; post++) {
        say(large);
        nodes.withdraw(say(large));
      }
      nodes.simulation.runFor(TO_SETTLE);

      assertThat(messages()).hasSizeBetween(fitting, fitting + 2);
    }
    for (Machine home : nodes.seats().subList(0, 3)) {
      assertThat(RevisedCluster.onDisk(home).length())
          .isBetween(fitting * large.length(), (fitting + 3) * large.length());
    }
  }

  /** D2618. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theFirstRevisionShowsNothingAgainThatWasBeyondTheSize(boolean withdraws) {
    keep(400_000);
    spam(100);
    nodes.simulation.runFor(TO_SETTLE);
    spam(4);
    keep(400_000); // A block counts only from the next commit on.
    long oldest = oldestInHistory();
    assertThat(messages()).as("with the hidden ones").hasSizeGreaterThan(100);

    Receipt receipt =
        withdraws
            ? nodes.withdraw(oldest + 50)
            : nodes.ask(null, it -> new Replace(oldest, "short", it));

    assertThat(receipt).isInstanceOf(Receipt.Accepted.class);
    assertThat(oldestInHistory()).isEqualTo(oldest);
    nodes.simulation.runFor(TO_SETTLE);
    assertThat(oldestInHistory()).isEqualTo(oldest);
  }

  @Test
  void aTopicThatHasFilledItsShareOfTheDisksGoesOnOnceThatIsWithdrawn() {
    say("first");
    Long[] spam = spam(90);
    nodes.simulation.machines().forEach(it -> LogDisk.of(it).setFreeBytes(100_000));
    nodes.simulation.runFor(TO_SETTLE);
    tryToSay();
    assertThat(tryToSay()).isInstanceOf(Receipt.Overloaded.class);

    nodes.withdraw(spam);
    nodes.simulation.runFor(TO_SETTLE);
    tryToSay();

    assertThat(tryToSay()).isInstanceOf(Receipt.Accepted.class);
  }

  /** A request has the topic ask its disks, whose answer holds for the next. */
  private Receipt tryToSay() {
    Receipt receipt = nodes.cluster.await(nodes.topic(0).submit(null, it -> new Say("hi", it)));
    nodes.simulation.runFor(Duration.ofMillis(500));
    return receipt;
  }

  private long oldestInHistory() {
    History<String> page = nodes.retried(it -> nodes.topic(it).history(null, 1000, null));
    while (page.more()) {
      Position before = page.messages().getFirst().position();
      page = nodes.retried(it -> nodes.topic(it).history(before, 1000, null));
    }
    return page.messages().getFirst().position().offset();
  }

  private void keep(long bytes) {
    nodes.ask(null, it -> new Keep(new TopicLimits(null, bytes), it));
  }

  private long say(String text) {
    return offsetIn(nodes.ask(null, it -> new Say(text, it)));
  }

  private Long[] spam(int count) {
    return Stream.generate(() -> say(SPAM)).limit(count).toArray(Long[]::new);
  }

  private List<String> messages() {
    var all = new ArrayList<Event.Published<String>>();
    for (boolean more = true; more; ) {
      long after = all.isEmpty() ? 0 : all.getLast().position().offset();
      ScanPage<String> page = nodes.retried(it -> nodes.topic(it).scan(after, 1 << 20));
      all.addAll(page.messages());
      more = page.more();
    }
    return all.stream().filter(it -> !it.isNotice()).map(Event.Published::message).toList();
  }
}
