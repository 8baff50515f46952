package dev.troupe.topics.simulation;

import static dev.troupe.topics.simulation.BareTopics.padded;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.topics.Event;
import dev.troupe.topics.From;
import dev.troupe.topics.Reader;
import dev.troupe.topics.Retention;
import dev.troupe.topics.Update;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** T18. An accepted post arrives within 10 s, or the subscriber is told, also on a slow link. */
class SlowPagesTest {
  private final BareTopics cluster = new BareTopics(3, new Retention(128 << 20, ofMinutes(10)));
  private final Map<String, List<String>> transcripts = new LinkedHashMap<>();
  private final List<String> topics = new ArrayList<>();

  @BeforeEach
  void place() {
    for (int i = 0; i < 60; i++) {
      topics.add("topic" + i);
      cluster.place(topics.getLast(), 0);
      // A topic that is ahead of all its nodes would refuse the posts.
      cluster.subscribeAndAwait(0, topics.getLast(), From.now());
    }
  }

  @Test
  void aSubscriberWhosePageStandsInLineIsSuspendedAndThenGetsEverything() {
    topics.forEach(id -> transcripts.put(id, cluster.subscribeAndAwait(1, id, From.now())));

    postMoreThanTheLinkCarries();
  }

  /** It has only a few fetches open, so most of its topics wait for those. */
  @Test
  void soIsAReaderOfAllTheTopics() {
    var reader = new AtomicReference<Reader<String>>();
    Context.Callback<Event<String>> client =
        event ->
            Objects.requireNonNull(transcripts.get(event.topic())).add(BareTopics.brief(event));
    Pid<Update<String>> process =
        cluster
            .processes(1)
            .spawn((_, update) -> Objects.requireNonNull(reader.get()).onUpdate(update, client));
    Reader<String> made = cluster.kind(1).reader(process, update -> update);
    reader.set(made);
    for (String id : topics) {
      transcripts.put(id, new ArrayList<>());
      made.add(id, From.now());
      cluster.topic(1, id).feed(process, update -> update);
    }
    cluster.runFor(ofSeconds(1));

    postMoreThanTheLinkCarries();
  }

  private void postMoreThanTheLinkCarries() {
    cluster.simulation().network().delay(cluster.nodes.machine(1), ofMillis(150));
    for (String id : topics) {
      cluster.post(0, id, padded("one", 550_000));
      cluster.post(0, id, "two");
    }
    cluster.runFor(ofSeconds(10));

    assertThat(transcripts.values())
        .allMatch(events -> events.contains("two") || events.contains("Suspended"));
    cluster.runFor(ofMinutes(2));
    assertThat(transcripts.values())
        .allSatisfy(
            events -> {
              assertThat(events).containsSubsequence("Live", "one", "two");
              assertThat(events.lastIndexOf("Live")).isGreaterThan(events.lastIndexOf("Suspended"));
            });
  }
}
