package dev.troupe.topics.simulation;

import static dev.troupe.topics.simulation.RevisedCluster.TO_SETTLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Network;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.topics.Event;
import dev.troupe.topics.Key;
import dev.troupe.topics.Receipt;
import dev.troupe.topics.ScanPage;
import dev.troupe.topics.TopicLimits;
import dev.troupe.topics.simulation.RevisedCluster.Clear;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random revisions while nodes crash, lose their disks, hang or are cut off, also in the middle of
 * a request. After each, the disks must show what a map does. The property {@code seeds} asks for
 * more.
 */
class RevisionsInFaultsTest {
  private static final int STEPS = 120;

  private final Map<Long, String> standing = new TreeMap<>();
  private final List<String> erased = new ArrayList<>();
  private boolean isFaulty;

  static LongStream seeds() {
    return LongStream.rangeClosed(4, 3 + Long.getLong("seeds", 3));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noReadAndNoDiskBringsAnErasedTextBack(long seed) {
    var nodes = new RevisedCluster(seed, Duration.ofHours(1));
    for (int step = 0; step < STEPS; step++) {
      if (!isFaulty && nodes.simulation.random().nextInt(6) == 0) {
        strikeSoon(nodes);
      }
      act(nodes, "<text " + step + ">");
      assertThat(read(nodes)).as("step %d", step).isEqualTo(standing);
      assertThat(nodes.retried(it -> nodes.topic(it).summary(null, null)).unread())
          .isEqualTo(standing.size());
      nodes.simulation.runFor(Duration.ofMillis(nodes.simulation.random().nextInt(1500)));
    }

    nodes.simulation.runFor(TO_SETTLE.plusMinutes(1));

    String disks = nodes.onDisks();
    assertThat(erased).isNotEmpty().filteredOn(disks::contains).isEmpty();
    assertThat(standing.values()).allMatch(disks::contains);
    assertThat(read(nodes)).isEqualTo(standing);
  }

  /** D2438. It never keeps half of its size, and appends that several times over. */
  @ParameterizedTest
  @MethodSource("seeds")
  void noHomeDeletesWhatIsWithinTheSize(long seed) {
    var nodes = new RevisedCluster(seed, Duration.ofHours(1));
    nodes.ask(null, it -> new RevisedCluster.Keep(new TopicLimits(null, 200_000L), it));
    long first = nodes.say("<first>");
    for (int step = 0; step < STEPS / 3; step++) {
      if (!isFaulty && nodes.simulation.random().nextInt(3) == 0) {
        strikeSoon(nodes);
      }
      String text = step + " ".repeat(5000);
      long said =
          RevisedCluster.offsetIn(nodes.ask(keyOf(text), it -> new RevisedCluster.Say(text, it)));
      nodes.ask(keyOf("edit " + text), it -> new RevisedCluster.Replace(said, text, it));
      nodes.withdraw(said);
      nodes.simulation.runFor(Duration.ofMillis(nodes.simulation.random().nextInt(8000)));
    }

    nodes.simulation.runFor(TO_SETTLE.plusMinutes(1));

    assertThat(read(nodes)).isEqualTo(Map.of(first, "<first>"));
    assertThat(nodes.seats().subList(0, 3))
        .map(RevisedCluster::onDisk)
        .allMatch(it -> it.contains("<first>"));
  }

  private void act(RevisedCluster nodes, String text) {
    int dice = standing.isEmpty() ? 0 : nodes.simulation.random().nextInt(100);
    if (dice < 45) {
      standing.put(
          RevisedCluster.offsetIn(nodes.ask(keyOf(text), it -> new RevisedCluster.Say(text, it))),
          text);
      return;
    }
    long offset = nodes.simulation.pick(List.copyOf(standing.keySet()));
    if (dice < 80) {
      assertThat(nodes.ask(keyOf(text), it -> new RevisedCluster.Replace(offset, text, it)))
          .isInstanceOf(Receipt.Accepted.class);
      erased.add(standing.put(offset, text));
    } else if (dice < 99) {
      nodes.withdraw(offset);
      erased.add(standing.remove(offset));
    } else {
      nodes.ask(keyOf(text), Clear::new);
      erased.addAll(standing.values());
      standing.clear();
    }
  }

  /** A replaced message keeps its key, so that must not have the text. */
  private static Key keyOf(String text) {
    return new Key("ada", Integer.toString(text.hashCode()));
  }

  private static Map<Long, String> read(RevisedCluster nodes) {
    var found = new TreeMap<Long, String>();
    for (long after = 0; ; ) {
      long from = after;
      ScanPage<String> page = nodes.retried(it -> nodes.topic(it).scan(from, 2000));
      for (Event.Published<String> event : page.messages()) {
        after = event.position().offset();
        if (!event.isNotice()) {
          found.put(after, event.message());
        }
      }
      if (!page.more()) {
        return found;
      }
    }
  }

  /** It mostly comes while the next request is on its way. */
  private void strikeSoon(RevisedCluster nodes) {
    Simulation simulation = nodes.simulation;
    Machine machine = simulation.pick(simulation.machines());
    var lasts = Duration.ofMillis(simulation.random().nextInt(200, 20_000));
    int kind = simulation.random().nextInt(5);
    isFaulty = true;
    simulation.after(
        Duration.ofNanos(simulation.random().nextLong(30_000_000)),
        () -> {
          if (kind == 0) {
            machine.hangDisk(lasts);
          } else if (kind == 1) {
            Network.Damage cut = simulation.network().isolate(machine);
            simulation.after(lasts, cut::heal);
          } else {
            machine.crash();
            if (kind == 2) {
              machine.emptyDisk();
            }
            simulation.after(lasts, () -> nodes.start(machine));
          }
          simulation.after(lasts.plusSeconds(kind == 2 ? 30 : 1), () -> isFaulty = false);
        });
  }
}
