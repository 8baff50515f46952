package dev.troupe.names.lock;

import java.util.function.Consumer;

/** Counts votes, and reports once: as soon as there are enough, or cannot be. */
final class VoteCounter {
  private final Consumer<Boolean> then;
  private int outstanding;
  private int needed;
  private boolean decided;

  VoteCounter(int voters, int needed, Consumer<Boolean> then) {
    this.outstanding = voters;
    this.needed = needed;
    this.then = then;
    decide();
  }

  void count(boolean inFavour) {
    outstanding--;
    needed -= inFavour ? 1 : 0;
    decide();
  }

  private void decide() {
    if (!decided && (needed == 0 || outstanding < needed)) {
      decided = true;
      then.accept(needed == 0);
    }
  }
}
