package dev.troupe.topics.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.Pid;
import dev.troupe.topics.Event;
import dev.troupe.topics.From;
import dev.troupe.topics.Receipt;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A topic with 500 requests a second is admitted by the delay of most of its readers. */
class BusyTopicTest {
  private static final int OWNER = 0;
  private static final int MOST = 1;
  private static final int FEW = 2;

  private final BareTopics cluster = new BareTopics(5, TopicCluster.AMPLE);
  private List<String> oneOfMost = List.of();

  @BeforeEach
  void subscribe() {
    cluster.place("busy", OWNER);
    cluster.place("quiet", OWNER);
    for (int i = 0; i < 50; i++) {
      oneOfMost = cluster.subscribeAndAwait(MOST, "busy", From.now());
    }
    cluster.subscribeAndAwait(FEW, "busy", From.now());
    cluster.subscribeAndAwait(OWNER, "busy", From.now());
    cluster.subscribeAndAwait(MOST, "quiet", From.now());
    assertThat(publish(100)).hasOnlyElementsOfType(Receipt.Accepted.class);
  }

  @Test
  void itIsRefusedWhileMostReadersWaitAndNoOtherTopicIs() {
    cluster.nodes.machine(MOST).node().pause(ofMillis(1400));

    List<Receipt> receipts = publish(500);
    cluster.post(OWNER, "quiet", "hello");

    assertThat(receipts.subList(0, 100)).hasOnlyElementsOfType(Receipt.Accepted.class);
    assertThat(receipts.subList(200, 500)).hasOnlyElementsOfType(Receipt.Overloaded.class);
    assertThat(((Receipt.Overloaded) receipts.getLast()).retryAfterMillis()).isBetween(500L, 1000L);

    cluster.runFor(ofSeconds(1));
    assertThat(publish(100)).hasOnlyElementsOfType(Receipt.Accepted.class);
    cluster.runFor(ofSeconds(1));
    long accepted = receipts.stream().filter(Receipt.Accepted.class::isInstance).count();
    assertThat(oneOfMost).filteredOn("word"::equals).hasSize(200 + (int) accepted);
  }

  /** L2600. Each turn comes soon, but a reader needs many. */
  @Test
  void soItIsWhileMostReadersHaveOldMail() {
    cluster.reportBacklog(MOST, ofSeconds(4));

    assertThat(publish(500).subList(200, 500)).hasOnlyElementsOfType(Receipt.Overloaded.class);
    cluster.post(OWNER, "quiet", "hello");
  }

  @Test
  void aNodeWithFewOfItsReadersThatHasLapsedHoldsUpNobody() {
    cluster.reportBacklog(FEW, ofSeconds(4));

    assertThat(publish(500)).hasOnlyElementsOfType(Receipt.Accepted.class);
  }

  @Test
  void aNodeWithFewOfItsReadersHoldsUpNobody() {
    cluster.nodes.machine(FEW).node().pause(ofMillis(1400));

    assertThat(publish(500)).hasOnlyElementsOfType(Receipt.Accepted.class);
  }

  @Test
  void norDoesOneWithAThirdOfThemThatStandsStill() {
    for (int i = 0; i < 25; i++) {
      cluster.subscribeAndAwait(FEW, "busy", From.now());
    }
    publish(100);
    cluster.nodes.machine(FEW).node().pause(ofMillis(1400));

    assertThat(publish(500)).hasOnlyElementsOfType(Receipt.Accepted.class);
  }

  @Test
  void norDoSlowReadersThoughTheyAreMost() {
    for (int i = 0; i < 100; i++) {
      Pid<Event<String>> slow =
          cluster.processes(MOST).spawn((self, _) -> self.processes().sleep(ofSeconds(1)));
      cluster.topic(MOST, "busy").subscribe(slow, From.now(), event -> event);
    }

    assertThat(publish(1000)).hasOnlyElementsOfType(Receipt.Accepted.class);
  }

  private List<Receipt> publish(int count) {
    var receipts = new ArrayList<CompletableFuture<Receipt>>();
    for (int i = 0; i < count; i++) {
      receipts.add(cluster.topic(OWNER, "busy").publish("word"));
      cluster.runFor(ofMillis(2));
    }
    return receipts.stream().map(cluster.nodes::await).toList();
  }
}
