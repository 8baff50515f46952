package dev.troupe.verify.faults.load;

import static dev.troupe.verify.faults.load.Pulse.draw;

import dev.troupe.log.Saved;
import dev.troupe.names.KeepAlive;
import dev.troupe.names.Kept;
import dev.troupe.node.Node;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Outcome;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.Script;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.Recorder;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Entities that save a new value for each order, while they are moved and stopped. Some are busy.
 * Others lie still for many seconds, so that a save that is lost is not written over.
 */
final class Saves {
  private static final int ENTITIES = 64;
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  record Order(boolean saves, Pid<Long> reply) {}

  private final Node node;
  private final Recorder recorder;

  Saves(Node node, Recorder recorder) {
    this.node = node;
    this.recorder = recorder;
  }

  void start(Pulse working) {
    KeepAlive<Order> savers = node.keepSaved("saver", Long.class, 0L, Saver::new);
    working.every(50, "saves", () -> node.spawn(caller(savers.get(drawId()))));
    working.every(
        500,
        "savers",
        () -> {
          Kept<Order> saver = savers.get(drawId());
          var _ = draw(2) == 0 ? saver.moveTo(node.id().name()) : saver.stop();
        });
  }

  private static String drawId() {
    return Integer.toString(draw(1 + draw(1 + draw(ENTITIES))));
  }

  private Behavior<String> caller(Kept<Order> saver) {
    return new Behavior<>() {
      @Override
      public void onStart(Context<String> self) {
        long began = recorder.now();
        self.<Order, Long>ask(
            saver,
            reply -> new Order(draw(2) == 0, reply),
            TIMEOUT,
            outcome -> {
              if (outcome instanceof Outcome.Replied<Long>(Long value)) {
                recorder.record(new Fact.SawSaved(saver.id(), "replies", began, value));
              }
              self.stop();
            });
      }

      @Override
      public void onMessage(Context<String> self, String message) {}
    };
  }

  private final class Saver implements Behavior<Order> {
    private final Saved<Long> saved;

    Saver(Saved<Long> saved) {
      this.saved = saved;
    }

    @Override
    public void onStart(Context<Order> self) {
      long began = recorder.now();
      self.processes()
          .spawn((Script<String>) _ -> {}); // Throws if the name was lost, as in a pause.
      recorder.record(new Fact.SawSaved(saved.id(), "loads", began, saved.get()));
    }

    @Override
    public void onMessage(Context<Order> self, Order order) {
      if (order.saves()) {
        self.onComplete(save(), order.reply()::send);
      } else {
        order.reply().send(saved.get());
      }
    }

    @Override
    public void onStop(Context<Order> self, Reason reason) {
      var _ = save();
    }

    private CompletableFuture<Long> save() {
      long value = recorder.newId();
      long began = recorder.now();
      recorder.record(new Fact.Saving(saved.id(), saved.get(), value));
      CompletableFuture<Long> done = saved.save(value);
      var _ =
          done.thenRun(() -> recorder.record(new Fact.SawSaved(saved.id(), "saves", began, value)));
      return done;
    }
  }
}
