package dev.troupe.state.fact;

import dev.troupe.cluster.codec.Vocabulary;
import dev.troupe.process.Bytes;
import dev.troupe.state.fact.Fence.Point;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an entity's {@code set} knew of its value, and where it got the parts that it did not know.
 * Its row and its fence both have this. An earlier run's last value may have been out of reach, so
 * the fence <em>spares</em> a row with newer unknown parts, and readers take those into the later
 * value. No replica makes a row of its own, so whoever replaces or removes the two rows is done.
 *
 * <p>Invariant: a row is spared only if it, or the value of the {@code set}, has a field or
 * constant that the {@code set} did not know. It changes nothing else, and is no value beside that
 * one. Only rows that are stored at one place are merged so.
 *
 * @param carries whether the value has unknown parts, which an earlier run may have emptied since
 */
public record Lineage(Vocabulary known, Origin origin, boolean carries) {
  /**
   * Who wrote the unknown parts of a value.
   *
   * @param point the latest write of this entity that they may come from
   * @param isShared whether some may come from another writer, which no point is before or after
   */
  public record Origin(Point point, boolean isShared) {
    /** That of a value which replaced none. */
    public static final Origin NONE = new Origin(new Point(0, 0, 0), false);

    /** That of a value which replaced two. */
    public Origin and(Origin other) {
      return new Origin(
          point.compareTo(other.point) >= 0 ? point : other.point, isShared || other.isShared);
    }
  }

  private record EntityAt(long entity, Bytes leaf) {}

  /** That of an entity's {@code set} which replaces these rows, besides any of that origin. */
  public static Lineage of(
      Vocabulary known, Origin origin, boolean carries, long entity, List<Row> replaced) {
    var lineage = new Lineage(known, origin, carries);
    Origin all = origin;
    for (Row row : replaced) {
      if (row.isStamped() && Stamp.of(row).entity() == entity) {
        all = all.and(lineage.originOf(row));
      } else {
        // Even a value without unknown parts: its writer may have taken a constant out.
        all = new Origin(all.point, true);
      }
    }
    return new Lineage(known, all, carries);
  }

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
    byEntity.values().forEach(own -> values.addAll(valuesOfOneEntity(own)));
    return values.stream().distinct().toList();
  }

  /** If two writers may differ in the unknown parts, those stay as concurrent values. */
  private static List<Bytes> valuesOfOneEntity(List<Row> rows) {
    rows.sort(Comparator.comparing(Point::of));
    Row last = rows.getLast();
    if (rows.size() == 1 || !(Stamp.lineageOf(last) instanceof Lineage lineage)) {
      return rows.stream().map(Row::value).toList();
    }
    List<Row> spared =
        rows.stream()
            .filter(row -> Stamp.of(row).token() < Stamp.of(last).token() && lineage.spares(row))
            .sorted(Comparator.comparing(row -> lineage.originOf(row).point))
            .toList();
    var values = new ArrayList<Bytes>();
    Bytes value = last.value();
    boolean isShared = lineage.origin.isShared;
    for (Row row : spared) {
      isShared |= lineage.originOf(row).isShared;
      if (isShared) {
        values.add(value);
      }
      value = lineage.known.withUnknownPartsOf(row.value(), value, lineage.authorOf(row));
    }
    values.add(value);
    return values;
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
    var origin = new Origin(new Point(in.getLong(), in.getLong(), Varints.read(in)), in.get() != 0);
    boolean carries = in.get() != 0;
    byte[] known = new byte[in.remaining()];
    in.get(known);
    return new Lineage(Vocabulary.decode(Bytes.copyOf(known)), origin, carries);
  }

  Bytes encode() {
    Point point = origin.point;
    return new ByteSink()
        .writeLong(point.token())
        .writeLong(point.writer())
        .writeVarint(point.counter())
        .writeVarint(origin.isShared ? 1 : 0)
        .writeVarint(carries ? 1 : 0)
        .write(known.encode())
        .toBytes();
  }
}
