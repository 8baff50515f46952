package dev.troupe.state.write;

import dev.troupe.process.Bytes;
import dev.troupe.state.crdt.DotAllocator;
import dev.troupe.state.crdt.Dots;
import dev.troupe.state.crdt.Fence.Point;
import dev.troupe.state.crdt.Places;
import dev.troupe.state.crdt.Row;
import dev.troupe.state.crdt.Stamp;
import java.util.ArrayList;
import java.util.List;

/**
 * An entity's notes of one key, as they were before a write began to observe. Each of its earlier
 * writes is among them, or was on every home by then, or will never be anywhere.
 */
record Noted(long entity, List<Note> notes) {
  static final Noted NONE = new Noted(0, List.of());

  /** The rows within a scope, which the write takes as observed. */
  List<Row> within(Bytes scope) {
    var rows = new ArrayList<Row>(0);
    for (Note note : notes) {
      for (Row row : note.rows()) {
        if (Places.isWithin(row.place(), scope)) {
          rows.add(row);
        }
      }
    }
    return rows;
  }

  /** The values at a leaf and those that they replaced: another writer may have removed them. */
  Dots toProbeAt(Bytes leaf) {
    var dots = new Dots();
    for (Note note : notes) {
      if (!note.rows().isEmpty() && Places.isWithin(note.rows().getFirst().place(), leaf)) {
        dots.addAll(Dots.of(note.rows()));
        dots.addAll(note.replaced());
      }
    }
    return dots;
  }

  /** The notes whose places this version may spell in another way. */
  List<Note> toRespell(DotAllocator dotAllocator) {
    return notes.stream()
        .filter(
            note ->
                !dotAllocator.isOwn(note.point().writer())
                    || note.fenced().size() > 1
                    || note.setsWithoutAFence())
        .toList();
  }

  /** Whether the entity wrote a row. */
  boolean isOwn(Row row) {
    return row.isStamped() && Stamp.of(row).entity() == entity;
  }

  /** Whether one of the writes removes a row, wherever the two meet. */
  boolean removes(Row row) {
    for (Note note : notes) {
      if (note.replaced().contains(row.writer(), row.counter())
          || (note.fences(row.place())
              && isOwn(row)
              && Point.of(row).compareTo(note.point()) < 0)) {
        return true;
      }
    }
    return false;
  }
}
