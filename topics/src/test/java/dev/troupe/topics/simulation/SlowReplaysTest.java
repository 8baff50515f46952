package dev.troupe.topics.simulation;

import static dev.troupe.topics.simulation.BareTopics.padded;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.topics.Event;
import dev.troupe.topics.From;
import dev.troupe.topics.Position;
import dev.troupe.topics.Reader;
import dev.troupe.topics.Retention;
import dev.troupe.topics.Update;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Readers on node 1 catch up at the pace of slow clients. Node 0 owns what they have missed. */
class SlowReplaysTest {
  private static final Duration RETAINED = ofMinutes(1);
  private static final int POSTS = 100;

  private final BareTopics cluster = new BareTopics(5, new Retention(128 << 20, RETAINED));

  /** How many the readers of each topic have been sent. */
  private final Map<String, Integer> pages = new LinkedHashMap<>();

  /** T22. */
  @Test
  void aReaderGetsAllOfAPageThatIsEvictedWhileItReads() {
    Position start = fill("hall", POSTS, 3900);
    cluster.runFor(RETAINED.minusSeconds(5));

    List<String> heard = read(Map.of("hall", From.after(start)), ofMillis(250));
    cluster.runFor(ofSeconds(30));

    assertThat(heard.getLast()).isEqualTo("hall Live");
    assertThat(heard.subList(0, heard.size() - 1))
        .isEqualTo(IntStream.range(0, POSTS).mapToObj(number -> "hall " + number).toList());
  }

  /** T23. The link's random delays vary the time much, so the pages are counted too. */
  @Test
  void stuckReadersDoNotSlowAPlainSubscriberOfAnotherTopic() {
    Position start = fillBesideStuckReaders(true);

    List<String> heard = cluster.subscribe(1, "attic", From.after(start));
    var sizes = new TreeSet<>(List.of(0));
    for (int step = 0; step < 200 && !heard.contains("Live"); step++) {
      cluster.runFor(ofMillis(10));
      sizes.add(heard.size());
    }

    assertThat(heard).hasSize(POSTS + 1).endsWith("Live");
    assertThat(sizes.tailSet(1)).as("events after each page").hasSizeLessThanOrEqualTo(2);
  }

  /** One small page shows that it is quick, and the rest takes the two that anybody needs. */
  @Test
  void norAQuickReader() {
    Position start = fillBesideStuckReaders(true);

    List<String> heard = read(Map.of("attic", From.after(start)), Duration.ZERO);
    cluster.simulation().runUntil(ofSeconds(3), () -> heard.contains("attic Live"));

    assertThat(heard.size()).isEqualTo(POSTS + 1);
    assertThat(pages.get("attic")).isLessThanOrEqualTo(3);
  }

  /** T23. Without the link's delays, any time that the stuck readers cost would show. */
  @Test
  void neitherHasToWaitForItsPages() {
    Position start = fillBesideStuckReaders(false);

    List<String> subscribed = cluster.subscribe(1, "attic", From.after(start));
    List<String> read = read(Map.of("attic", From.after(start)), Duration.ZERO);
    cluster.runFor(ofMillis(200));

    assertThat(List.of(subscribed.size(), read.size())).containsOnly(POSTS + 1);
  }

  /** W15. Each post takes the client longer than a page may, as when its socket is full. */
  @Test
  void aLiveTopicWaitsForOneTurnOfAPageAndNotForOneOfEach() {
    var topics = new LinkedHashMap<String, From>();
    for (int number = 0; number < 8; number++) {
      topics.put("room" + number, From.after(fill("room" + number, 5, 100)));
    }
    cluster.place("live", 2);
    topics.put("live", From.now());
    List<String> heard = read(topics, ofSeconds(1));
    cluster.runFor(ofSeconds(10));

    cluster.post(2, "live", "news");
    cluster.runFor(ofSeconds(2));

    assertThat(heard).contains("live news");
    assertThat(heard).as("the pages take turns").filteredOn(it -> it.endsWith(" 0")).hasSize(8);
    cluster.runFor(ofMinutes(1));
    for (int number = 0; number < 8; number++) {
      String room = "room" + number + " ";
      assertThat(heard.stream().filter(it -> it.startsWith(room)).map(it -> it.replace(room, "")))
          .containsExactly("0", "1", "2", "3", "4", "Live");
    }
  }

  /** T27. */
  @Test
  void aLiveTopicDoesNotWaitBehindAPageOfEveryOtherAfterAHeal() {
    var topics = new LinkedHashMap<String, From>();
    for (int number = 0; number < 60; number++) {
      topics.put("room" + number, From.after(fill("room" + number, 5, 100)));
    }
    cluster.place("live", 2);
    topics.put("live", From.now());
    List<String> heard = read(topics, ofMillis(200));
    cluster.runFor(ofSeconds(3));
    var cut =
        cluster
            .simulation()
            .network()
            .cut(List.of(List.of(cluster.nodes.machine(0)), List.of(cluster.nodes.machine(1))));
    cluster.runFor(ofSeconds(15));
    int beforeTheHeal = heard.size();
    cut.heal();
    cluster.simulation().runUntil(ofSeconds(10), () -> heard.size() > beforeTheHeal + 3);

    cluster.post(2, "live", "news");
    cluster.runFor(ofSeconds(4));

    assertThat(heard.contains("live news")).as("the news has come").isTrue();
    cluster.runFor(ofMinutes(1));
    assertThat(heard).filteredOn(event -> event.matches("room\\d+ 0")).doesNotHaveDuplicates();
  }

  private Position fillBesideStuckReaders(boolean overASlowLink) {
    Position hall = fill("hall", POSTS, 5000);
    Position attic = fill("attic", POSTS, 10_000);
    for (int count = 0; count < 1500; count++) {
      read(Map.of("hall", From.after(hall)), ofMinutes(10));
    }
    cluster.runFor(ofSeconds(1));
    if (overASlowLink) {
      cluster.simulation().network().delay(cluster.nodes.machine(1), ofMillis(100));
    }
    return attic;
  }

  /** Returns the position before the posts. */
  private Position fill(String id, int posts, int bytes) {
    cluster.place(id, 0);
    Position start = cluster.nodes.await(cluster.topic(0, id).head());
    for (int number = 0; number < posts; number++) {
      cluster.post(0, id, padded("" + number, bytes));
    }
    return start;
  }

  private List<String> read(Map<String, From> topics, Duration eachPost) {
    var heard = new ArrayList<String>();
    cluster.processes(1).spawn(new Session(topics, eachPost, heard));
    return heard;
  }

  private final class Session implements Behavior<Update<String>> {
    private final Map<String, From> topics;
    private final Duration eachPost;
    private final List<String> heard;
    private @Nullable Reader<String> reader;

    Session(Map<String, From> topics, Duration eachPost, List<String> heard) {
      this.topics = topics;
      this.eachPost = eachPost;
      this.heard = heard;
    }

    @Override
    public void onStart(Context<Update<String>> self) {
      reader = cluster.kind(1).reader(self.pid(), update -> update);
      topics.forEach(reader::add);
      topics.keySet().forEach(id -> cluster.topic(1, id).feed(self.pid(), update -> update));
    }

    @Override
    public void onMessage(Context<Update<String>> self, Update<String> update) throws Exception {
      pages.merge(update.topic(), update instanceof Update.Page ? 1 : 0, Integer::sum);
      requireNonNull(reader).onUpdate(update, event -> pass(self, event));
    }

    private void pass(Context<Update<String>> self, Event<String> event) {
      heard.add(event.topic() + " " + BareTopics.brief(event));
      if (event instanceof Event.Published && eachPost.isPositive()) {
        var _ = self.receive(_ -> false, eachPost);
      }
    }
  }
}
