package dev.troupe.topics.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.knownbugs.KnownBug;
import dev.troupe.process.Pid;
import dev.troupe.process.WorkClass;
import dev.troupe.topics.Event;
import dev.troupe.topics.From;
import dev.troupe.topics.Update;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/**
 * L3. {@code Suspended} means that the owner is out of reach. After a fault a node subscribes to a
 * crowd of topics, whose look-ups stand in line. Here the network is slow, but nothing is cut.
 */
class WaitingInLineTest {
  private final TopicCluster cluster = TopicCluster.start(1, 3, TopicCluster.AMPLE);
  private Duration delay = ofMillis(200);

  @Test
  void aTopicWhoseLookUpStandsInLineIsNotCalledOutOfReach() {
    assertThat(suspensionsOf(90_000)).isZero();
  }

  /** The chat subscribes through forwarders. */
  @Test
  @KnownBug("L3")
  void norIsItForAForwarder() {
    assertThat(suspensionsOfFeeds(90_000)).isZero();
  }

  @Test
  void control_aForwarderWithNoLine() {
    assertThat(suspensionsOfFeeds(100)).isZero();
  }

  /** The control: the same network, and no line. */
  @Test
  void norIsOneWhoseLookUpDoesNot() {
    assertThat(suspensionsOf(100)).isZero();
  }

  @Test
  void norAfterTheDeathOfANode() {
    cluster.machine(0).kill();
    cluster.simulation().runFor(ofSeconds(5));

    assertThat(suspensionsOf(90_000)).isZero();
  }

  @Test
  void control_afterADeathWithNoLine() {
    cluster.machine(0).kill();
    cluster.simulation().runFor(ofSeconds(5));

    assertThat(suspensionsOf(100)).isZero();
  }

  /** That member has a lease, and so may own any of them. */
  @Test
  void butThoseInLineAreToldIfOnlyTheirNodeMissesAMember() {
    cluster.place(TopicName.room("lobby"), 0);
    partFromAMember();
    long began = cluster.simulation().now();

    assertThat(suspensionsOf(90_000)).isPositive();
    assertThat(Duration.ofNanos(cluster.simulation().now() - began)).isLessThan(ofSeconds(5));
  }

  /** That member has no lease, and so owns none of them. All must become live. */
  @Test
  void unlessThatMemberHoldsNoName() {
    partFromAMember();

    assertThat(suspensionsOf(90_000)).isZero();
  }

  @Test
  void thoseInLineAreToldWithinFiveSecondsOfACut() {
    var suspended = new AtomicInteger();
    var live = new AtomicInteger();
    subscribeTo(90_000, live, suspended);
    cluster.simulation().runFor(ofSeconds(5));
    assertThat(live).hasValueLessThan(90_000);

    cluster.simulation().network().isolate(cluster.machine(2));

    cluster.simulation().runUntil(ofSeconds(5), () -> suspended.get() == 90_000);
  }

  /** C430. The link has room to spare, but its round trip has grown. */
  @Test
  void aBurstToAPeerThatHasBecomeFarEndsNoStream() {
    delay = ofMillis(400);

    assertThat(suspensionsOf(30_000)).isZero();
  }

  @Test
  void control_aPeerThatHasBecomeFarWithNoBurst() {
    delay = ofMillis(400);

    assertThat(suspensionsOf(100)).isZero();
  }

  private void partFromAMember() {
    var sides = List.of(List.of(cluster.machine(0)), List.of(cluster.machine(2)));
    cluster.simulation().network().cut(sides);
    cluster.simulation().runFor(ofSeconds(5));
  }

  private int suspensionsOf(int topics) {
    var live = new AtomicInteger();
    var suspended = new AtomicInteger();
    subscribeTo(topics, live, suspended);
    cluster.simulation().runUntil(ofSeconds(60), () -> live.get() == topics || suspended.get() > 0);

    return suspended.get();
  }

  private int suspensionsOfFeeds(int topics) {
    var heads = new AtomicInteger();
    var suspended = new AtomicInteger();
    var node = cluster.machine(2).node();
    Pid<Update<Post>> forwarder =
        TopicsNode.of(node)
            .processes()
            .spawn((_, it) -> (it instanceof Event.Suspended ? suspended : heads).addAndGet(1));
    cluster.simulation().network().delay(cluster.machine(2), delay);
    for (int i = 0; i < topics; i++) {
      var topic = cluster.topic(2, TopicName.room("room " + i));
      node.execute(() -> WorkClass.RECOVERY.run(() -> topic.feed(forwarder, it -> it)));
    }
    cluster
        .simulation()
        .runUntil(ofSeconds(60), () -> heads.get() >= topics || suspended.get() > 0);

    return suspended.get();
  }

  private void subscribeTo(int topics, AtomicInteger live, AtomicInteger suspended) {
    var node = cluster.machine(2).node();
    Pid<Event<Post>> subscriber =
        TopicsNode.of(node)
            .processes()
            .spawn(
                (_, event) -> (event instanceof Event.Live ? live : suspended).incrementAndGet());
    cluster.simulation().network().delay(cluster.machine(2), delay);

    for (int i = 0; i < topics; i++) {
      var topic = cluster.topic(2, TopicName.room("room " + i));
      node.execute(
          () -> WorkClass.RECOVERY.run(() -> topic.subscribe(subscriber, From.now(), it -> it)));
    }
  }
}
