package dev.troupe.state.handle;

import dev.troupe.process.Bytes;
import dev.troupe.state.crdt.Row;
import dev.troupe.state.read.Transition;
import java.util.List;

/**
 * The rows within one place, before and after a change. Unlike a {@link Transition}, it stays true
 * when the mirror moves on, so another thread can decode it later.
 */
record Difference(Bytes place, List<Row> before, List<Row> after) {
  static Difference at(Bytes place, Transition transition) {
    return new Difference(place, transition.before(place), transition.after(place));
  }
}
