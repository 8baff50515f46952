package dev.troupe.topics.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Down;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.spi.AnyPid;
import dev.troupe.process.spi.Attachment;
import dev.troupe.process.spi.HostingEngine;
import dev.troupe.topics.Event;
import dev.troupe.topics.Feeds;
import dev.troupe.topics.From;
import dev.troupe.topics.Position;
import dev.troupe.topics.Reader;
import dev.troupe.topics.Sink;
import dev.troupe.topics.Update;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Readers that a forwarder has lent cannot tell that messages pass it by. */
class LendingTest {
  private final List<String> forwarded = new ArrayList<>();

  @Test
  void theForwarderTakesNoTurnForAMessage() {
    var story = new Story(1);

    story.postCalmly("one", "two");

    assertThat(forwarded).isEmpty();
    story.assertAllHave("Live", "one", "two");
    assertThat(story.sessions).anyMatch(session -> session.direct == 2);
  }

  @Test
  void aReaderThatBlocksHoldsUpNobodyAndOneThatThrowsDiesAlone() {
    var story = new Story(1);
    Session sleeper = story.sessions.removeFirst();
    Session thrower = story.sessions.removeFirst();
    sleeper.afterMessage = () -> story.cluster.processes(1).sleep(ofSeconds(30));
    thrower.afterMessage = () -> List.of().getFirst();

    story.postCalmly("one", "two");

    story.assertAllHave("Live", "one", "two");
    assertThat(story.cluster.processes(1).isAlive(thrower.pid)).isFalse();
    story.cluster.runFor(ofSeconds(60));
    assertThat(sleeper.transcript).containsExactly("Live", "one", "two");
  }

  @Test
  void theForwarderGetsTheMessagesWhileAReaderIsFarBehind() {
    var story = new Story(1);
    story.sessions.getFirst().afterMessage = () -> story.cluster.processes(1).sleep(ofSeconds(60));

    IntStream.range(0, 300).forEach(number -> story.cluster.post(0, "lobby", "m" + number));
    forwarded.clear();
    story.postCalmly("last");

    assertThat(forwarded).endsWith("last");
  }

  @Test
  void aReaderThatHasRemovedTheTopicGetsNothingUntilItAddsItAgain() {
    var story = new Story(1);
    story.postCalmly("one");

    story.tellAll("remove");
    story.postCalmly("two");
    story.tellAll("add");
    story.postCalmly("three", "four");

    story.assertAllHave("Live", "one", "Live", "three", "four");
  }

  /** A name's lease is checked in this way before each effect of its holder. */
  @Test
  void nothingPassesByAForwarderWhoseLeaseHasRunOut() {
    var story = new Story(1);
    story.postCalmly("one");
    var lapsed =
        new Attachment() {
          @Override
          public Reason veto() {
            return Reason.NAME_LOST;
          }

          @Override
          public void release(Pid<?> pid, Reason reason) {}
        };
    ((HostingEngine) AnyPid.of(story.forwarder).engine()).attach(story.forwarder, lapsed);

    story.postCalmly("two");

    story.assertAllHave("Live", "one", "Down");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void nothingFollowsTheNewsOfALeaveDuringAPass(long seed) {
    var story = new Story(seed);
    story.sessions.getFirst().afterMessage = () -> story.forwarder.send("leave");

    story.postInABurst();

    story.assertAllHaveTheSameUpTo("left");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void nothingFollowsTheNewsOfTheForwardersDeathDuringAPass(long seed) {
    var story = new Story(seed);
    story.sessions.getFirst().afterMessage = () -> story.cluster.processes(1).kill(story.forwarder);

    story.postInABurst();

    story.assertAllHaveTheSameUpTo("Down");
  }

  private final class Story {
    final BareTopics cluster;
    final List<Session> sessions = new ArrayList<>();
    final Pid<Object> forwarder;

    Story(long seed) {
      cluster = new BareTopics(seed, 3, _ -> TopicCluster.AMPLE);
      cluster.place("lobby", 0);
      Stream.generate(() -> new Session(cluster)).limit(20).forEach(sessions::add);
      List<Pid<Object>> pids = sessions.stream().map(session -> session.pid).toList();
      forwarder =
          cluster.processes(1).spawn(new Lender(new Feeds<>(cluster.kind(1), it -> it), pids));
      cluster.runFor(ofSeconds(1));
    }

    void postCalmly(String... texts) {
      for (String text : texts) {
        cluster.runFor(ofMillis(200));
        cluster.post(0, "lobby", text);
        cluster.runFor(ofMillis(200));
      }
    }

    void postInABurst() {
      for (int number = 0; number < 30; number++) {
        var _ = cluster.topic(0, "lobby").publish("m" + number);
        cluster.runFor(ofMillis(number % 2));
      }
      cluster.runFor(ofSeconds(1));
    }

    void tellAll(String order) {
      cluster.nodes.run(1, _ -> sessions.forEach(session -> session.pid.send(order)));
    }

    void assertAllHave(String... transcript) {
      assertThat(sessions).allSatisfy(it -> assertThat(it.transcript).containsExactly(transcript));
    }

    void assertAllHaveTheSameUpTo(String last) {
      assertThat(sessions.getFirst().transcript).hasSizeGreaterThan(2).endsWith(last);
      assertAllHave(sessions.getFirst().transcript.toArray(String[]::new));
    }
  }

  private final class Lender implements Behavior<Object> {
    private final Feeds<String, Object> feeds;
    private final List<Pid<Object>> readers;

    Lender(Feeds<String, Object> feeds, List<Pid<Object>> readers) {
      this.feeds = feeds;
      this.readers = readers;
    }

    @Override
    public void onStart(Context<Object> self) {
      self.sendAll(readers, self.pid());
      feeds.lend(readers, update -> update);
      feeds.follow(self.pid(), Map.of("lobby", new Position(0, 0)));
    }

    @Override
    public void onMessage(Context<Object> self, Object message) {
      if (message instanceof Event.Published<?> published) {
        forwarded.add((String) published.message());
      }
      if (feeds.limits().isEmpty()) {
        return;
      }
      if (message instanceof Update) {
        self.sendAll(readers, message);
      } else {
        feeds.follow(self.pid(), Map.of());
        self.sendAll(readers, "left");
      }
    }
  }

  /** It goes on reading after any news of its forwarder, so that a late message would show. */
  private static final class Session implements Behavior<Object>, Sink<String> {
    final Pid<Object> pid;
    final List<String> transcript = new ArrayList<>();
    Runnable afterMessage = () -> {};
    int direct;
    private final BareTopics cluster;
    private @Nullable Reader<String> reader;

    Session(BareTopics cluster) {
      this.cluster = cluster;
      pid = cluster.processes(1).spawn(this);
    }

    @Override
    public void onStart(Context<Object> self) {
      reader = cluster.kind(1).reader(self.pid(), update -> update);
      reader.add("lobby", From.now());
    }

    @Override
    @SuppressWarnings("unchecked") // All its updates are of the lobby.
    public void onMessage(Context<Object> self, Object message) throws Exception {
      switch (message) {
        case Update<?> update -> reader().onUpdate((Update<String>) update, this::onEvent);
        case String order when order.equals("remove") -> reader().remove("lobby");
        case String order when order.equals("add") -> reader().add("lobby", From.now());
        case Pid<?> forwarder -> self.monitor(forwarder);
        default -> transcript.add((String) message);
      }
    }

    @Override
    public void onDown(Context<Object> self, Down down) {
      transcript.add("Down");
    }

    @Override
    public Reader<String> reader() {
      return requireNonNull(reader);
    }

    @Override
    public void onPublished(Event.Published<String> published) {
      direct++;
      onEvent(published);
    }

    private void onEvent(Event<String> event) {
      transcript.add(BareTopics.brief(event));
      if (event instanceof Event.Published) {
        afterMessage.run();
      }
    }
  }
}
