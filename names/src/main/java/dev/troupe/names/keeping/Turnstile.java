package dev.troupe.names.keeping;

import dev.troupe.names.site.Site;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Lets only so many look-ups run at once. A lost node sets off one for each of its names, and if
 * all were asked together, the claims that they are waiting for would time out behind them.
 */
final class Turnstile {
  private static final int AT_ONCE = 2048;

  /** One that takes longer is probably waiting for a silent node, and must not hold up the rest. */
  private static final long LONGEST_TURN = Duration.ofMillis(250).toNanos();

  private final class Turn implements Runnable {
    final long began = site.now();
    boolean over;

    @Override
    public void run() {
      if (!over) {
        over = true;
        running--;
        admit();
      }
    }
  }

  private final Site site;

  /** Holds one entry for each quest at most, and callers bound those. */
  private final ArrayDeque<Consumer<Runnable>> waiting = new ArrayDeque<>();

  private final ArrayDeque<Turn> recent = new ArrayDeque<>();
  private int running;
  private boolean admitting;

  Turnstile(Site site) {
    this.site = site;
  }

  /** Runs {@code work} in its turn, which it ends by running what it is given. */
  void pass(Consumer<Runnable> work) {
    waiting.add(work);
    admit();
  }

  void tick() {
    long now = site.now();
    while (!recent.isEmpty()
        && (recent.getFirst().over || now - recent.getFirst().began > LONGEST_TURN)) {
      recent.remove().run();
    }
  }

  /** Work may end its turn at once, so this must not recurse. */
  private void admit() {
    if (admitting) {
      return;
    }
    admitting = true;
    while (running < AT_ONCE && !waiting.isEmpty()) {
      running++;
      recent.add(new Turn());
      waiting.remove().accept(recent.getLast());
    }
    admitting = false;
  }
}
