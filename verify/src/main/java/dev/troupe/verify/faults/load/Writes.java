package dev.troupe.verify.faults.load;

import static dev.troupe.verify.faults.load.Pulse.draw;

import dev.troupe.state.SharedSet;
import dev.troupe.state.State;
import dev.troupe.state.Write;
import dev.troupe.state.WriteOutcome;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.Recorder;
import dev.troupe.verify.faults.history.RunClock;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The writes for P4. */
final class Writes {
  private static final int SLOT_MILLIS = 250;
  private static final long SLOT = SLOT_MILLIS * RunClock.SECOND / 1_000;
  private static final int SLOTS_UNTIL_CONTEST = 20;
  private static final int MOST_RETRIES = 8;

  private final State state;
  private final Recorder recorder;

  Writes(State state, Recorder recorder) {
    this.state = state;
    this.recorder = recorder;
  }

  void start(Pulse pulse) {
    pulse.every(40, "adds", this::addAndPerhapsRemove);
    pulse.every(SLOT_MILLIS, "contested elements", this::contest);
    pulse.every(50, "increments", this::increment);
  }

  private void addAndPerhapsRemove() {
    String key = Keys.set(Keys.periodAt(recorder.now()));
    long element = recorder.newId();
    CompletableFuture<WriteOutcome> added = change(key, "add", element);
    if (draw(3) == 0) {
      var later = CompletableFuture.delayedExecutor(draw(5_000), TimeUnit.MILLISECONDS);
      added.thenRunAsync(() -> change(key, "remove", element), later);
    }
  }

  /** Each slot of time has an element, which some nodes add again just as others remove it. */
  private void contest() {
    long slot = recorder.now() / SLOT;
    if (draw(2) == 0) {
      changeSlot(slot, "add");
    }
    if (slot >= SLOTS_UNTIL_CONTEST && draw(2) == 0) {
      changeSlot(slot - SLOTS_UNTIL_CONTEST, draw(3) == 0 ? "add" : "remove");
    }
  }

  private void changeSlot(long slot, String action) {
    change(Keys.set(Keys.periodAt(slot * SLOT)), action, slot);
  }

  CompletableFuture<WriteOutcome> change(String key, String action, long element) {
    SharedSet<Long> set = state.set(key, Long.class);
    long id = recorder.newId();
    recorder.record(new Fact.Writing(id, key, action, element));
    Write write = action.equals("remove") ? set.remove(element) : set.add(element);
    return write.outcome().whenComplete((outcome, _) -> written(id, outcome, 0));
  }

  private void increment() {
    String key = Keys.counter(Keys.periodAt(recorder.now()));
    long id = recorder.newId();
    recorder.record(new Fact.Writing(id, key, "increment", 1));
    Write write = state.counter(key).increment();
    // Retrying one that needs no retry must do no harm either.
    settle(id, draw(10) == 0 ? write.retry() : write, 0);
  }

  private void settle(long id, Write write, int retries) {
    write
        .outcome()
        .thenAccept(
            outcome -> {
              if (outcome instanceof WriteOutcome.Unknown && retries < MOST_RETRIES) {
                CompletableFuture.delayedExecutor(2, TimeUnit.SECONDS)
                    .execute(() -> settle(id, write.retry(), retries + 1));
              } else {
                written(id, outcome, retries);
              }
            });
  }

  private void written(long id, WriteOutcome outcome, int retries) {
    recorder.record(new Fact.Written(id, outcome.getClass().getSimpleName(), retries));
  }
}
