package dev.troupe.state.service;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.cluster.codec.DecodeException;
import dev.troupe.process.Bytes;
import dev.troupe.state.crdt.Lineage;
import dev.troupe.state.crdt.Omissions;
import dev.troupe.state.crdt.Places;
import dev.troupe.state.crdt.PresenceOwner;
import dev.troupe.state.crdt.Row;
import dev.troupe.state.crdt.Share;
import dev.troupe.state.store.Slice;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The beginning of what a key holds, as text, for an operator who need not know its type.
 *
 * @param more whether entries may have been left out
 */
public record ValuePreview(List<Entry> entries, boolean more) {
  /**
   * One element, process, counter, register or flag.
   *
   * @param path the keys of the maps above it, and then the element or the process
   * @param values several only for a register that was written concurrently
   */
  public record Entry(String type, List<String> path, List<String> values) {}

  static ValuePreview of(Slice slice, int limit, Codec codec) {
    Map<Bytes, List<Row>> byPlace = new LinkedHashMap<>();
    for (Row row : Row.latest(slice.rows())) {
      // Part of a counter's rows would add up to a wrong number.
      Bytes place = Row.isEphemeral(row.writer()) ? row.place() : Omissions.leafOf(row.place());
      if (!slice.hasMore() || !Places.isWithin(slice.next(), place)) {
        byPlace.computeIfAbsent(place, _ -> new ArrayList<>()).add(row);
      }
    }
    if (byPlace.isEmpty() && !slice.rows().isEmpty()) {
      return new ValuePreview(List.of(cutShort(slice.rows().getFirst().asWritten(), codec)), true);
    }
    return new ValuePreview(
        byPlace.values().stream().limit(limit).map(rows -> entry(rows, codec)).toList(),
        slice.hasMore() || byPlace.size() > limit);
  }

  /** Names an entry of which only some rows were read, or the key would seem to hold nothing. */
  private static Entry cutShort(Row first, Codec codec) {
    if (Row.isEphemeral(first.writer())) {
      return entry(List.of(first), codec);
    }
    String type = Places.type(first.place());
    return new Entry(
        type,
        path(first, codec),
        switch (leafOf(type)) {
          case "counter", "register" -> List.of("(too large to show)");
          default -> values(leafOf(type), List.of(first), codec);
        });
  }

  private static Entry entry(List<Row> rows, Codec codec) {
    Row first = rows.getFirst();
    String type = Places.type(first.place());
    String leaf = leafOf(type);
    if (Row.isEphemeral(first.writer())) {
      PresenceOwner process = PresenceOwner.of(first);
      return new Entry(
          type,
          List.of("<" + process.node().name() + "." + process.number() + ">"),
          leaf.equals("presence")
              ? List.of(text(PresenceOwner.metadata(first), codec))
              : List.of());
    }
    return new Entry(type, path(first, codec), values(leaf, rows, codec));
  }

  /** The kind of value at the bottom of any maps. */
  private static String leafOf(String type) {
    return type.substring(type.lastIndexOf(',') + 1).split("[<>]")[0];
  }

  private static List<String> values(String leaf, List<Row> rows, Codec codec) {
    return switch (leaf) {
      case "counter" -> List.of(Share.sum(rows).toString());
      case "register" ->
          Lineage.values(rows).stream()
              .map(value -> text(value.toArray(), codec))
              .distinct()
              .toList();
      case "flag" -> List.of("true");
      default -> List.of();
    };
  }

  private static List<String> path(Row row, Codec codec) {
    Bytes place = Omissions.leafOf(row.place());
    try {
      codec.check(Omissions.of(row), () -> Places.segments(place));
    } catch (DecodeException changed) {
      return List.of("(" + changed.getMessage() + ")");
    }
    var path = new ArrayList<String>();
    for (int at = Places.rootLength(place); at < place.length(); ) {
      path.add(text(Places.segment(place, at), codec));
      at = Places.childToward(place, at).length();
    }
    return path;
  }

  private static String text(byte[] encoded, Codec codec) {
    try {
      return codec.decode(encoded, Object.class).toString();
    } catch (DecodeException _) {
      return "(" + encoded.length + " bytes of a class that this node has not registered)";
    }
  }
}
