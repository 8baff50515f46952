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
    Runs.write(out, seen);
    var spans = new SpanWriter(out, writer);
    Runs.forEach(removed, 0, Runs.END, spans);
    spans.endSpan();
    out.write(0);
  }

  RoaringBitmap seen(long writer) {
    return parts.getOrDefault(writer, UNKNOWN).seen;
  }

  /** The part of {@code removed} that lies in spans with another hash, or beyond all spans. */
  RoaringBitmap whereDifferent(long writer, RoaringBitmap removed) {
    var different = new RoaringBitmap();
    Runs.Visitor copy = (start, end) -> different.add((long) start, end);
    int from = 0;
    for (Span span : parts.getOrDefault(writer, UNKNOWN).removed) {
      if (Runs.hash(writer, removed, from, span.end) != span.hash) {
        Runs.forEach(removed, from, span.end, copy);
      }
      from = span.end;
    }
    Runs.forEach(removed, from, Runs.END, copy);
    return different;
  }

  private static final class SpanWriter implements Runs.Visitor {
    private final ByteArrayOutputStream out;
    private final long writer;
    private int spanStart;
    private int spanEnd;
    private int runs;
    private long hash;

    SpanWriter(ByteArrayOutputStream out, long writer) {
      this.out = out;
      this.writer = writer;
    }

    @Override
    public void visit(int start, int end) {
      hash += Runs.hash(writer, start, end);
      spanEnd = end;
      if (++runs == RUNS_PER_SPAN) {
        endSpan();
      }
    }

    void endSpan() {
      if (runs > 0) {
        Varints.write(out, spanEnd - spanStart);
        Varints.writeFixed(out, hash);
        spanStart = spanEnd;
        runs = 0;
        hash = 0;
      }
    }
  }
}
