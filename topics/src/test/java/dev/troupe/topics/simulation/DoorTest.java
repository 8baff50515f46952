package dev.troupe.topics.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.topics.AdmissionControl;
import dev.troupe.topics.Receipt;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A node's door is asked 50,000 times a second, about as often as at its capacity. */
class DoorTest {
  private static final int IN_A_MILLISECOND = 50;

  private final BareTopics cluster = new BareTopics(5, TopicCluster.AMPLE);
  private final AdmissionControl door = cluster.admission(0);

  @Test
  void itShutsWhileTheNodesOwnNetworkIsSlowAndOpensAfterwards() {
    assertThat(refusedOf(500)).isZero();
    var slow = cluster.simulation().network().delay(cluster.nodes.machine(0), ofMillis(300));

    assertThat(refusedOf(1500)).isGreaterThan(500);
    assertThat(door.isShedding()).isTrue();
    assertThat(door.retryAfter()).isBetween(ofMillis(300), ofMillis(1500));

    slow.heal();
    refusedOf(1000);
    assertThat(refusedOf(1000)).isZero();
    assertThat(door.isShedding()).isFalse();
  }

  @Test
  void noOtherNodesTroubleShutsItWhileOneAnswers() {
    assertThat(refusedOf(500)).isZero();
    for (int machine = 1; machine <= 3; machine++) {
      cluster.nodes.machine(machine).node().pause(ofSeconds(1));
    }

    assertThat(refusedOf(2000)).isZero();
  }

  @Test
  void itShutsWhileTheClientsLoopsAreBehindAndOpensIfTheyEndWithItsProbe() {
    assertThat(refusedOf(500)).isZero();
    Runnable onEnded = cluster.admitByTheWaitOf(0, _ -> {});

    assertThat(refusedOf(1500)).isGreaterThan(500);

    onEnded.run();
    refusedOf(1000);
    assertThat(refusedOf(1000)).isZero();
  }

  /** T1281. An owner that stands still shows in no probe. */
  @Test
  void itShutsBeforeTheOpenRequestsReachTheirBound() {
    cluster.place("news", 1);
    cluster.post(0, "news", "first");
    cluster.nodes.machine(1).node().pause(ofMillis(900));
    var receipts = new ArrayList<CompletableFuture<Receipt>>();

    for (int i = 0; i < 20_000; i++) {
      if (door.admits(i)) {
        receipts.add(cluster.topic(0, "news").publish("word"));
      }
      if (i % IN_A_MILLISECOND == 0) {
        cluster.runFor(ofMillis(1));
      }
    }

    assertThat(receipts).hasSizeBetween(10_000, 16_000);
    assertThat(door.isShedding()).isTrue();
    cluster.runFor(ofSeconds(3));
    assertThat(refusedOf(500)).isZero();
  }

  /** T2095. */
  @Test
  void aBusyNodesUsualRequestsMayWaitForHalfASecond() {
    cluster.place("news", 1);
    cluster.post(0, "news", "first");
    assertThat(refusedOf(8000)).isZero();
    cluster.nodes.machine(1).node().pause(ofMillis(900));

    int admitted = 0;
    for (int i = 0; i < 500 * IN_A_MILLISECOND; i++) {
      if (door.admits(i)) {
        admitted++;
        var _ = cluster.topic(0, "news").publish("word");
      }
      if (i % IN_A_MILLISECOND == 0) {
        cluster.runFor(ofMillis(1));
      }
    }

    assertThat(admitted).isEqualTo(500 * IN_A_MILLISECOND);
  }

  /** Asks for so many milliseconds, and counts in units of a millisecond's requests. */
  private int refusedOf(int requests) {
    int refused = 0;
    for (int i = 0; i < requests; i++) {
      for (int each = 0; each < IN_A_MILLISECOND; each++) {
        refused += door.admits() ? 0 : 1;
      }
      cluster.runFor(ofMillis(1));
    }
    return Math.ceilDiv(refused, IN_A_MILLISECOND);
  }
}
