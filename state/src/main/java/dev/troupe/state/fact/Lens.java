package dev.troupe.state.fact;

import dev.troupe.cluster.codec.KnownFields;
import dev.troupe.cluster.codec.OmittedFields;
import dev.troupe.process.Bytes;
import java.util.List;

/**
 * Says which fields one run of an entity knows in the elements and keys of a collection. A run on
 * another version may have written others too, and so at another place. The run's {@linkplain Fence
 * fences} cover such a row if they cover the place that it has without those fields.
 *
 * <p>It is stored as a fence whose scope holds no rows, and is replaced and collected like any.
 */
public record Lens(long token, KnownFields known) {
  /** The place within which the scopes of all lenses lie. No type has this name. */
  public static final Bytes ROOT = Places.root("lens");

  /** That of a run which has encoded {@code place}. */
  public static Lens of(Stamp run, Bytes place, OmittedFields omitted) {
    return new Lens(run.token(), KnownFields.of(Places.segments(place), omitted));
  }

  /** The one that a fence {@linkplain #is stands for}. */
  public static Lens of(Fence fence) {
    List<byte[]> segments = Places.segments(fence.scope());
    return new Lens(fence.before().token(), new KnownFields(Bytes.copyOf(segments.getLast())));
  }

  /** Whether a fence stands for one. */
  public static boolean is(Fence fence) {
    return Places.isWithin(fence.scope(), ROOT);
  }

  /** The scope of its fence. It has the token, so that a later run's does not replace it. */
  public Bytes scope() {
    byte[] run = Places.withNumber(Bytes.EMPTY, token).toArray();
    return Places.child(Places.child(ROOT, run), known.encoded().toArray());
  }

  /** A row, as if it lay where this run would look for it. */
  public Row seen(Row row) {
    Bytes place = Places.root(Places.type(row.place()));
    for (byte[] segment : Places.segments(Omissions.leafOf(row.place()))) {
      place = Places.child(place, known.strip(segment));
    }
    return new Row(row.key(), place, row.writer(), row.counter(), row.value(), row.stamp());
  }
}
