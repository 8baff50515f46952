package dev.troupe.topics.simulation;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.topics.Event;
import dev.troupe.topics.Exporter;
import dev.troupe.topics.Originals;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** W2495. An exporter that keeps its events, and asks with each batch what has become of them. */
class ExportsOriginalsTest {
  private final RevisedCluster nodes = new RevisedCluster(1, ofHours(1));
  private final List<Event<String>> kept = new ArrayList<>();
  private List<Event<String>> current = List.of();

  @Test
  void itLearnsOfEachReplacementWithdrawalAndClearing() {
    nodes.simulation.machines().forEach(this::export);
    long first = nodes.say("first");
    long second = nodes.say("second");
    nodes.say("third");

    nodes.replace(first, "mended");
    nodes.withdraw(second);
    nodes.simulation.runFor(ofSeconds(3));
    assertThat(texts()).containsExactly("mended", "third");

    nodes.ask(null, RevisedCluster.Clear::new);
    nodes.simulation.runFor(ofSeconds(3));
    assertThat(texts()).isEmpty();
    assertThat(current).filteredOn(it -> it instanceof Event.Gap).hasSize(1);
  }

  private List<String> texts() {
    return current.stream()
        .<String>mapMulti(
            (event, texts) -> {
              if (event instanceof Event.Published<String> it && !it.isNotice()) {
                texts.accept(it.message());
              }
            })
        .toList();
  }

  private void export(Machine machine) {
    nodes
        .kind(machine.index())
        .export(
            new Exporter<>() {
              @Override
              public void export(List<Event<String>> events) {
                kept.addAll(events);
              }

              @Override
              public void export(List<Event<String>> events, Originals<String> originals) {
                export(events);
                current = originals.ofEarlierBatches().current(kept);
              }
            });
  }
}
