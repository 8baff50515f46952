package dev.troupe.verify.faults.nemesis;

import dev.troupe.verify.faults.history.Recorder;
import dev.troupe.verify.faults.history.RunClock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/**
 * A storm is a few faults that overlap, dealt from a shuffled deck so that all come up. After each
 * the cluster must recover, and is left alone for long enough that its replicas must agree.
 */
public final class Storms {
  private static final int MOST_FAULTS = 5;
  private static final int MOST_DISKS_LOST = 2;
  private static final int SPREAD_MILLIS = 8_000;
  private static final Duration CALM = Duration.ofSeconds(5);
  private static final Duration FINALE = Duration.ofSeconds(20);

  private final Fleet fleet;
  private final Recorder recorder;
  private final Random random;
  private final List<Fault> faults;
  private final List<Fault> deck = new ArrayList<>();

  /** Storms of these faults. The seed fixes what is drawn, though not how the nodes race. */
  public Storms(Fleet fleet, Recorder recorder, long seed, List<Fault> faults) {
    this.fleet = fleet;
    this.recorder = recorder;
    this.faults = faults;
    random = new Random(new SplittableRandom(seed).nextLong());
  }

  /** Begins storms for so long, then leaves time for every key to be read once more. */
  public void rage(Duration duration) {
    if (!fleet.awaitRecovery()) {
      return;
    }
    long end = recorder.now() + duration.toSeconds() * RunClock.SECOND;
    boolean first = true;
    while (recorder.now() < end) {
      Waiting.sleep(CALM);
      List<Fault> storm = deal();
      for (Machine machine : fleet.members()) {
        if (first || random.nextInt(4) == 0) {
          machine.backUp();
        }
      }
      first = false;
      strike(storm);
      if (!fleet.awaitRecovery()) {
        return;
      }
    }
    Waiting.sleep(FINALE.plusSeconds(recorder.now() / RunClock.SECOND / 30));
  }

  private List<Fault> deal() {
    var storm = new ArrayList<Fault>();
    int size = Math.min(faults.size(), 1 + random.nextInt(MOST_FAULTS));
    int disksLost = 0;
    while (storm.size() < size) {
      if (deck.isEmpty()) {
        deck.addAll(faults);
        Collections.shuffle(deck, random);
      }
      if (deck.getLast().comesAlone()) {
        return storm.isEmpty() ? List.of(deck.removeLast()) : storm;
      }
      disksLost += deck.getLast().disksLost();
      if (disksLost > MOST_DISKS_LOST || storm.contains(deck.getLast())) {
        break;
      }
      storm.add(deck.removeLast());
    }
    return storm;
  }

  private void strike(List<Fault> storm) {
    var strikes = new ArrayList<CompletableFuture<?>>();
    for (Fault fault : storm) {
      var strike = new Strike(fault, random.nextLong(), fleet, recorder);
      Duration delay = Duration.ofMillis(strikes.isEmpty() ? 0 : random.nextInt(SPREAD_MILLIS));
      Runnable later =
          () -> {
            Waiting.sleep(delay);
            strike.run();
          };
      strikes.add(CompletableFuture.runAsync(later, Thread.ofPlatform().name("" + fault)::start));
    }
    CompletableFuture.allOf(strikes.toArray(CompletableFuture[]::new)).join();
  }
}
