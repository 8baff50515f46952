package dev.troupe.topics.simulation;

import static dev.troupe.topics.simulation.RevisedCluster.TO_SETTLE;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.log.simulation.SavingNode;
import dev.troupe.topics.Position;
import dev.troupe.topics.Summary;
import dev.troupe.topics.simulation.RevisedCluster.Clear;
import dev.troupe.topics.simulation.RevisedCluster.Replace;
import dev.troupe.topics.simulation.RevisedCluster.Say;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What a summary of a topic with notices says, and what that costs. */
class RevisedSummariesTest {
  private static final String LONG = "x".repeat(10_000);

  private final RevisedCluster nodes = new RevisedCluster(1, Duration.ofHours(1));

  /** T2431. */
  @Test
  void theLastMessageBelowManyNoticesIsFoundWithoutReadingTheOthers() {
    sayAll(520, LONG);
    long last = nodes.say("last");
    IntStream.range(0, 80).forEach(it -> nodes.replace(last, "edit " + it));
    nodes.simulation.runFor(TO_SETTLE);

    long bytes = nodes.bytesReadBy(() -> assertThat(brief(summary(last))).isEqualTo("0 edit 79"));

    assertThat(bytes).isLessThan(100L * LONG.length());
  }

  /** T2431. */
  @Test
  void aCrowdCountsOnceAndALaterNoticeCostsOnlyItself() {
    sayAll(300, LONG);
    nodes.replace(nodes.say("typo"), "no typo");
    nodes.say("last");
    nodes.simulation.runFor(TO_SETTLE);

    assertThat(nodes.bytesReadBy(() -> askAsACrowd("302 last"))).isLessThan(600L * LONG.length());

    nodes.withdraw(7L, 8L);
    nodes.say("later");
    nodes.simulation.runFor(TO_SETTLE);
    assertThat(nodes.bytesReadBy(() -> askAsACrowd("301 later"))).isLessThan(50L * LONG.length());
  }

  @Test
  void countsAreExactUpToTheirBoundWhileMessagesGo() {
    sayAll(Summary.EXACT_UP_TO + 200, "said");
    var standing = new TreeSet<Long>();
    Stream.iterate(1L, it -> it + 1).limit(Summary.EXACT_UP_TO + 200).forEach(standing::add);
    for (int round = 0; round < 12; round++) {
      Long[] some =
          Stream.generate(() -> nodes.simulation.pick(List.copyOf(standing)))
              .limit(40)
              .toArray(Long[]::new);
      nodes.withdraw(some);
      List.of(some).forEach(standing::remove);
      standing.add(nodes.say("round " + round));

      for (long read : List.of(nodes.simulation.random().nextLong(1200), 0L)) {
        long unread = nodes.cluster.await(summary(read)).unread();
        long right = standing.tailSet(read, false).size();
        if (right <= Summary.EXACT_UP_TO) {
          assertThat(unread).isEqualTo(right);
        } else {
          assertThat(unread).isGreaterThanOrEqualTo(right);
        }
      }
    }
  }

  /** T2432. */
  @Test
  void oneThatMeetsAClearingCountsAllOrNothing() {
    var answers = new ArrayList<CompletableFuture<Summary<String>>>();
    for (int round = 0; round < 7; round++) {
      sayAll(2, "said");
      long last = nodes.say("last " + round);
      for (int edit = 0; edit < 60; edit++) {
        nodes.ask(null, it -> new Replace(last, "edit", it));
      }
      IntStream.range(0, 5).forEach(it -> answers.add(nodes.topic(it).summary(null, null)));
      nodes.simulation.runFor(Duration.ofMillis(round * round * round));
      nodes.ask(null, Clear::new);
      answers.forEach(nodes.cluster::await);
    }

    assertThat(answers).map(CompletableFuture::resultNow).map(Summary::unread).containsOnly(0L, 3L);
  }

  /** T2432. */
  @Test
  void theLastMessageIsFoundBelowWhatARestoreHasLost() {
    List<Machine> homes = nodes.seats().subList(0, 3);
    List.of("a", "b", "c").forEach(nodes::say);
    homes.forEach(Machine::backUpDisk);
    sayAll(20, "lost");
    long oops = nodes.say("oops");
    homes.getFirst().kill();
    nodes.simulation.runFor(ofSeconds(8));
    nodes.withdraw(oops);
    nodes.simulation.machines().stream().filter(Machine::isRunning).forEach(Machine::kill);
    homes.forEach(Machine::restoreOldDisk);
    nodes.cluster.name = "restored";
    nodes.simulation.machines().forEach(nodes::start);
    nodes.cluster.nodes.awaitReady();
    nodes.simulation.runFor(ofSeconds(5));
    SavingNode.acceptAnyLoss(nodes.simulation);

    Summary<String> found = nodes.retried(it -> nodes.topic(it).summary(null, null));

    assertThat(brief(CompletableFuture.completedFuture(found))).isEqualTo("3 c");
  }

  private void askAsACrowd(String expected) {
    var answers = Stream.generate(() -> summary(0)).limit(20).toList();
    assertThat(answers).map(this::brief).containsOnly(expected);
  }

  private void sayAll(int count, String text) {
    IntStream.range(0, count).forEach(_ -> nodes.ask(null, ticket -> new Say(text, ticket)));
  }

  private CompletableFuture<Summary<String>> summary(long read) {
    return nodes.topic(0).summary(new Position(0, read), null);
  }

  private String brief(CompletableFuture<Summary<String>> answer) {
    Summary<String> found = nodes.cluster.await(answer);
    return found.unread() + " " + (found.last() == null ? "none" : found.last().message());
  }
}
