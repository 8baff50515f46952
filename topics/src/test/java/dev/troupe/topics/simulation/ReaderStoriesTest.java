package dev.troupe.topics.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.knownbugs.KnownBug;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.topics.Event;
import dev.troupe.topics.From;
import dev.troupe.topics.Position;
import dev.troupe.topics.Reader;
import dev.troupe.topics.Update;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The test plays the handlers of a reader's process, and so decides when each update is taken. */
class ReaderStoriesTest {
  private static final String LOBBY = "lobby";

  private final BareTopics cluster = new BareTopics(3, TopicCluster.AMPLE);
  private final Deque<Update<String>> forwarded = new ArrayDeque<>();
  private final Deque<Update<String>> fetched = new ArrayDeque<>();
  private final List<String> events = new ArrayList<>();
  private final Context.Callback<Event<String>> client = it -> events.add(BareTopics.brief(it));
  private final Pid<Update<String>> forwarder =
      cluster.processes(2).spawn((_, update) -> forwarded.add(update));
  private final Reader<String> reader =
      cluster
          .kind(2)
          .reader(
              cluster.processes(2).<Update<String>>spawn((_, update) -> fetched.add(update)),
              update -> update);

  /** T11. */
  @Test
  void aReaderWithoutAForwarderIsSuspendedThoughItsLastFetchWasAnswered() throws Exception {
    loseTheForwarder(true);
  }

  @Test
  void control_noFetchIsOpen() throws Exception {
    loseTheForwarder(false);
  }

  private void loseTheForwarder(boolean withAnOpenFetch) throws Exception {
    cluster.place(LOBBY, 0);
    cluster.topic(2, LOBBY).feed(forwarder, update -> update);
    reader.add(LOBBY, From.now());
    take(forwarded);
    cluster.post(0, LOBBY, "one");
    cluster.post(0, LOBBY, "two");
    cluster.runFor(ofSeconds(1));
    if (withAnOpenFetch) {
      forwarded.removeFirst(); // "Updates may be missing", as when the forwarder lagged.
    }
    take(forwarded);

    cluster.processes(2).kill(forwarder);
    reader.awaitForwarder();
    take(fetched);
    cluster.post(0, LOBBY, "three");
    cluster.runFor(ofSeconds(1));
    reader.suspendBehind(Reason.KILLED, client);
    cluster.runFor(ofSeconds(30));
    take(fetched);

    assertThat(events).startsWith("Live", "one", "two").containsAnyOf("three", "Suspended");
  }

  /** T10. The forwarder is behind, and still has messages of an epoch that has ended. */
  @Test
  void aLimitWithholdsWhatAStaleFeedHasOfAnEarlierEpoch() throws Exception {
    cluster.place(LOBBY, 0);
    cluster.topic(2, LOBBY).feed(forwarder, update -> update);
    cluster.runFor(ofSeconds(1));
    Position known = cluster.post(0, LOBBY, "public");
    cluster.post(0, LOBBY, "secret");
    cluster.runFor(ofSeconds(1));
    cluster.nodes.machine(0).kill();
    cluster.runFor(ofSeconds(6));
    Position joinedAt = cluster.nodes.await(cluster.topic(1, LOBBY).head());
    assertThat(joinedAt.epoch()).isNotEqualTo(known.epoch());

    reader.add(LOBBY, From.after(known).notBefore(joinedAt));
    take(forwarded);
    take(fetched);

    assertThat(events).contains("Live").doesNotContain("secret");
  }

  /** T14. Offsets begin at one in each epoch, so those of two epochs cannot be compared. */
  @Test
  @KnownBug("T14")
  void aTopicThatIsJoinedAgainInANewEpochBeginsAtItsLimit() throws Exception {
    cluster.place(LOBBY, 0);
    var feed = cluster.topic(2, LOBBY).feed(forwarder, update -> update);
    follow(Map.of(LOBBY, cluster.nodes.await(cluster.topic(2, LOBBY).head())));
    cluster.post(0, LOBBY, "one");
    take(forwarded);
    take(fetched);
    feed.cancel();
    follow(Map.of());
    cluster.runFor(ofSeconds(200)); // Nobody uses the topic, so its epoch ends.
    events.clear();

    cluster.topic(2, LOBBY).feed(forwarder, update -> update);
    follow(Map.of(LOBBY, cluster.nodes.await(cluster.topic(2, LOBBY).head())));
    take(forwarded);
    take(fetched);

    assertThat(events).containsExactly("Live");
  }

  private void follow(Map<String, Position> limits) throws Exception {
    reader.follow(limits, (_, unread) -> From.after(unread), _ -> {});
  }

  private void take(Deque<Update<String>> updates) throws Exception {
    cluster.runFor(ofSeconds(1));
    while (!updates.isEmpty()) {
      reader.onUpdate(updates.removeFirst(), client);
    }
  }
}
