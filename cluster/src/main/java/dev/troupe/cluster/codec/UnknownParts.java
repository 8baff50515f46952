package dev.troupe.cluster.codec;

import dev.troupe.cluster.codec.ValueTree.Constant;
import dev.troupe.cluster.codec.ValueTree.Default;
import dev.troupe.cluster.codec.ValueTree.Entry;
import dev.troupe.cluster.codec.ValueTree.Fields;
import dev.troupe.cluster.codec.ValueTree.Items;
import dev.troupe.cluster.codec.ValueTree.Leaf;
import dev.troupe.process.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Deals with the parts of a stored value that only another version of the application knows:
 * fields, enum constants and types. It works on bytes, and runs none of the application's code.
 *
 * <p>Invariant: {@link #carryOver} either puts every unknown part of the stored value at the same
 * place in the new value, or throws. Places are the same field of the same record, the same key of
 * a map, and an element of a list or set whose known parts have not changed. Where two items could
 * have one place, it throws. So it does for a value that this version cannot read. Only an entry
 * that has surely been {@linkplain RemovedEntries removed} from its map takes such parts with it.
 */
final class UnknownParts {
  private final Registry registry;

  UnknownParts(Registry registry) {
    this.registry = registry;
  }

  /**
   * A value in the form that {@link #carryOver} takes. A field at its default needs no place, nor
   * does one that is declared as removed.
   */
  ValueTree withoutDefaults(ValueTree value) {
    return withFields(
        value,
        (format, fields) -> {
          fields.values().removeIf(Default.class::isInstance);
          fields.keySet().removeIf(format::hasRemoved);
        });
  }

  /**
   * The way back, as this version would write the fields that it knows.
   *
   * @param isRestOfJava whether Java records wrote all the other fields
   */
  ValueTree withDefaults(ValueTree value, boolean isRestOfJava) {
    return withFields(value, (format, fields) -> format.addDefaultsTo(fields, isRestOfJava));
  }

  /** Whether each record that this version reads in a stored value ends as a Java record does. */
  boolean isOfJava(ValueTree value) {
    return !anyPartRead(
        value,
        part ->
            part instanceof Fields(_, var fields) && !fields.containsKey(ValueClassMarks.OF_JAVA));
  }

  /** Changes the fields of each record that this version reads. What is unknown stays as it is. */
  private ValueTree withFields(
      ValueTree value, BiConsumer<RecordFormat, Map<Integer, ValueTree>> change) {
    return switch (value) {
      case Fields record when registry.find(record.type()) instanceof RecordFormat format -> {
        var fields = new TreeMap<>(record.fields());
        fields.replaceAll((tag, field) -> format.has(tag) ? withFields(field, change) : field);
        change.accept(format, fields);
        yield new Fields(format.id, fields);
      }
      case Constant constant when registry.find(constant.type()) instanceof EnumFormat format ->
          format.respell(constant);
      case Items(int kind, var items) ->
          new Items(kind, items.stream().map(item -> withFields(item, change)).toList());
      case Entry(ValueTree key, ValueTree held) ->
          new Entry(withFields(key, change), withFields(held, change));
      default -> value;
    };
  }

  /** Whether this version knows every field, constant and type in a value. */
  boolean isKnown(ValueTree value) {
    return switch (value) {
      case Leaf _, Default _ -> true;
      case Constant(int type, int name) ->
          registry.find(type) instanceof EnumFormat format && format.has(name);
      case Fields(int type, var fields) ->
          registry.find(type) instanceof RecordFormat format
              && fields.keySet().stream().allMatch(format::has)
              && fields.values().stream().allMatch(this::isKnown);
      case Items(_, var items) -> items.stream().allMatch(this::isKnown);
      case Entry(ValueTree key, ValueTree held) -> isKnown(key) && isKnown(held);
    };
  }

  /** Whether a part that this version reads is of a type that is not registered. */
  boolean hasUnregisteredType(ValueTree value) {
    return anyPartRead(
        value,
        part ->
            (part instanceof Constant constant && registry.find(constant.type()) == null)
                || (part instanceof Fields record && registry.find(record.type()) == null));
  }

  /**
   * Whether such a part lacks one of its {@linkplain RecordFormat#ambiguousTags ambiguous fields}.
   */
  boolean isAmbiguous(ValueTree value) {
    return anyPartRead(
        value,
        part ->
            part instanceof Fields(int type, var fields)
                && registry.find(type) instanceof RecordFormat format
                && !format.ambiguousTags().allMatch(fields::containsKey));
  }

  private boolean anyPartRead(ValueTree value, Predicate<ValueTree> test) {
    return test.test(value)
        || switch (value) {
          case Leaf _, Default _, Constant _ -> false;
          case Fields(int type, var fields) ->
              registry.find(type) instanceof RecordFormat format
                  && fields.entrySet().stream()
                      .anyMatch(
                          field ->
                              format.has(field.getKey()) && anyPartRead(field.getValue(), test));
          case Items(_, var items) -> items.stream().anyMatch(item -> anyPartRead(item, test));
          case Entry(ValueTree key, ValueTree held) ->
              anyPartRead(key, test) || anyPartRead(held, test);
        };
  }

  /** A value as this version reads it: without unknown fields. */
  private ValueTree visible(ValueTree value) {
    return visible(value, leaf -> leaf);
  }

  private ValueTree visible(ValueTree value, UnaryOperator<ValueTree> ofLeaf) {
    return switch (value) {
      case Fields record when registry.find(record.type()) instanceof RecordFormat format -> {
        var shown = new TreeMap<>(record.fields());
        shown.keySet().removeIf(tag -> !format.has(tag));
        shown.replaceAll((_, field) -> visible(field, ofLeaf));
        yield new Fields(record.type(), shown);
      }
      case Items(int kind, var items) -> {
        Stream<ValueTree> shown = items.stream().map(item -> visible(item, ofLeaf));
        yield new Items(kind, kind == ValueKind.SET ? distinct(shown) : shown.toList());
      }
      case Entry(ValueTree key, ValueTree held) ->
          new Entry(visible(key, ofLeaf), visible(held, ofLeaf));
      default -> ofLeaf.apply(value);
    };
  }

  private static List<ValueTree> distinct(Stream<ValueTree> elements) {
    return List.copyOf(
        elements.collect(Collectors.toMap(ValueTree::encode, it -> it, (one, _) -> one)).values());
  }

  /**
   * The value that replaces {@code stored}: {@code written}, with what is unknown in the former.
   *
   * @throws DecodeException if an unknown part has no place in the new value
   */
  ValueTree carryOver(ValueTree stored, ValueTree written) {
    var removed = new RemovedEntries();
    ValueTree carried = carryInto(stored, written, "the value", removed);
    if (!removed.isEmpty()
        && removed.placeOfADoubt(visible(stored), visible(written)) instanceof String where) {
      throw noPlace(where);
    }
    return carried;
  }

  /**
   * @param written null for a field that holds its default
   * @param where names the place, for the exception
   */
  private @Nullable ValueTree carryOver(
      ValueTree stored, @Nullable ValueTree written, String where, RemovedEntries removed) {
    if (isKnown(stored)) {
      return written;
    }
    if (written != null && visible(stored).encode().equals(visible(written).encode())) {
      return stored;
    }
    return switch (stored) {
      case Fields old
          when written instanceof Fields next
              && next.type() == old.type()
              && registry.find(old.type()) instanceof RecordFormat format ->
          carryOverFields(old, next, format, removed);
      case Items old when written instanceof Items next && next.kind() == old.kind() ->
          carryOverItems(old, next.items(), where, removed);
      case Items old when written == null && old.kind() == ValueKind.MAP -> {
        var _ = carryOverItems(old, List.of(), where, removed);
        yield null;
      }
      case Entry old when written instanceof Entry next ->
          new Entry(
              carryInto(old.key(), next.key(), where, removed),
              carryInto(old.value(), next.value(), where, removed));
      default -> throw noPlace(where);
    };
  }

  private ValueTree carryInto(
      ValueTree stored, ValueTree written, String where, RemovedEntries removed) {
    return Objects.requireNonNull(carryOver(stored, written, where, removed));
  }

  private Fields carryOverFields(
      Fields stored, Fields written, RecordFormat format, RemovedEntries removed) {
    var merged = new TreeMap<>(written.fields());
    stored
        .fields()
        .forEach(
            (tag, field) ->
                merged.compute(
                    tag,
                    (_, next) ->
                        format.has(tag)
                            ? carryOver(field, next, format.nameOf(tag), removed)
                            : field));
    return new Fields(stored.type(), merged);
  }

  private Items carryOverItems(
      Items stored, List<ValueTree> written, String where, RemovedEntries removed) {
    Map<Bytes, List<Integer>> before = placesOf(stored, stored.items());
    Map<Bytes, List<Integer>> after = placesOf(stored, written);
    boolean hasNoneMoved = before.equals(after);
    var merged = new ArrayList<>(written);
    before.forEach(
        (identity, from) -> {
          List<ValueTree> alike = from.stream().map(stored.items()::get).toList();
          List<Integer> to = after.getOrDefault(identity, List.of());
          if (to.isEmpty() && alike.size() == 1 && isReadableEntry(alike.getFirst())) {
            ValueTree entry = alike.getFirst();
            removed.add(visible(entry), recordsWithUnknownFields(entry), where);
            return;
          } else if (alike.stream().allMatch(this::isKnown)) {
            return;
          } else if (to.isEmpty()) {
            throw noPlace(where);
          }
          boolean isCertain =
              switch (stored.kind()) {
                // They read as one element, and that is still there.
                case ValueKind.SET ->
                    to.size() == 1 && distinct(alike.stream().map(this::visible)).size() == 1;
                case ValueKind.LIST ->
                    hasNoneMoved
                        || (to.size() == from.size() && distinct(alike.stream()).size() == 1);
                default -> to.size() == 1 && from.size() == 1;
              };
          if (!isCertain) {
            throw new DecodeException(
                where + " has items that only another version can tell apart");
          }
          for (int i = 0; i < to.size(); i++) {
            merged.set(to.get(i), carryInto(alike.get(i), written.get(to.get(i)), where, removed));
          }
          merged.addAll(alike.subList(to.size(), alike.size()));
        });
    return new Items(stored.kind(), merged);
  }

  private boolean isReadableEntry(ValueTree item) {
    return item instanceof Entry && isKnown(visible(item));
  }

  /** Each as this version reads it. */
  private List<Fields> recordsWithUnknownFields(ValueTree value) {
    var found = new ArrayList<Fields>();
    var _ =
        anyPartRead(
            value,
            part -> {
              if (part instanceof Fields record
                  && registry.find(record.type()) instanceof RecordFormat format
                  && !record.fields().keySet().stream().allMatch(format::has)) {
                found.add((Fields) visible(record));
              }
              return false;
            });
    return found;
  }

  private Map<Bytes, List<Integer>> placesOf(Items container, List<ValueTree> items) {
    return IntStream.range(0, items.size())
        .boxed()
        .collect(Collectors.groupingBy(index -> identity(container, items.get(index))));
  }

  /**
   * What an item is recognised by in the new value. The other version may have widened its numbers.
   */
  private Bytes identity(Items container, ValueTree item) {
    if (container.kind() == ValueKind.OPTIONAL) {
      return Bytes.EMPTY;
    }
    return visible(item instanceof Entry entry ? entry.key() : item, ValueTree::withoutWidth)
        .encode();
  }

  private static DecodeException noPlace(String where) {
    return new DecodeException(
        where + " holds a field, constant or type that only another version knows");
  }
}
