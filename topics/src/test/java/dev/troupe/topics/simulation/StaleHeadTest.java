package dev.troupe.topics.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.topics.Event;
import dev.troupe.topics.From;
import dev.troupe.topics.Position;
import dev.troupe.topics.Reader;
import dev.troupe.topics.Retention;
import dev.troupe.topics.Update;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** T29. Node 0 owns the topic, a slow reader is on node 1, and its forwarder on node 2. */
class StaleHeadTest {
  private final BareTopics cluster = new BareTopics(5, new Retention(128 << 20, ofMinutes(1)));
  private final List<String> heard = new ArrayList<>();

  @Test
  void aReaderThatMissedAMessageDuringItsPageIsNotLeftLiveWithoutIt() {
    cluster.place("hall", 0);
    Position start = cluster.nodes.await(cluster.topic(0, "hall").head());
    for (int number = 0; number < 20; number++) {
      cluster.post(0, "hall", "old");
    }
    Pid<Update<String>> session = cluster.processes(1).spawn(new Session(start));
    Pid<Update<String>> forwarder = cluster.processes(2).spawn((_, update) -> session.send(update));
    cluster.topic(2, "hall").feed(forwarder, update -> update);
    cluster.runFor(ofSeconds(1));

    var machines = cluster.nodes;
    cluster
        .simulation()
        .network()
        .cut(List.of(List.of(machines.machine(0)), List.of(machines.machine(1))));
    cluster.post(0, "hall", "new");
    cluster.runFor(ofSeconds(20));

    assertThat(heard).matches(it -> it.contains("new") || it.getLast().equals("Suspended"));
  }

  private final class Session implements Behavior<Update<String>> {
    private final Position start;
    private @Nullable Reader<String> reader;

    Session(Position start) {
      this.start = start;
    }

    @Override
    public void onStart(Context<Update<String>> self) {
      reader = cluster.kind(1).reader(self.pid(), update -> update);
      reader.add("hall", From.after(start));
    }

    @Override
    public void onMessage(Context<Update<String>> self, Update<String> update) throws Exception {
      requireNonNull(reader).onUpdate(update, event -> pass(self, event));
    }

    private void pass(Context<Update<String>> self, Event<String> event) {
      heard.add(BareTopics.brief(event));
      if (event instanceof Event.Published) {
        var _ = self.receive(_ -> false, ofMillis(250));
      }
    }
  }
}
