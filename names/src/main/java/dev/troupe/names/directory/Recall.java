package dev.troupe.names.directory;

import java.util.ArrayList;
import java.util.List;

/**
 * The answers that a resident awaits from nodes that it has told to stop sending. A recall that
 * begins before an earlier one has ended joins it, since it must wait for the same messages.
 */
final class Recall {
  private final List<Runnable> waiting = new ArrayList<>(1);
  private int outstanding;

  void add(int questions, Runnable then) {
    outstanding += questions;
    waiting.add(then);
  }

  /** Returns whether that was the last. */
  boolean onAnswer() {
    return --outstanding == 0;
  }

  void finish() {
    waiting.forEach(Runnable::run);
  }
}
