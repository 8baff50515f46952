package dev.troupe.state.write;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.cluster.codec.DecodeException;
import dev.troupe.cluster.codec.Vocabulary;
import dev.troupe.process.Bytes;
import dev.troupe.state.WriteOutcome;
import dev.troupe.state.fact.Dots;
import dev.troupe.state.fact.Legacy;
import dev.troupe.state.fact.Lineage;
import dev.troupe.state.fact.Omissions;
import dev.troupe.state.fact.Row;
import dev.troupe.state.fact.Stamp;
import dev.troupe.state.fact.Trace;
import dev.troupe.state.message.Answer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a register's {@code set} stores: its value, and the fields and constants of the values it
 * replaces that only another version of the application knows. So no upgrade erases a new field.
 *
 * @param replaced the rows that it has taken those from
 */
record CarriedValue(Bytes value, List<Row> replaced) {
  /**
   * What to store.
   *
   * @param own this node's last row there, if that has unknown parts. The write replaces it even
   *     while it is out of reach, so it counts unless {@code seen} says that it has been removed
   * @throws DecodeException if something would be erased
   */
  static CarriedValue of(Mutation.Replace replace, Answer seen, @Nullable Row own) {
    Codec codec = replace.codec();
    if (codec == null) {
      return new CarriedValue(replace.value(), List.of());
    }
    var rows = new ArrayList<>(seen.slice().rows());
    if (own != null) {
      rows.add(own);
    }
    // A replica that lags may still show a row that a later write has replaced or cleared.
    Dots gone = Dots.decode(seen.removed());
    rows.removeIf(row -> gone.contains(row.writer(), row.counter()));
    // A trace may travel ahead of the row that replaces these, so they count if no other does.
    var removed = new Dots();
    seen.traces().forEach(trace -> removed.addAll(Trace.dots(trace)));
    List<Row> live =
        rows.stream().filter(row -> !removed.contains(row.writer(), row.counter())).toList();
    List<Row> replaced = Row.latest(live.isEmpty() ? rows : live);
    return new CarriedValue(
        codec.withUnknownPartsOf(Lineage.values(replaced), replace.value()), replaced);
  }

  /**
   * The lineage of an entity's {@code set}, if its value holds a record.
   *
   * @param origin that of the run's last {@code set} there, which this one need not have observed
   */
  @Nullable Lineage lineage(Mutation.Replace replace, Stamp by, Lineage.Origin origin) {
    Codec codec = replace.codec();
    Vocabulary known = codec == null ? Vocabulary.NONE : codec.vocabularyOf(replace.value());
    return known.isEmpty()
        ? null
        : Lineage.of(known, origin, known.lacksPartsOf(value), by.entity(), replaced);
  }

  /**
   * The row with the legacies that all those which it replaces have left, if any. A replica that
   * lags may show an ancestor beside the live row. An heir that is no entity stands in the stamp
   * itself.
   */
  Row inheriting(Mutation.Replace replace, Row row, @Nullable Lineage lineage) {
    Bytes leaf = Omissions.leafOf(row.place());
    if (replace.codec() == null
        || replaced.isEmpty()
        || replaced.stream()
            .anyMatch(it -> !it.isStamped() || !Omissions.leafOf(it.place()).equals(leaf))) {
      return row;
    }
    Stamp by = row.isStamped() ? Stamp.of(row) : new Stamp(row.writer(), Legacy.NO_TOKEN);
    Lineage own = row.isStamped() ? lineage : lineage(replace, by, Lineage.Origin.NONE);
    if (own == null) {
      return row;
    }
    var legacies = new ArrayList<>(Legacy.of(replaced.getFirst(), by.entity(), own.known()));
    replaced.forEach(each -> legacies.retainAll(Legacy.of(each, by.entity(), own.known())));
    return legacies.isEmpty() ? row : row.stamped(by, own.inheriting(legacies));
  }

  /** A removal leaves no row that could take back what a later {@code set} has carried over. */
  static String mayBeCleared(Mutation.Replace replace) {
    return ("'%s' holds fields that only another version knows, and an earlier run of this process"
            + " may have cleared them with a home that is out of reach. Try again, or use overwrite")
        .formatted(replace.key());
  }

  static WriteOutcome.Refused refusal(Mutation.Replace replace, DecodeException problem) {
    return new WriteOutcome.Refused(
        WriteOutcome.Why.UNKNOWN_PARTS,
        "in '%s', %s, and this write would erase it. Write from a node of that version, give a class that has moved its @TypeName, or use overwrite"
            .formatted(replace.key(), problem.getMessage()));
  }
}
