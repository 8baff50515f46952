package dev.troupe.cluster.codec;

import dev.troupe.cluster.codec.ValueTree.Constant;
import dev.troupe.cluster.codec.ValueTree.Default;
import dev.troupe.cluster.codec.ValueTree.Entry;
import dev.troupe.cluster.codec.ValueTree.Fields;
import dev.troupe.cluster.codec.ValueTree.Items;
import dev.troupe.cluster.codec.ValueTree.Leaf;
import dev.troupe.process.Bytes;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * All the fields and constants that one version of the application knows of some types. With it a
 * node of any version can tell what that version does not read in a value. It works on bytes.
 *
 * <p>Invariant: only a field or constant of a listed type is ever taken for unknown. So the version
 * that made the list reads a value and {@linkplain #withoutUnknownFields what is left of it} alike.
 */
public final class Vocabulary {
  /** It lists no type. */
  public static final Vocabulary NONE = new Vocabulary(new TreeMap<>());

  /** By the id of each type, the tags of its fields or the hashes of its constants, in order. */
  private final SortedMap<Integer, int[]> names;

  private final Bytes encoded;

  private Vocabulary(SortedMap<Integer, int[]> names) {
    this.names = names;
    var out = new Output();
    names.forEach(
        (type, known) -> {
          out.writeInt(type).writeInt(known.length);
          Arrays.stream(known).forEach(out::writeInt);
        });
    encoded = Bytes.copyOf(out.toArray());
  }

  /** That of the records in some values. See {@link Codec#vocabularyOf} for the constants. */
  static Vocabulary of(List<Bytes> values, boolean withConstants, Registry registry) {
    var names = new TreeMap<Integer, int[]>();
    for (Bytes value : values) {
      if (parse(value) instanceof ValueTree tree) {
        gather(tree, withConstants, registry, names);
      }
    }
    return new Vocabulary(names);
  }

  private static void gather(
      ValueTree value, boolean withConstants, Registry registry, Map<Integer, int[]> names) {
    if (value instanceof Fields record
        && !names.containsKey(record.type())
        && registry.find(record.type()) instanceof RecordFormat format) {
      names.put(format.id, format.tags().sorted().toArray());
      for (EnumFormat each : withConstants ? Registry.enumsIn(format) : List.<EnumFormat>of()) {
        names.put(each.id, each.hashes().sorted().toArray());
      }
    }
    for (ValueTree part : value.parts()) {
      // No field names the enum of a constant that lies in one of type Object, or in no record.
      if (withConstants
          && part instanceof Constant constant
          && !names.containsKey(constant.type())
          && registry.find(constant.type()) instanceof EnumFormat format) {
        names.put(format.id, format.hashes().sorted().toArray());
      }
      gather(part, withConstants, registry, names);
    }
  }

  /** The way back from {@link #encode}. */
  public static Vocabulary decode(Bytes encoded) {
    var names = new TreeMap<Integer, int[]>();
    for (IntBuffer in = ByteBuffer.wrap(encoded.toArray()).asIntBuffer(); in.hasRemaining(); ) {
      int type = in.get();
      int[] known = new int[in.get()];
      in.get(known);
      names.put(type, known);
    }
    return names.isEmpty() ? NONE : new Vocabulary(names);
  }

  /** Equal vocabularies have equal bytes. */
  public Bytes encode() {
    return encoded;
  }

  /** Whether it lists no type. */
  public boolean isEmpty() {
    return names.isEmpty();
  }

  /** Whether the two say the same of each type that both list. */
  public boolean agreesWith(Vocabulary other) {
    return names.entrySet().stream()
        .allMatch(
            each ->
                Arrays.equals(
                    each.getValue(), other.names.getOrDefault(each.getKey(), each.getValue())));
  }

  /** Whether an encoded value has an unknown constant or field, even one that holds its default. */
  public boolean lacksPartsOf(Bytes value) {
    return parse(value) instanceof ValueTree tree && lacksPartsOf(tree);
  }

  /** An encoded value without the fields that the version skips. Damaged bytes stay as they are. */
  public Bytes withoutUnknownFields(Bytes value) {
    return parse(value) instanceof ValueTree tree && lacksPartsOf(tree)
        ? without(tree, false).encode()
        : value;
  }

  /**
   * A value that the version has written, with the unknown parts of another wherever they have a
   * place, as in {@link Codec#withUnknownPartsOf}. A record that both have loses its own unknown
   * fields and constants. All that the version knows is unchanged.
   *
   * @param author a field or constant that this lacks too stays as it is in {@code written}, if it
   *     is there
   */
  public Bytes withUnknownPartsOf(Bytes earlier, Bytes written, Vocabulary author) {
    return parse(earlier) instanceof ValueTree old && parse(written) instanceof ValueTree next
        ? graft(old, next, author).encode()
        : written;
  }

  private static @Nullable ValueTree parse(Bytes value) {
    try {
      return ValueTree.parse(value.toArray());
    } catch (DecodeException _) {
      return null;
    }
  }

  private boolean lacks(int type, int name) {
    return names.get(type) instanceof int[] known && Arrays.binarySearch(known, name) < 0;
  }

  private boolean lacksPartsOf(ValueTree value) {
    return isHidden(value)
        || (value instanceof Fields record
            && record.fields().keySet().stream().anyMatch(tag -> lacks(record.type(), tag)))
        || value.parts().stream().anyMatch(this::lacksPartsOf);
  }

  /** Whether the version reads this as if it had not been written. */
  private boolean isHidden(ValueTree value) {
    return switch (value) {
      case Constant(int type, int name) -> lacks(type, name);
      case Entry(ValueTree key, ValueTree held) -> isHidden(key) || isHidden(held);
      case Leaf _, Default _, Fields _, Items _ -> false;
    };
  }

  /** With {@code asRead}, hidden constants go too, and so do the fields that are then empty. */
  private ValueTree without(ValueTree value, boolean asRead) {
    return switch (value) {
      case Fields(int type, var fields) -> {
        var known = new TreeMap<>(fields);
        known.keySet().removeIf(tag -> lacks(type, tag));
        known.replaceAll((_, field) -> without(field, asRead));
        known.values().removeIf(field -> asRead && readsAsAbsent(field));
        yield new Fields(type, known);
      }
      case Items(int kind, var items) ->
          new Items(
              kind,
              items.stream()
                  .filter(item -> !asRead || !isHidden(item))
                  .map(item -> without(item, asRead))
                  .toList());
      case Entry(ValueTree key, ValueTree held) ->
          new Entry(without(key, asRead), without(held, asRead));
      case Leaf _, Default _, Constant _ -> value;
    };
  }

  private boolean readsAsAbsent(ValueTree value) {
    return value instanceof Default
        || isHidden(value)
        || (value instanceof Items(_, var items) && items.stream().allMatch(this::isHidden));
  }

  private Bytes asRead(ValueTree value) {
    return readsAsAbsent(value) ? Bytes.EMPTY : without(value, true).encode();
  }

  private ValueTree graft(ValueTree earlier, ValueTree written, Vocabulary author) {
    if (isOutdated(written, author)) {
      return earlier;
    }
    return switch (earlier) {
      case Fields old when written instanceof Fields next && next.type() == old.type() -> {
        var merged = new TreeMap<>(next.fields());
        merged.keySet().removeIf(tag -> lacks(old.type(), tag) && !author.lacks(old.type(), tag));
        for (int tag : List.copyOf(merged.keySet())) {
          if (!lacks(old.type(), tag) && !old.fields().containsKey(tag)) {
            merged.computeIfPresent(
                tag, (_, own) -> isOutdated(own, author) ? null : withoutOutdated(own, author));
          }
        }
        old.fields()
            .forEach(
                (tag, field) -> {
                  if (lacks(old.type(), tag)) {
                    merged.putIfAbsent(tag, field);
                  } else {
                    merged.computeIfPresent(tag, (_, own) -> graft(field, own, author));
                  }
                });
        yield new Fields(old.type(), merged);
      }
      case Items old when written instanceof Items next && next.kind() == old.kind() ->
          graftItems(old, next, author);
      case Entry old when written instanceof Entry next ->
          new Entry(graft(old.key(), next.key(), author), graft(old.value(), next.value(), author));
      case Items old when written instanceof Default && old.kind() != ValueKind.OPTIONAL -> {
        Items hidden = graftItems(old, new Items(old.kind(), List.of()), author);
        yield hidden.items().isEmpty() ? written : hidden;
      }
      default ->
          lacksPartsOf(earlier) && readsAsAbsent(earlier) && readsAsAbsent(written)
              ? earlier
              : withoutOutdated(written, author);
    };
  }

  /**
   * Whether this is a constant, or an entry with one, that was carried and that the author knew.
   */
  private boolean isOutdated(ValueTree written, Vocabulary author) {
    return isHidden(written) && !author.isHidden(written);
  }

  private ValueTree withoutOutdated(ValueTree written, Vocabulary author) {
    return written instanceof Items(int kind, var items)
        ? new Items(kind, items.stream().filter(item -> !isOutdated(item, author)).toList())
        : written;
  }

  private Items graftItems(Items earlier, Items written, Vocabulary author) {
    boolean isOrdered = earlier.kind() == ValueKind.LIST || earlier.kind() == ValueKind.OPTIONAL;
    // A hidden item has a place in a list only if nothing else has changed.
    if (isOrdered
        && earlier.items().stream().anyMatch(this::isHidden)
        && asRead(earlier).equals(asRead(written))) {
      return earlier;
    }
    Map<Bytes, Queue<Integer>> places = new HashMap<>();
    IntStream.range(0, written.items().size())
        .forEach(
            index ->
                places
                    .computeIfAbsent(
                        identity(written, written.items().get(index)), _ -> new ArrayDeque<>())
                    .add(index));
    var merged = new ArrayList<>(written.items());
    var unmatched = new BitSet();
    unmatched.set(0, merged.size());
    if (earlier.kind() == ValueKind.LIST) {
      // If items that look the same have become more or fewer, none has a certain place.
      Map<Bytes, Long> before =
          earlier.items().stream()
              .collect(
                  Collectors.groupingBy(item -> identity(earlier, item), Collectors.counting()));
      places
          .entrySet()
          .removeIf(alike -> alike.getValue().size() != before.getOrDefault(alike.getKey(), 0L));
    }
    for (ValueTree item : earlier.items()) {
      Queue<Integer> candidates = places.get(identity(earlier, item));
      if (candidates != null && candidates.poll() instanceof Integer place) {
        unmatched.clear(place);
        merged.set(place, graft(item, merged.get(place), author));
      } else if ((isHidden(item) && !isOrdered)
          || (candidates != null && earlier.kind() == ValueKind.SET)) {
        merged.add(item);
      }
    }
    return new Items(
        earlier.kind(),
        IntStream.range(0, merged.size())
            .filter(index -> !unmatched.get(index) || !isOutdated(merged.get(index), author))
            .mapToObj(merged::get)
            .toList());
  }

  /** What an item is recognised by in the other value. */
  private Bytes identity(Items container, ValueTree item) {
    return container.kind() == ValueKind.OPTIONAL
        ? Bytes.EMPTY
        : without(item instanceof Entry entry ? entry.key() : item, true).encode();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Vocabulary that && encoded.equals(that.encoded);
  }

  @Override
  public int hashCode() {
    return encoded.hashCode();
  }
}
