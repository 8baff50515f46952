package dev.troupe.verify.faults.load;

import dev.troupe.cluster.Factory;
import dev.troupe.node.Node;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Down;
import dev.troupe.process.Monitor;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.SpawnOptions;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.Recorder;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The load for F1 and F2, which is made on request: a crowd to lose, and a flood. */
final class Masses {
  private static final int CROWD = 250_000;
  private static final int FLOOD = 2_000_000;
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  record Gather(Pid<Crowd> replyTo) {}

  record Crowd(List<Pid<String>> members) {}

  private static final Factory<String, Gather> GATHERER =
      new Factory<>("gatherer", String.class, Gather.class);
  private static final Factory<String, Integer> SLOW =
      new Factory<>("slow", String.class, Integer.class);

  private final Node node;
  private final Recorder recorder;

  Masses(Node node, Recorder recorder) {
    this.node = node;
    this.recorder = recorder;
    node.cluster().register(Crowd.class);
    node.cluster().define(GATHERER, _ -> Masses::gather);
    node.cluster().define(SLOW, _ -> (_, _) -> Thread.sleep(10));
  }

  /**
   * Returns once a process here monitors each of a crowd on the other node, and supervised
   * processes here are linked to some.
   */
  void watchCrowd(String other) {
    Crowd crowd = node.cluster().start(other, GATHERER, "", PATIENCE).call(Gather::new, PATIENCE);
    node.start(
        new LinkedCrowd(recorder, crowd.members()), SpawnOptions.DEFAULT, Duration.ofHours(1));
    node.start(new Mourner(crowd.members()), SpawnOptions.DEFAULT, Duration.ofHours(1));
  }

  /** Returns once the flood is sent and its receiver is gone. */
  void flood(String other) {
    Pid<Integer> slow = node.cluster().start(other, SLOW, "", PATIENCE);
    long id = recorder.newId();
    recorder.record(new Fact.Flooding(id, slow.node().toString()));
    CompletableFuture<Reason> down = node.whenDown(slow);
    for (int number = 0; number < FLOOD; number++) {
      slow.send(number);
    }
    recorder.record(new Fact.Flooded(id, FLOOD, down.join().toString()));
  }

  private static void gather(Context<Gather> self, Gather request) {
    Behavior<String> idle = (_, _) -> {};
    request
        .replyTo()
        .send(new Crowd(Stream.generate(() -> self.spawn(idle)).limit(CROWD).toList()));
    self.stop();
  }

  private final class Mourner implements Behavior<String> {
    private final long id = recorder.newId();
    private final Set<Monitor> waiting = new HashSet<>();
    private final List<Pid<String>> crowd;
    private int repeats;

    Mourner(List<Pid<String>> crowd) {
      this.crowd = crowd;
    }

    @Override
    public void onStart(Context<String> self) {
      crowd.forEach(member -> waiting.add(self.monitor(member)));
      recorder.record(new Fact.WatchingCrowd(id, crowd.size(), crowd.getFirst().node().toString()));
    }

    @Override
    public void onDown(Context<String> self, Down down) {
      boolean first = waiting.remove(down.monitor());
      repeats += first ? 0 : 1;
      if (first ? waiting.isEmpty() : repeats == 1) {
        recorder.record(new Fact.CrowdDown(id, crowd.size() - waiting.size(), repeats));
        self.sendAfter(Duration.ofSeconds(2), "stop");
      }
    }

    @Override
    public void onMessage(Context<String> self, String stop) {
      self.stop();
    }
  }
}
