package dev.troupe.state.write;

import dev.troupe.state.WriteOutcome;
import dev.troupe.state.crdt.Delta;
import dev.troupe.state.crdt.Dots;
import dev.troupe.state.crdt.Row;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Makes one delta of the presence entries of a shard that start together.
 *
 * <p>Invariant: each ends as it would have alone. If the bundle is refused it is on no disk, and
 * its parts are written one by one, since only some of their keys may have the wrong type.
 */
final class Bundler {
  private record Part(Delta delta, boolean checked, BiConsumer<WriteOutcome, Dots> done) {}

  private final WriteCoordinator writer;
  private final List<Part> parts = new ArrayList<>();

  Bundler(WriteCoordinator writer) {
    this.writer = writer;
  }

  /** As {@link WriteCoordinator#writeUnhurried}, but it may wait for the next {@link #flush}. */
  void add(Delta delta, boolean checked, BiConsumer<WriteOutcome, Dots> done) {
    if (!parts.isEmpty()
        && (parts.getLast().delta.shard() != delta.shard() || parts.getLast().checked != checked)) {
      flush();
    }
    parts.add(new Part(delta, checked, done));
  }

  void flush() {
    List<Part> all = List.copyOf(parts);
    parts.clear();
    if (all.size() <= 1) {
      all.forEach(this::writeAlone);
      return;
    }
    var rows = new ArrayList<Row>(all.size());
    var removed = new Dots();
    for (Part part : all) {
      rows.addAll(part.delta.rows());
      removed.addAll(Dots.decode(part.delta.removed()));
    }
    var bundle = new Delta(all.getFirst().delta.shard(), rows, removed.encode());
    writer.writeUnhurried(bundle, all.getFirst().checked, (outcome, _) -> end(all, outcome));
  }

  /** What an entry has displaced needs no removal here: {@link LocalPresence} sees to that. */
  private void end(List<Part> all, WriteOutcome outcome) {
    var none = new Dots();
    for (Part part : all) {
      if (outcome instanceof WriteOutcome.Refused) {
        writeAlone(part);
      } else {
        part.done.accept(outcome, none);
      }
    }
  }

  private void writeAlone(Part part) {
    writer.writeUnhurried(part.delta, part.checked, part.done);
  }
}
