package dev.troupe.state.fact;

import dev.troupe.process.Bytes;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;

/**
 * A {@link Ledger} in brief. The dots seen are given exactly, as they are a run or two for each
 * writer. The dots removed may be scattered, so they are cut into spans of a few runs, and each
 * span is given as a hash. One round trip then finds all that a replica lacks.
 */
public final class Outline {
  private static final int RUNS_PER_SPAN = 64;
  private static final Part UNKNOWN = new Part(new RoaringBitmap(), List.of());

  /** The removed counters from the end of the span before, up to {@code end}. */
  private record Span(int end, long hash) {}

  private record Part(RoaringBitmap seen, List<Span> removed) {}

  private final Map<Long, Part> parts = new HashMap<>();

  private Outline() {}

  /** Reads what {@link Ledger#outline} wrote. */
  public static Outline decode(Bytes encoded) {
    var outline = new Outline();
    for (ByteBuffer in = encoded.asBuffer(); in.hasRemaining(); ) {
      long writer = in.getLong();
      var part = new Part(Runs.read(in), new ArrayList<>());
      int end = 0;
      for (int length = Varints.read(in); length > 0; length = Varints.read(in)) {
        end += length;
        part.removed.add(new Span(end, in.getLong()));
      }
      outline.parts.put(writer, part);
    }
    return outline;
  }

  static void write(
      ByteArrayOutputStream out, long writer, RoaringBitmap seen, RoaringBitmap removed) {
    Varints.writeFixed(out, writer);
    new Runs(seen).write(out);
    var runs = new Runs(removed);
    for (int first = 0, from = 0; first < runs.size(); first += RUNS_PER_SPAN) {
      int to = runs.end(Math.min(first + RUNS_PER_SPAN, runs.size()) - 1);
      Varints.write(out, to - from);
      Varints.writeFixed(out, runs.hash(writer, first, from, to));
      from = to;
    }
    out.write(0);
  }

  RoaringBitmap seen(long writer) {
    return parts.getOrDefault(writer, UNKNOWN).seen;
  }

  /** The part of {@code removed} that lies in spans with another hash, or beyond all spans. */
  RoaringBitmap whereDifferent(long writer, RoaringBitmap removed) {
    var runs = new Runs(removed);
    var same = new RoaringBitmap();
    int from = 0;
    int run = 0;
    for (Span span : parts.getOrDefault(writer, UNKNOWN).removed) {
      while (run < runs.size() && runs.end(run) <= from) {
        run++;
      }
      if (runs.hash(writer, run, from, span.end) == span.hash) {
        same.add((long) from, span.end);
      }
      from = span.end;
    }
    return RoaringBitmap.andNot(removed, same);
  }
}
