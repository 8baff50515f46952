package dev.troupe.state.write;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.cluster.codec.DecodeException;
import dev.troupe.process.Bytes;
import dev.troupe.state.WriteOutcome;
import dev.troupe.state.crdt.Dots;
import dev.troupe.state.crdt.Lineage;
import dev.troupe.state.crdt.Omissions;
import dev.troupe.state.crdt.RemovalIntent;
import dev.troupe.state.crdt.Row;
import dev.troupe.state.message.QueryAnswer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a register's {@code set} stores: its value, and the fields of the values it replaces that
 * only another version of the application knows. So no upgrade erases a new field.
 *
 * @param values one; or two, if an entity's last value and another writer's concurrent write differ
 *     in those parts. The entity's comes first
 * @param replaced the live rows that it replaces
 * @param alone see {@link Note}
 */
record CarriedValue(List<Bytes> values, List<Row> replaced, Bytes alone) {
  /**
   * What to store.
   *
   * @param known rows that the write replaces even while they are out of reach. They count unless
   *     {@code seen} says that they have been removed
   * @throws DecodeException if something would be erased
   */
  static CarriedValue of(Mutation.Replace replace, QueryAnswer seen, List<Row> known, Noted noted) {
    // A replica that lags may still show a row that a later write has replaced or cleared.
    Dots gone = Dots.decode(seen.removed());
    List<Row> shown = without(gone, seen.slice().rows());
    var rows = new ArrayList<>(shown);
    rows.addAll(without(gone, known));
    rows.removeIf(noted::removes);
    // A removal intent may travel ahead of the row that replaces these, so they count if no other
    // does.
    var removed = new Dots();
    seen.intents().forEach(intent -> removed.addAll(RemovalIntent.dots(intent)));
    List<Row> live = without(removed, rows);
    List<Row> replaced = Row.latest(live.isEmpty() ? rows : live);
    if (!(replace.codec() instanceof Codec codec)) {
      return new CarriedValue(List.of(replace.value()), replaced, Bytes.EMPTY);
    }
    Bytes written = replace.value();
    List<Note> last =
        noted.notes().stream()
            .filter(note -> !note.rows().isEmpty() && replaced.contains(note.rows().getFirst()))
            .toList();
    Bytes alone = codec.withUnknownPartsOf(last.stream().map(Note::valueAlone).toList(), written);
    // The clear did not see the noted value, so it may have come before that or after.
    boolean wasCleared = shown.isEmpty() && last.stream().anyMatch(it -> isOvertaken(it, seen));
    List<Bytes> values =
        wasCleared ? distinct(alone, written) : carry(codec, replaced, written, noted);
    return new CarriedValue(
        values, replaced, alone.equals(values.getFirst()) ? Bytes.EMPTY : alone);
  }

  private static List<Bytes> carry(Codec codec, List<Row> from, Bytes written, Noted noted) {
    try {
      return List.of(codec.withUnknownPartsOf(Lineage.values(from), written));
    } catch (DecodeException conflict) {
      if (from.stream().map(row -> Omissions.leafOf(row.place())).distinct().count() > 1) {
        throw conflict;
      }
      List<Row> own = from.stream().filter(noted::isOwn).toList();
      List<Row> others = from.stream().filter(row -> !noted.isOwn(row)).toList();
      return distinct(
          codec.withUnknownPartsOf(Lineage.values(own), written),
          codec.withUnknownPartsOf(Lineage.values(others), written));
    }
  }

  /**
   * Whether what a noted write replaces was removed by another, before its own removal intent
   * arrived.
   */
  private static boolean isOvertaken(Note note, QueryAnswer seen) {
    return !Dots.decode(seen.removed()).intersection(note.replaced()).isEmpty()
        && note.written().intersection(Dots.of(seen.intents())).isEmpty();
  }

  private static List<Bytes> distinct(Bytes one, Bytes other) {
    return Stream.of(one, other).distinct().toList();
  }

  private static List<Row> without(Dots dots, List<Row> rows) {
    return rows.stream().filter(row -> !dots.contains(row.writer(), row.counter())).toList();
  }

  /** Whether it has any part that the writer's version does not know. */
  boolean addsTo(Bytes written) {
    return !values.equals(List.of(written));
  }

  /** To copy such parts could undo their removal, and to drop them could lose a write. */
  static String doubt(Mutation.Replace replace) {
    return ("'%s' has fields that only another version knows, and nodes that are out of reach may"
            + " have cleared them. Try again, write from a node of that version, or use overwrite")
        .formatted(replace.key());
  }

  static WriteOutcome.Refused refusal(Mutation.Replace replace, DecodeException problem) {
    return new WriteOutcome.Refused(
        WriteOutcome.Why.UNKNOWN_PARTS,
        "in '%s', %s, and this write would erase it. Write from a node of that version, name a removed field in @RemovedFields, give a class that has moved its @TypeName, or use overwrite"
            .formatted(replace.key(), problem.getMessage()));
  }
}
