package dev.troupe.topics.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.Pid;
import dev.troupe.process.WorkClass;
import dev.troupe.topics.From;
import dev.troupe.topics.Position;
import dev.troupe.topics.Reader;
import dev.troupe.topics.Update;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Of a crowd that catches up at one relay, only the first reader fetches from the owner. The others
 * wait for one round trip to its node, of 150 ms.
 */
class CrowdThatCatchesUpTest {
  private final BareTopics cluster = new BareTopics(3, TopicCluster.AMPLE);
  private final List<Position> posts = new ArrayList<>();

  @BeforeEach
  void letOneReaderCatchUp() {
    cluster.place("lobby", 0);
    List.of("a", "b", "c", "d").forEach(this::post);
    List<String> first = readAfter(posts.get(1));
    cluster.runFor(ofMillis(200));
    post("e");
    cluster.runFor(ofMillis(200));
    assertThat(first).containsExactly("c", "d", "Live", "e");
    cluster.simulation().network().delay(cluster.nodes.machine(1), ofMillis(150));
  }

  @Test
  void aLaterReaderGetsThePageAndTheFramesSinceWithNoFetch() {
    List<String> second = readAfter(posts.get(2));

    cluster.runFor(ofMillis(50));
    assertThat(second).isEmpty();
    cluster.runFor(ofMillis(150));
    assertThat(second).containsExactly("d", "e", "Live");
    post("f");
    cluster.runFor(ofSeconds(1));
    assertThat(second).containsExactly("d", "e", "Live", "f");
  }

  @Test
  void oneThatIsFurtherBehindAsksTheOwner() {
    List<String> second = readAfter(posts.getFirst());

    cluster.runFor(ofMillis(200));
    assertThat(second).isEmpty();
    cluster.runFor(ofSeconds(1));
    assertThat(second).containsExactly("b", "c", "d", "e", "Live");
  }

  @Test
  void aPositionOfAnotherEpochIsNotServedByItsOffset() {
    List<String> second = readAfter(new Position(posts.get(2).epoch() + 1, posts.get(2).offset()));

    cluster.runFor(ofSeconds(1));

    assertThat(second.getFirst()).startsWith("Gap");
  }

  @Test
  void theMessagesAreLetGoOnceNobodyAsks() {
    cluster.runFor(ofSeconds(7));
    List<String> second = readAfter(posts.get(2));

    cluster.runFor(ofMillis(200));
    assertThat(second).isEmpty();
    cluster.runFor(ofSeconds(1));
    assertThat(second).containsExactly("d", "e", "Live");
  }

  /** T3065. */
  @Test
  void readersThatKeepComingGetNothingThatHasLongExpired() {
    for (long second = 0; second < TopicCluster.AMPLE.age().toSeconds() + 10; second += 2) {
      var _ = readAfter(posts.get(2));
      cluster.runFor(ofSeconds(2));
    }

    List<String> last = readAfter(posts.get(2));
    cluster.runFor(ofSeconds(2));

    assertThat(last).doesNotContain("d", "e").endsWith("Live");
  }

  private void post(String text) {
    posts.add(cluster.post(0, "lobby", text));
  }

  private List<String> readAfter(Position position) {
    var told = new ArrayList<String>();
    var reader = new AtomicReference<Reader<String>>();
    Pid<Update<String>> process =
        cluster
            .processes(1)
            .spawn(
                (_, update) ->
                    Objects.requireNonNull(reader.get())
                        .onUpdate(update, event -> told.add(BareTopics.brief(event))));
    Reader<String> made = cluster.kind(1).reader(process, update -> update);
    reader.set(made);
    made.add("lobby", From.after(position));
    cluster
        .node(1)
        .simulated()
        .execute(
            () -> WorkClass.RECOVERY.run(() -> cluster.topic(1, "lobby").feed(process, it -> it)));
    return told;
  }
}
