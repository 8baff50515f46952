package dev.troupe.verify.faults.load;

import static dev.troupe.verify.faults.load.Pulse.draw;

import dev.troupe.node.Node;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.state.Presence;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.Recorder;
import java.time.Duration;
import java.util.stream.Collectors;

/** Processes that are present for a while, or for as long as their node, and reads of who is. */
final class Visits {
  private record Leave() {}

  private static final int PLACES = 8;
  private static final int ONE_STAYS_IN = 8;

  private final Node node;
  private final Recorder recorder;

  Visits(Node node, Recorder recorder) {
    this.node = node;
    this.recorder = recorder;
  }

  void start(Pulse pulse) {
    pulse.every(200, "visits", () -> node.spawn(new Visitor(draw(PLACES), recorder.newId())));
    pulse.every(250, "roll calls", () -> callTheRoll(draw(PLACES)));
  }

  private Presence<Long> presence(int place) {
    return node.state().presence("place/" + place, Long.class);
  }

  private void callTheRoll(int place) {
    long began = recorder.now();
    presence(place)
        .read()
        .thenApply(all -> all.values().stream().map(String::valueOf))
        .thenApply(ids -> ids.collect(Collectors.joining(",")))
        .thenAccept(ids -> recorder.record(new Fact.RollCall(place, began, ids)));
  }

  private final class Visitor implements Behavior<Leave> {
    private final int place;
    private final long id;

    Visitor(int place, long id) {
      this.place = place;
      this.id = id;
    }

    @Override
    public void onStart(Context<Leave> self) {
      record("coming");
      presence(place).track(self.pid(), id).thenRun(() -> record("present"));
      if (draw(ONE_STAYS_IN) > 0) {
        self.sendAfter(Duration.ofMillis(draw(draw(2) == 0 ? 20 : 15_000)), new Leave());
      }
    }

    @Override
    public void onMessage(Context<Leave> self, Leave leave) {
      record("leaving");
      self.stop();
    }

    private void record(String step) {
      recorder.record(new Fact.Visiting(place, id, step));
    }
  }
}
