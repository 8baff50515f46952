package dev.troupe.state.crdt;

import dev.troupe.cluster.codec.Varints;
import dev.troupe.process.Bytes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A {@link CausalContext} in brief. The dots seen are given exactly, as they are a run or two for
 * each writer. The dots removed may be scattered, so they are cut into spans of a few runs, and
 * each span is given as a hash. One round trip then finds all that a replica lacks.
 */
public final class Outline {
  private static final int RUNS_PER_SPAN = 64;

  /** The removed counters from the end of the span before, up to {@code end}. */
  private record Span(int end, long hash) {}

  private final Dots seen = new Dots();
  private final Map<Long, List<Span>> removed = new HashMap<>();

  private Outline() {}

  /** Reads what {@link CausalContext#outline} wrote. */
  public static Outline decode(Bytes encoded) {
    var outline = new Outline();
    for (ByteBuffer in = encoded.asBuffer(); in.hasRemaining(); ) {
      long writer = in.getLong();
      outline.seen.take(writer, Runs.read(in));
      var spans = new ArrayList<Span>();
      int end = 0;
      for (int length = Varints.read(in); length > 0; length = Varints.read(in)) {
        end += length;
        spans.add(new Span(end, in.getLong()));
      }
      outline.removed.put(writer, spans);
    }
    return outline;
  }

  static void write(ByteSink out, long writer, Runs seen, Runs removed) {
    seen.write(out.writeLong(writer));
    for (int first = 0, from = 0; first < removed.size(); first += RUNS_PER_SPAN) {
      int to = removed.end(Math.min(first + RUNS_PER_SPAN, removed.size()) - 1);
      out.writeVarint(to - from).writeLong(removed.hash(writer, first, from, to));
      from = to;
    }
    out.writeVarint(0);
  }

  Dots seen() {
    return seen;
  }

  /** The part of {@code runs} that lies in spans with another hash, or beyond all spans. */
  Runs whereDifferent(long writer, Runs runs) {
    var same = new Runs();
    int from = 0;
    int run = 0;
    for (Span span : removed.getOrDefault(writer, List.of())) {
      while (run < runs.size() && runs.end(run) <= from) {
        run++;
      }
      if (runs.hash(writer, run, from, span.end) == span.hash) {
        same.add(from, span.end);
      }
      from = span.end;
    }
    return runs.without(same);
  }
}
