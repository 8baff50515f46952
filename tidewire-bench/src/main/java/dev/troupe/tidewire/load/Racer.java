package dev.troupe.tidewire.load;

import dev.troupe.names.Registration;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.tidewire.ledger.Entry;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/**
 * One attempt at a name. A winner notes the time again and again until it exits. It may be paused
 * between the runtime's check and a reading of the clock, so a reading counts as held only once the
 * runtime has granted it another turn.
 */
final class Racer implements Behavior<Racer.Step> {
  private static final Duration TICK = Duration.ofMillis(50);
  private static final int LONGEST_HOLD_MILLIS = 2000;
  private static final long NEVER = Long.MIN_VALUE;

  enum Step {
    TICK,
    EXIT
  }

  private final Stage stage;
  private final int name;
  private volatile long won;
  private long lastReading;
  private volatile long heldAt = NEVER;

  private Racer(Stage stage, int name) {
    this.stage = stage;
    this.name = name;
  }

  /** Tries each of the names once a second, from {@code from} to {@code until}. */
  static void race(Stage stage, int names, double from, double until) throws InterruptedException {
    int first = ThreadLocalRandom.current().nextInt(names);
    for (long attempt = 0; from + (double) attempt / names < until; attempt++) {
      stage.clock().sleepUntil(from + (double) attempt / names);
      Racer racer = new Racer(stage, (int) ((first + attempt) % names));
      stage.node().whenDown(stage.node().spawn(racer)).thenRun(racer::enter);
    }
  }

  @Override
  public void onStart(Context<Step> self) {
    self.onComplete(
        stage.node().name("race/" + name, Step.class).register(self.pid()),
        registration -> {
          if (registration instanceof Registration.Held<Step>) {
            won = stage.clock().micros();
            lastReading = won;
            self.sendEvery(TICK, Step.TICK);
            int millis = ThreadLocalRandom.current().nextInt(LONGEST_HOLD_MILLIS);
            self.sendAfter(Duration.ofMillis(millis), Step.EXIT);
          } else {
            self.stop();
          }
        });
  }

  @Override
  public void onMessage(Context<Step> self, Step step) {
    heldAt = lastReading;
    lastReading = stage.clock().micros();
    if (step == Step.EXIT) {
      self.stop();
    }
  }

  private void enter() {
    if (heldAt != NEVER) {
      stage.ledger().accept(new Entry.Hold(name, stage.index(), won, heldAt));
    }
  }
}
