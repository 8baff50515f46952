package dev.troupe.topics.simulation;

import static dev.troupe.topics.simulation.BareTopics.padded;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.MailboxLimit;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.SpawnOptions;
import dev.troupe.topics.Event;
import dev.troupe.topics.From;
import dev.troupe.topics.Position;
import dev.troupe.topics.Reader;
import dev.troupe.topics.Update;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

/** T6. "A topic never overflows a subscriber." */
class OverflowingASubscriberTest {
  private static final MailboxLimit SMALL = new MailboxLimit(100, 1 << 20);

  private final BareTopics cluster = new BareTopics(3, TopicCluster.AMPLE);
  private final List<String> events = new ArrayList<>();
  private Duration perEvent = Duration.ZERO;
  private final Pid<Event<String>> subscriber =
      cluster
          .processes(1)
          .spawn(
              (self, event) -> {
                events.add(BareTopics.brief(event));
                self.processes().sleep(perEvent);
              },
              SpawnOptions.DEFAULT.withMailbox(SMALL));
  private final CompletableFuture<Reason> death = cluster.processes(1).whenDown(subscriber);

  @Test
  void aMessageThatFitsAnEmptyMailboxDoesNotOverflowIt() {
    publishAt(0, 600_000);
  }

  @Test
  void control_theSameMessageFromAnOwnerOnTheSubscribersNode() {
    publishAt(1, 600_000);
  }

  @Test
  void messagesOfAThirdOfTheMailboxDoNotOverflowASlowSubscriber() {
    perEvent = ofMillis(500);
    publishAt(0, 100, 250_000, 350_000);
  }

  @Test
  void theSuspensionsOfManyTopicsDoNotOverflowASlowSubscriber() {
    for (int i = 0; i < 150; i++) {
      cluster.place("topic" + i, 0);
      cluster.topic(1, "topic" + i).subscribe(subscriber, From.now(), event -> event);
    }
    cluster.runFor(ofSeconds(2));
    assertThat(events).hasSize(150).containsOnly("Live");
    perEvent = ofMillis(10);

    cluster.nodes.machine(0).crash();
    cluster.runFor(ofSeconds(20));

    assertThat(death).isNotDone();
    assertThat(events).filteredOn("Suspended"::equals).hasSize(150);
  }

  /** They have the default mailbox, and their node a budget of 256 MiB for all. */
  @Test
  void oneMessageForEachOfManyBusySubscribersKillsNone() {
    var deaths = new ArrayList<Reason>();
    for (int i = 0; i < 160; i++) {
      cluster.place("topic" + i, 0);
      Pid<Event<String>> busy =
          cluster.processes(1).spawn((self, _) -> self.processes().sleep(ofSeconds(30)));
      cluster.topic(1, "topic" + i).subscribe(busy, From.now(), event -> event);
      var _ = cluster.processes(1).whenDown(busy).thenAccept(deaths::add);
    }
    cluster.runFor(ofSeconds(1));

    String text = padded("large", 1_000_000);
    for (int i = 0; i < 160; i++) {
      cluster.post(0, "topic" + i, text);
      cluster.runFor(ofMillis(50));
    }
    cluster.runFor(ofSeconds(5));

    assertThat(deaths).isEmpty();
  }

  @Test
  void aMessageThatCanNeverFitIsAGapAndTheNextOneFollows() {
    cluster.place("lobby", 0);
    cluster.topic(1, "lobby").subscribe(subscriber, From.now(), event -> event);
    cluster.runFor(ofSeconds(1));

    cluster.post(0, "lobby", padded("large", 2_000_000));
    cluster.post(0, "lobby", "next");
    cluster.runFor(ofSeconds(5));

    assertThat(events).containsExactly("Live", "Gap UNREADABLE", "next");
  }

  @Test
  void neitherAForwarderNorItsReaderIsOverflowedBySuchAMessage() {
    var options = SpawnOptions.DEFAULT.withMailbox(SMALL);
    var reader = new AtomicReference<Reader<String>>();
    Pid<Update<String>> session =
        cluster
            .processes(1)
            .spawn(
                (_, update) ->
                    requireNonNull(reader.get())
                        .onUpdate(update, it -> events.add(BareTopics.brief(it))),
                options);
    reader.set(cluster.kind(1).reader(session, update -> update));
    requireNonNull(reader.get()).add("lobby", From.now());
    Pid<Update<String>> forwarder =
        cluster.processes(1).spawn((_, update) -> session.send(update), options);
    cluster.place("lobby", 0);
    cluster.topic(1, "lobby").feed(forwarder, update -> update);
    cluster.runFor(ofSeconds(1));

    cluster.post(0, "lobby", padded("large", 2_000_000));
    cluster.post(0, "lobby", "next");
    cluster.runFor(ofSeconds(5));

    assertThat(events).containsExactly("Live", "Gap UNREADABLE", "next");
  }

  @Test
  void thePagesOfManyTopicsThatComeAfterAHealDoNotOverflowASlowReader() {
    var reader = new AtomicReference<Reader<String>>();
    Pid<Update<String>> session =
        cluster
            .processes(1)
            .spawn(
                (self, update) -> {
                  requireNonNull(reader.get())
                      .onUpdate(update, it -> events.add(BareTopics.brief(it)));
                  self.processes().sleep(ofMillis(10));
                },
                SpawnOptions.DEFAULT.withMailbox(SMALL));
    reader.set(cluster.kind(1).reader(session, update -> update));
    var heads = new ArrayList<Update<String>>();
    for (int i = 0; i < 150; i++) {
      cluster.place("topic" + i, 0);
      Position had = cluster.post(0, "topic" + i, "first");
      requireNonNull(reader.get()).add("topic" + i, From.after(had));
      heads.add(new Update.Head<>("topic" + i, cluster.post(0, "topic" + i, "missed")));
      cluster.subscribe(1, "topic" + i, From.now());
    }
    cluster.runFor(ofSeconds(1));
    var cut =
        cluster
            .simulation()
            .network()
            .cut(List.of(List.of(cluster.nodes.machine(0)), List.of(cluster.nodes.machine(1))));
    cluster.runFor(ofSeconds(6));
    for (Update<String> head : heads) {
      cluster.nodes.run(1, _ -> session.send(head));
      cluster.runFor(ofMillis(30));
    }

    cut.heal();
    cluster.runFor(ofSeconds(20));

    assertThat(events).filteredOn("missed"::equals).hasSize(150);
  }

  private void publishAt(int owner, int... sizes) {
    cluster.place("lobby", owner);
    cluster.topic(1, "lobby").subscribe(subscriber, From.now(), event -> event);
    cluster.runFor(ofSeconds(1));

    for (int size : sizes) {
      cluster.post(owner, "lobby", padded("large", size));
    }
    cluster.runFor(ofSeconds(5));

    assertThat(death).isNotDone();
    assertThat(events).filteredOn("large"::equals).hasSize(sizes.length);
  }
}
