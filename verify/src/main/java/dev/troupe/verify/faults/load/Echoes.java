package dev.troupe.verify.faults.load;

import static dev.troupe.verify.faults.load.Pulse.draw;

import dev.troupe.names.KeepAlive;
import dev.troupe.node.Node;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.verify.faults.history.Recorder;
import dev.troupe.verify.faults.history.RunClock;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Two writers of one element on one node. A plain thread adds it, and then an entity adds it too,
 * which is its <i>echo</i>. Each successor of the entity removes the recent elements. That voids
 * the echoes, but must spare a plain add beyond a cut.
 */
final class Echoes {
  private record Tick() {}

  private static final int ENTITIES = 16;
  private static final long SLOT = RunClock.SECOND;

  /** They reach back to before the predecessor lost its name. */
  private static final int REMOVED_SLOTS = 10;

  private final Node node;
  private final Recorder recorder;
  private final Writes writes;

  Echoes(Node node, Recorder recorder) {
    this.node = node;
    this.recorder = recorder;
    writes = new Writes(node.state(), recorder);
  }

  void start(Pulse pulse) {
    KeepAlive<Tick> entities = node.keepAlive("echo", id -> new Entity(Integer.parseInt(id)));
    pulse.every(
        1_000,
        "echoes",
        () -> {
          var _ = entities.get(Integer.toString(draw(ENTITIES))).start();
        });
  }

  private final class Entity implements Behavior<Tick> {
    private final int id;

    Entity(int id) {
      this.id = id;
    }

    @Override
    public void onStart(Context<Tick> self) {
      long now = recorder.now() / SLOT;
      for (long slot = Math.max(0, now - REMOVED_SLOTS); slot < now; slot++) {
        write("remove", slot);
      }
      self.sendEvery(Duration.ofNanos(SLOT * 1_000), new Tick());
    }

    @Override
    public void onMessage(Context<Tick> self, Tick tick) {
      long slot = recorder.now() / SLOT;
      self.onComplete(
          CompletableFuture.runAsync(() -> write("add", slot)), _ -> write("echo", slot));
    }

    /** No other load has negative elements. */
    private void write(String action, long slot) {
      String key = Keys.set(Keys.periodAt(slot * SLOT));
      var _ = writes.change(key, action, -1 - (slot * ENTITIES + id));
    }
  }
}
