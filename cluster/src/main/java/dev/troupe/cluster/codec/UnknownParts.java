package dev.troupe.cluster.codec;

import dev.troupe.cluster.codec.ValueTree.Constant;
import dev.troupe.cluster.codec.ValueTree.Default;
import dev.troupe.cluster.codec.ValueTree.Entry;
import dev.troupe.cluster.codec.ValueTree.Fields;
import dev.troupe.cluster.codec.ValueTree.Items;
import dev.troupe.cluster.codec.ValueTree.Leaf;
import dev.troupe.process.Bytes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Deals with the parts of a stored value that only another version of the application knows:
 * fields, enum constants and types. It works on bytes, and runs none of the application's code.
 *
 * <p>Invariant: {@link #carryOver} either puts every unknown part of the stored value at the same
 * place in the new value, or throws. Places are the same field of the same record, the same key of
 * a map, and an element of a list or set whose known parts have not changed.
 */
final class UnknownParts {
  private final Registry registry;

  UnknownParts(Registry registry) {
    this.registry = registry;
  }

  /** A value in the form that {@link #carryOver} takes. A field at its default needs no place. */
  ValueTree withoutDefaults(ValueTree value) {
    return withFields(value, (_, fields) -> fields.values().removeIf(Default.class::isInstance));
  }

  /** The way back, as this version would write the fields that it knows. */
  ValueTree withDefaults(ValueTree value) {
    return withFields(value, RecordFormat::addDefaultsTo);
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

  /** Whether a part of a value that this version reads has a constant that it lacks. */
  boolean hasUnknownConstant(ValueTree value) {
    return anyPartRead(value, part -> part instanceof Constant && visible(part) == null);
  }

  /** Whether such a part is a record or a constant of a type that is not registered. */
  boolean hasUnregisteredType(ValueTree value) {
    return anyPartRead(
        value,
        part ->
            (part instanceof Constant constant && registry.find(constant.type()) == null)
                || (part instanceof Fields record && registry.find(record.type()) == null));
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

  /**
   * A value as this version reads it: without unknown fields and constants. Unknown types stay, and
   * make it unreadable, since the application may merely have forgotten to register one.
   *
   * @return null if the value is an unknown constant, or an entry with one as its key or value
   */
  @Nullable ValueTree visible(ValueTree value) {
    return switch (value) {
      case Leaf _, Default _ -> value;
      case Constant constant ->
          registry.find(constant.type()) == null || isKnown(constant) ? value : null;
      case Fields record ->
          registry.find(record.type()) instanceof RecordFormat format
              ? visibleFields(record, format)
              : value;
      case Items(int kind, var items) -> {
        var shown = new ArrayList<ValueTree>();
        for (ValueTree item : items) {
          if (visible(item) instanceof ValueTree known) {
            shown.add(known);
          }
        }
        yield new Items(kind, shown);
      }
      case Entry entry ->
          visible(entry.key()) instanceof ValueTree key
                  && visible(entry.value()) instanceof ValueTree held
              ? new Entry(key, held)
              : null;
    };
  }

  private Fields visibleFields(Fields record, RecordFormat format) {
    var shown = new TreeMap<Integer, ValueTree>();
    record
        .fields()
        .forEach(
            (tag, field) -> {
              // A collection that has become empty is left out, as a default is in the brief form.
              if (format.has(tag)
                  && visible(field) instanceof ValueTree known
                  && !(isEmpty(known) && !isEmpty(field) && format.isEmptyByDefault(tag))) {
                shown.put(tag, known);
              }
            });
    return new Fields(record.type(), shown);
  }

  /**
   * The value that replaces {@code stored}: {@code written}, with what is unknown in the former.
   *
   * @param written null for a field that holds its default
   * @param where names the place, for the exception
   * @throws DecodeException if an unknown part has no place in the new value
   */
  @Nullable ValueTree carryOver(ValueTree stored, @Nullable ValueTree written, String where) {
    if (isKnown(stored)) {
      return written;
    }
    ValueTree shown = visible(stored);
    if (written == null ? shown == null || isEmpty(shown) : isSame(shown, written)) {
      return stored;
    }
    return switch (stored) {
      case Fields old
          when written instanceof Fields next
              && next.type() == old.type()
              && registry.find(old.type()) instanceof RecordFormat format ->
          carryOverFields(old, next, format);
      case Items old when written instanceof Items next && next.kind() == old.kind() ->
          carryOverItems(old, next.items(), where);
      case Items old when written == null -> carryOverItems(old, List.of(), where);
      case Entry old when written instanceof Entry next && shown != null ->
          new Entry(old.key(), Objects.requireNonNull(carryOver(old.value(), next.value(), where)));
      default -> throw noPlace(where);
    };
  }

  private Fields carryOverFields(Fields stored, Fields written, RecordFormat format) {
    var merged = new TreeMap<>(written.fields());
    stored
        .fields()
        .forEach(
            (tag, field) ->
                merged.compute(
                    tag,
                    (_, next) ->
                        format.has(tag) ? carryOver(field, next, format.nameOf(tag)) : field));
    return new Fields(stored.type(), merged);
  }

  private Items carryOverItems(Items stored, List<ValueTree> written, String where) {
    Map<Bytes, Queue<Integer>> places = new HashMap<>();
    for (int index = 0; index < written.size(); index++) {
      places
          .computeIfAbsent(identity(stored, written.get(index)), _ -> new ArrayDeque<>())
          .add(index);
    }
    var merged = new ArrayList<>(written);
    for (ValueTree item : stored.items()) {
      ValueTree shown = visible(item);
      Queue<Integer> candidates = places.get(identity(stored, shown != null ? shown : item));
      Integer place = candidates == null ? null : candidates.poll();
      if (place != null) {
        merged.set(place, Objects.requireNonNull(carryOver(item, written.get(place), where)));
      } else if (shown == null
          && (stored.kind() == ValueKind.SET || stored.kind() == ValueKind.MAP)) {
        merged.add(item);
      } else if (!isKnown(item)) {
        throw noPlace(where);
      }
    }
    return new Items(stored.kind(), merged);
  }

  /** What an item is recognised by in the new value. */
  private static Bytes identity(Items container, ValueTree item) {
    if (container.kind() == ValueKind.OPTIONAL) {
      return Bytes.EMPTY;
    }
    return (item instanceof Entry entry ? entry.key() : item).encode();
  }

  /** Compares bytes, since a set's elements may have changed their order. */
  private static boolean isSame(@Nullable ValueTree one, ValueTree other) {
    return one != null && one.encode().equals(other.encode());
  }

  private static boolean isEmpty(ValueTree value) {
    return value instanceof Items(_, var items) && items.isEmpty();
  }

  private static DecodeException noPlace(String where) {
    return new DecodeException(
        where + " holds a field, constant or type that only another version knows");
  }
}
