package dev.troupe.topics.simulation;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.topics.Event;
import dev.troupe.topics.Exporter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** An exporter that returns before all is safe. */
class UnsafeExportTest {
  private final RevisedCluster nodes = new RevisedCluster(1, ofHours(1));
  private final List<String> exported = new ArrayList<>();
  private CompletableFuture<Boolean> safe = CompletableFuture.completedFuture(true);

  @Test
  void laterMessagesDoNotWaitAndTheNextOwnerRepeatsWhatWasNotSafe() {
    nodes.simulation.machines().forEach(this::export);
    say("safe");
    safe = new CompletableFuture<>();
    say("unsafe");
    say("later");
    assertThat(exported).containsExactly("safe", "unsafe", "later");

    restartAll();
    assertThat(exported).containsExactly("unsafe", "later");

    safe.complete(true);
    nodes.simulation.runFor(ofSeconds(3));
    restartAll();
    assertThat(exported).isEmpty();
  }

  private void say(String text) {
    nodes.say(text);
    nodes.simulation.runFor(ofSeconds(3));
  }

  private void restartAll() {
    nodes.simulation.machines().forEach(Machine::crash);
    exported.clear();
    nodes.simulation.machines().forEach(nodes::start);
    nodes.simulation.machines().forEach(this::export);
    nodes.cluster.nodes.awaitReady();
    nodes.history();
    nodes.simulation.runFor(ofSeconds(3));
  }

  private void export(Machine machine) {
    nodes
        .kind(machine.index())
        .export(
            new Exporter<>() {
              @Override
              public void export(List<Event<String>> events) {
                events.forEach(it -> exported.add(((Event.Published<String>) it).message()));
              }

              @Override
              public CompletableFuture<?> whenSafe(String topic) {
                return safe;
              }
            });
  }
}
