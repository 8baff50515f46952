package dev.troupe.state.crdt;

import dev.troupe.cluster.codec.Varints;
import dev.troupe.cluster.codec.Vocabulary;
import dev.troupe.process.Bytes;
import dev.troupe.state.crdt.Fence.Point;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What an entity's {@code set} knew of its value, and where it got the parts that it did not know.
 * Its row and its fence both have this. An earlier run's last value may have been out of reach, so
 * the fence <em>spares</em> a row with newer unknown parts, and readers take those into the later
 * value. No replica makes a row of its own, so whoever replaces or removes the two rows is done.
 *
 * <p>Only stores of format 6 and before have lineages, legacies and lenses. They are still read.
 *
 * <p>Invariant: a row is spared only if it, or the value of the {@code set}, has a field or
 * constant that the {@code set} did not know. It changes nothing else, and is no value beside that
 * one. Only rows that are stored at one place are merged so.
 *
 * @param carries whether the value has unknown parts, which an earlier run may have emptied since
 * @param legacies those of the other entities whose late rows this one takes in too
 */
public record Lineage(Vocabulary known, Origin origin, boolean carries, List<Legacy> legacies) {
  private static final int CARRIES = 1;

  /** One that has inherited nothing. */
  public Lineage(Vocabulary known, Origin origin, boolean carries) {
    this(known, origin, carries, List.of());
  }

  /**
   * Who wrote the unknown parts of a value.
   *
   * @param point the latest write of this entity that they may come from
   * @param isShared whether some may come from another writer, which no point is before or after
   */
  public record Origin(Point point, boolean isShared) {
    /** That of a value which replaced none. */
    public static final Origin NONE = new Origin(new Point(0, 0, 0), false);
  }

  private record EntityAt(long entity, Bytes leaf) {}

  /** The values of a register's rows, in which a row that was spared has no value of its own. */
  public static List<Bytes> values(List<Row> rows) {
    List<Row> latest = Row.latest(rows);
    if (latest.size() == 1) {
      return List.of(latest.getFirst().value());
    }
    var values = new ArrayList<Bytes>();
    var byEntity = new HashMap<EntityAt, List<Row>>();
    for (Row row : latest) {
      if (row.isStamped()) {
        var at = new EntityAt(Stamp.of(row).entity(), Omissions.leafOf(row.place()));
        byEntity.computeIfAbsent(at, _ -> new ArrayList<>()).add(row);
      } else {
        values.add(row.value());
      }
    }
    byEntity.values().forEach(own -> own.sort(Comparator.comparing(Point::of)));
    List<Row> heirs = rows.stream().filter(row -> !Legacy.in(row).isEmpty()).toList();
    byEntity.forEach(
        (at, own) -> {
          if (!hasHeir(own.getLast(), at.leaf, heirs)) {
            values.addAll(withLegacies(valuesOfOneEntity(own), own.getLast(), at.leaf, byEntity));
          }
        });
    return values.stream().distinct().toList();
  }

  /** A store keeps a late row beside any heir, even one that is late or displaced itself. */
  private static boolean hasHeir(Row row, Bytes leaf, List<Row> heirs) {
    return heirs.stream()
        .filter(other -> Legacy.in(other).stream().anyMatch(legacy -> legacy.follows(row)))
        .anyMatch(heir -> Omissions.leafOf(heir.asWritten().place()).equals(leaf));
  }

  /** The values of a row, once it has taken in the late rows of the entities that it is heir to. */
  private static List<Bytes> withLegacies(
      List<Bytes> own, Row row, Bytes leaf, Map<EntityAt, List<Row>> byEntity) {
    List<Bytes> values = own;
    if (Stamp.lineageOf(row) instanceof Lineage heir) {
      for (Legacy legacy : heir.legacies) {
        List<Row> late =
            byEntity.getOrDefault(new EntityAt(legacy.entity(), leaf), List.of()).stream()
                .filter(legacy::follows)
                .toList();
        var left = new Lineage(heir.known, legacy.origin(), legacy.carries());
        values = values.stream().flatMap(it -> left.takingIn(late, it).stream()).toList();
      }
    }
    return values;
  }

  /** The rows are in the order in which they were written. */
  private static List<Bytes> valuesOfOneEntity(List<Row> rows) {
    Row last = rows.getLast();
    if (rows.size() == 1 || !(Stamp.lineageOf(last) instanceof Lineage lineage)) {
      return rows.stream().map(Row::value).toList();
    }
    return lineage.takingIn(
        rows.stream().filter(row -> Stamp.of(row).token() < Stamp.of(last).token()).toList(),
        last.value());
  }

  /** If two writers may differ in the unknown parts, those stay as concurrent values. */
  private List<Bytes> takingIn(List<Row> ofEarlierRuns, Bytes written) {
    List<Row> spared =
        ofEarlierRuns.stream()
            .filter(this::spares)
            .sorted(Comparator.comparing(row -> originOf(row).point))
            .toList();
    var values = new ArrayList<Bytes>();
    Bytes value = written;
    boolean isShared = origin.isShared;
    for (Row row : spared) {
      isShared |= originOf(row).isShared;
      if (isShared) {
        values.add(value);
      }
      value = known.withUnknownPartsOf(row.value(), value, authorOf(row));
    }
    values.add(value);
    return values;
  }

  /** The same with these legacies. */
  public Lineage inheriting(List<Legacy> left) {
    return new Lineage(known, origin, carries, left);
  }

  /** Whether a row of an earlier run may be newer in the unknown parts than the set is. */
  public boolean spares(Row earlier) {
    Origin its = originOf(earlier);
    boolean isLater = its.point.compareTo(origin.point) > 0;
    return (isLater && carries)
        || ((isLater || its.isShared) && known.lacksPartsOf(earlier.value()));
  }

  /** Whether a fence with this lineage spares nothing that one with an earlier lineage removes. */
  boolean sparesNoMoreThan(Lineage earlier) {
    return known.agreesWith(earlier.known) && origin.point.compareTo(earlier.origin.point) >= 0;
  }

  /** A row of the same version has only carried those parts. Any other may have written them. */
  private Origin originOf(Row own) {
    return Stamp.lineageOf(own) instanceof Lineage its && its.known.agreesWith(known)
        ? its.origin
        : new Origin(Point.of(own), false);
  }

  /** A row of a third version is no later than this one in the fields that it has only carried. */
  private Vocabulary authorOf(Row own) {
    return Stamp.lineageOf(own) instanceof Lineage its && !its.known.agreesWith(known)
        ? its.known
        : Vocabulary.NONE;
  }

  /** The way back from {@link #encode}. */
  static @Nullable Lineage decode(Bytes encoded) {
    if (encoded.length() == 0) {
      return null;
    }
    ByteBuffer in = encoded.asBuffer();
    Origin origin = readOrigin(in);
    // A few builds of format 4 wrote only one of the two flags. To take it for both loses nothing.
    int flags = isVocabulary(in.slice()) ? (origin.isShared ? CARRIES : 0) : in.get();
    var legacies = new ArrayList<Legacy>(0);
    for (int left = flags >> 1; left > 0; left--) {
      legacies.add(new Legacy(in.getLong(), in.getLong(), readOrigin(in), in.get() != 0));
    }
    byte[] known = new byte[in.remaining()];
    in.get(known);
    return new Lineage(
        Vocabulary.decode(Bytes.copyOf(known)), origin, (flags & CARRIES) != 0, legacies);
  }

  /** Whether the rest is just types, each with the number of its names and those. */
  private static boolean isVocabulary(ByteBuffer rest) {
    long at = 0;
    while (at + 2 * Integer.BYTES <= rest.limit()) {
      at += Integer.BYTES * (2 + Integer.toUnsignedLong(rest.getInt((int) at + Integer.BYTES)));
    }
    return at == rest.limit();
  }

  private static Origin readOrigin(ByteBuffer in) {
    return new Origin(new Point(in.getLong(), in.getLong(), Varints.read(in)), in.get() != 0);
  }

  Bytes encode() {
    ByteSink out = write(origin, new ByteSink());
    out.writeVarint(legacies.size() << 1 | (carries ? CARRIES : 0));
    for (Legacy legacy : legacies) {
      write(legacy.origin(), out.writeLong(legacy.entity()).writeLong(legacy.token()));
      out.writeVarint(legacy.carries() ? CARRIES : 0);
    }
    return out.write(known.encode()).toBytes();
  }

  private static ByteSink write(Origin origin, ByteSink out) {
    return out.writeLong(origin.point.token())
        .writeLong(origin.point.writer())
        .writeVarint(origin.point.counter())
        .writeVarint(origin.isShared ? 1 : 0);
  }
}
