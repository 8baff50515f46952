package dev.troupe.topics.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Network;
import dev.troupe.cluster.simulation.SimulatedProcesses;
import dev.troupe.names.Placement;
import dev.troupe.process.Pid;
import dev.troupe.process.Processes;
import dev.troupe.process.WorkClass;
import dev.troupe.topics.Event;
import dev.troupe.topics.From;
import dev.troupe.topics.Position;
import dev.troupe.topics.Reader;
import dev.troupe.topics.Receipt;
import dev.troupe.topics.Update;
import dev.troupe.topics.simulation.RevisedCluster.Clear;
import dev.troupe.topics.simulation.RevisedCluster.Say;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

/** T2462. Node 0 owns the topic, and a brief cut keeps an erasure from the relay on node 4. */
class ErasedBehindARelayTest {
  private final RevisedCluster nodes = new RevisedCluster(1, ofSeconds(150));
  private final Position start;

  ErasedBehindARelayTest() {
    nodes.cluster.await(nodes.kind(0).entities().get("hall").start(Placement.NEAR_CALLER));
    start = nodes.cluster.await(nodes.topic(0).head());
  }

  @Test
  void oneOfACrowdIsNotReplayedWhatItsRelayStillHas() {
    say("secret");
    List<String> first = readInACrowd();
    nodes.simulation.runFor(ofMillis(500));
    assertThat(first).containsExactly("secret", "Live");
    Network.Damage cut = cutOff();
    erase();

    assertThat(heardBy(readInACrowd(), cut)).containsExactly("Gap", "all gone", "Live");
  }

  @Test
  void norWhatIsStillOnItsWayThere() {
    var _ = readInACrowd();
    nodes.simulation.runFor(ofMillis(500));
    Network.Damage cut = cutOff();
    say("secret");
    erase();

    assertThat(heardBy(readInACrowd(), cut)).containsExactly("Gap", "all gone", "Live");
  }

  private Network.Damage cutOff() {
    return nodes.simulation.network().isolate(nodes.simulation.machines().get(4));
  }

  private List<String> heardBy(List<String> reader, Network.Damage cut) {
    nodes.simulation.runFor(ofMillis(200));
    cut.heal();
    nodes.simulation.runFor(ofSeconds(10));
    return reader;
  }

  private void say(String text) {
    assertThat(nodes.cluster.await(nodes.topic(0).submit(null, ticket -> new Say(text, ticket))))
        .isInstanceOf(Receipt.Accepted.class);
  }

  private void erase() {
    assertThat(nodes.cluster.await(nodes.topic(0).submit(null, Clear::new)))
        .isInstanceOf(Receipt.Accepted.class);
  }

  private List<String> readInACrowd() {
    var node = nodes.simulation.machines().get(4).node();
    Processes processes = node.part(SimulatedProcesses.class).engine();
    var told = new ArrayList<String>();
    var reader = new AtomicReference<Reader<String>>();
    Pid<Update<String>> process =
        processes.spawn(
            (_, update) ->
                Objects.requireNonNull(reader.get())
                    .onUpdate(update, event -> told.add(brief(event))));
    Reader<String> made = nodes.kind(4).reader(process, update -> update);
    reader.set(made);
    made.add("hall", From.after(start));
    node.execute(() -> WorkClass.RECOVERY.run(() -> nodes.topic(4).feed(process, it -> it)));
    return told;
  }

  private static String brief(Event<String> event) {
    return event instanceof Event.Published<String> message
        ? RevisedCluster.brief(message)
        : event.getClass().getSimpleName();
  }
}
