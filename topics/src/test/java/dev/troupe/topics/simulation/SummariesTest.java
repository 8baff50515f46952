package dev.troupe.topics.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.topics.EntityTopics;
import dev.troupe.topics.Position;
import dev.troupe.topics.Summary;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What the disks tell of topics that nobody owns. */
class SummariesTest {
  private static final Position LONG_AGO = new Position(0, 0);

  private static final Duration KEPT = Duration.ofMinutes(1);

  private final TimedCluster nodes = new TimedCluster(KEPT);

  @Test
  void sleepingTopicsAreSummedUpWithoutAnOwner() {
    List<String> ids = IntStream.range(0, 12).mapToObj(it -> "room " + it).toList();
    for (String id : ids) {
      say(id, "a", "b", id);
      nodes.simulation.runFor(Duration.ofMillis(300));
    }
    nodes.simulation.runUntil(Duration.ofSeconds(45), () -> owned() == 0);

    Map<String, Long> times = nodes.cluster.await(rooms().latestTimes(ids));

    assertThat(ids).map(times::get).isSorted().doesNotHaveDuplicates();
    for (String id : ids) {
      Summary<String> summary = nodes.cluster.await(rooms().get(id).summary(null, null));
      assertThat(summary.unread()).isEqualTo(3);
      var last = Objects.requireNonNull(summary.last());
      assertThat(last.message()).isEqualTo(id);
      assertThat(last.timeMillis()).isEqualTo(times.get(id));
    }
    assertThat(owned()).isZero();
  }

  @Test
  void aTopicWithoutMessagesHasNoTimeAndNothingUnread() {
    nodes.cluster.await(rooms().get("opened").head());

    assertThat(nodes.cluster.await(rooms().latestTimes(List.of("opened", "never")))).isEmpty();
    assertThat(brief("opened", null, null)).isEqualTo("0 none");
    assertThat(brief("never", null, null)).isEqualTo("0 none");
  }

  @Test
  void nothingIsShownOrCountedFromBeforeTheLimit() {
    List<Position> said = say("hall", "a", "b", "c");

    assertThat(brief("hall", said.get(0), null)).isEqualTo("2 c");
    assertThat(brief("hall", said.get(2), LONG_AGO)).isEqualTo("0 c");
    assertThat(brief("hall", said.get(0), said.get(1))).isEqualTo("1 c");
    assertThat(brief("hall", null, said.get(2))).isEqualTo("0 none");
  }

  @Test
  void countsSkipTheLeapAndTheLossOfARestore() {
    List<Position> kept = say("hall", "a", "b", "c");
    nodes.simulation.machines().forEach(Machine::backUpDisk);
    Position lost = say("hall", "lost", "lost too").getLast();
    nodes.simulation.machines().forEach(Machine::kill);
    nodes.simulation.machines().forEach(Machine::restoreOldDisk);
    nodes.restartAs("restored");
    assertThat(brief("hall", lost, null)).isEqualTo("0 c");
    nodes.cluster.await(rooms().get("hall").head());
    assertThat(brief("hall", kept.getFirst(), null)).isEqualTo("2 c");

    List<Position> later = say("hall", "d", "e");

    assertThat(later.getFirst().offset() - lost.offset()).isGreaterThan(1000);
    assertThat(brief("hall", LONG_AGO, LONG_AGO)).isEqualTo("5 e");
    assertThat(brief("hall", kept.getFirst(), null)).isEqualTo("4 e");
    assertThat(brief("hall", lost, null)).isEqualTo("2 e");
    assertThat(brief("hall", later.getFirst(), null)).isEqualTo("1 e");
  }

  @Test
  void whatHasExpiredIsNotUnreadButKeepsItsTime() {
    say("hall", "a", "b");
    long time = nodes.millis();
    nodes.simulation.runFor(KEPT.plusSeconds(15));
    assertThat(brief("hall", null, null)).isEqualTo("0 none");
    assertThat(nodes.cluster.await(rooms().latestTimes(List.of("hall"))).get("hall"))
        .isBetween(time - 500, time + 500);

    say("hall", "c");

    assertThat(brief("hall", null, null)).isEqualTo("1 c");
  }

  /** Two of the three seats that answer have the last commit, which does not prove it. */
  @Test
  void everyAcceptedMessageCountsWhileAHomeIsDead() {
    List<String> ids = IntStream.range(0, 10).mapToObj(it -> "room " + it).toList();
    ids.forEach(id -> say(id, "a", "b"));
    nodes.cluster.machine(3).kill();
    nodes.simulation.runFor(Duration.ofSeconds(8));

    assertThat(ids).map(id -> brief(id, null, null)).containsOnly("2 b");
  }

  @Test
  void aKindInMemoryHasNone() {
    assertThat(nodes.rooms(0, false).latestTimes(List.of("hall")).exceptionNow())
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("durableTopics");
  }

  private String brief(String id, @Nullable Position read, @Nullable Position joinedAt) {
    Summary<String> found = nodes.cluster.await(rooms().get(id).summary(read, joinedAt));
    return found.unread() + " " + (found.last() == null ? "none" : found.last().message());
  }

  private int owned() {
    return nodes.simulation.nodes().stream()
        .mapToInt(node -> TopicsNode.of(node).service.counts().owned())
        .sum();
  }

  private List<Position> say(String room, String... texts) {
    return nodes.say(rooms(), room, texts);
  }

  private EntityTopics<TimedCluster.Say, String> rooms() {
    return nodes.rooms(0, true);
  }
}
