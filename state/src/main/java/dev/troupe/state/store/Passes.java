package dev.troupe.state.store;

import dev.troupe.cluster.codec.Vocabulary;
import dev.troupe.process.Bytes;
import dev.troupe.state.crdt.Dots;
import dev.troupe.state.crdt.Fence;
import dev.troupe.state.crdt.Lens;
import dev.troupe.state.crdt.Omissions;
import dev.troupe.state.crdt.Places;
import dev.troupe.state.crdt.Row;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Finds the rows that were in the store before a fence, and that it covers only through its {@link
 * Lens}. They may be anywhere in its collection, so that is read through, a few rows at a commit.
 * Fences that come during one pass share the next.
 *
 * <p>Invariant: a fence goes without a pass only if no entity's row in its collection has a field
 * that its lens lacks. So with one version of the application, a collection is read through once.
 */
final class Passes {
  private static final int ROWS_PER_STEP = 1024;
  private static final int ROWS_PER_COMMIT = 8192;

  /** So many rows take about as long as the fence itself, and a commit has few enough of those. */
  private static final int ROWS_WITH_A_FENCE = 32;

  /** A collection of up to so many rows is as quick to read again. */
  private static final int FEW_ROWS = 8;

  private static final int MOST_REMEMBERED = 16_384;

  private record Stem(String key, Bytes place) {}

  private record Subject(int shard, Stem stem, Vocabulary known) {}

  /** Some fences by their scopes, and the dots of their rows. */
  private record Waiting(Map<Bytes, List<Fence>> fences, Dots dots) {
    Waiting() {
      this(new HashMap<>(), new Dots());
    }
  }

  private static final class Pass {
    final Waiting served;
    final Waiting next = new Waiting();
    Bytes from = Bytes.EMPTY;
    boolean isUniform = true;

    Pass(Waiting served) {
      this.served = served;
    }
  }

  private final RowReader rows;
  private final SequencedMap<Subject, Pass> passes = new LinkedHashMap<>();

  /** The vocabularies that lack no field of a collection, or of what a pass has seen of it. */
  private final SequencedMap<Stem, Set<Vocabulary>> uniform = new LinkedHashMap<>();

  Passes(RowReader rows) {
    this.rows = rows;
  }

  /** A fence with a lens has arrived in {@code row}. */
  void onFence(Fence fence, Row row) {
    var stem = new Stem(fence.key(), fence.stem());
    var subject = new Subject(fence.shard(), stem, fence.lens().known());
    Pass pass = passes.get(subject);
    if (pass == null && isUniform(subject)) {
      return;
    }
    if (pass == null) {
      pass = new Pass(new Waiting());
      passes.putFirst(subject, pass);
    }
    Waiting waiting = pass.from.length() == 0 ? pass.served : pass.next;
    waiting.fences.computeIfAbsent(fence.scope(), _ -> new ArrayList<>(1)).add(fence);
    waiting.dots.add(row.writer(), row.counter());
  }

  /** An entity's row has arrived. */
  void onRow(Row row) {
    if (uniform.isEmpty()) {
      return;
    }
    Bytes leaf = Omissions.leafOf(row.place());
    for (Bytes place : Places.above(leaf)) {
      if (uniform.get(new Stem(row.key(), place)) instanceof Set<Vocabulary> all) {
        all.removeIf(known -> !Lens.leafSeenWith(known, row).equals(leaf));
      }
    }
  }

  boolean isEmpty() {
    return passes.isEmpty();
  }

  /** Whether any of these fences of a shard is not done with. */
  boolean servesAny(int shard, Dots fences) {
    var all = new HashMap<Integer, Dots>();
    noteIn(all);
    Dots others = all.getOrDefault(shard, new Dots());
    long size = others.size();
    others.removeAll(fences);
    return others.size() < size;
  }

  /** Adds the dots of the fences that are not done with, by shard. */
  void noteIn(Map<Integer, Dots> note) {
    passes.forEach(
        (subject, pass) -> {
          Dots dots = note.computeIfAbsent(subject.shard, _ -> new Dots());
          dots.addAll(pass.served.dots);
          dots.addAll(pass.next.dots);
        });
  }

  /** Reads on, and tells of each row that lies within a fence's scope as seen through its lens. */
  void step(BiConsumer<Fence, Row> found) {
    int room = ROWS_PER_COMMIT;
    for (int left = passes.size(); left > 0 && room > 0; left--) {
      var first = passes.pollFirstEntry();
      room -= Math.max(0, step(first.getKey(), first.getValue(), found) - ROWS_WITH_A_FENCE);
    }
  }

  private int step(Subject subject, Pass pass, BiConsumer<Fence, Row> found) {
    Stem stem = subject.stem;
    Slice slice = rows.stored(subject.shard, stem.key, stem.place, pass.from, ROWS_PER_STEP, false);
    if (pass.from.length() == 0 && (slice.hasMore() || slice.rows().size() > FEW_ROWS)) {
      remember(subject);
    }
    for (Row row : slice.rows()) {
      if (row.isStamped()) {
        look(subject.known, pass, row, found);
      }
    }
    if (!pass.isUniform && uniform.get(stem) instanceof Set<Vocabulary> all) {
      all.remove(subject.known);
    }
    if (slice.hasMore()) {
      pass.from = slice.next();
      passes.putLast(subject, pass);
    } else if (!pass.next.fences.isEmpty() && !isUniform(subject)) {
      passes.putLast(subject, new Pass(pass.next));
    }
    return slice.rows().size();
  }

  private static void look(Vocabulary known, Pass pass, Row row, BiConsumer<Fence, Row> found) {
    Bytes seen = Lens.leafSeenWith(known, row);
    if (!Places.isWithin(row.place(), seen)) {
      pass.isUniform = false;
      var scopes = new ArrayList<>(Places.above(seen));
      scopes.add(seen);
      for (Bytes scope : scopes) {
        pass.served.fences.getOrDefault(scope, List.of()).forEach(it -> found.accept(it, row));
      }
    }
  }

  private boolean isUniform(Subject subject) {
    return uniform.getOrDefault(subject.stem, Set.of()).contains(subject.known);
  }

  private void remember(Subject subject) {
    uniform.computeIfAbsent(subject.stem, _ -> new HashSet<>()).add(subject.known);
    if (uniform.size() > MOST_REMEMBERED) {
      uniform.pollFirstEntry();
    }
  }
}
