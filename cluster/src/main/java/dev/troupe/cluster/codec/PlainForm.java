package dev.troupe.cluster.codec;

import dev.troupe.cluster.codec.ValueTree.Constant;
import dev.troupe.cluster.codec.ValueTree.Default;
import dev.troupe.cluster.codec.ValueTree.Entry;
import dev.troupe.cluster.codec.ValueTree.Fields;
import dev.troupe.cluster.codec.ValueTree.Items;
import dev.troupe.cluster.codec.ValueTree.Leaf;
import dev.troupe.process.Bytes;
import dev.troupe.process.InvalidMessageException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * An encoded value as JSON's maps, lists, strings, numbers and booleans, and the way back. Showing
 * runs none of the application's code, so it works for a value that this version cannot read.
 *
 * <p>A record is a map of its fields. Where the declared type leaves a choice, {@code @type} names
 * the class. What this version does not know is named by {@code #} and its hash, and what has no
 * other form is {@code {"@bytes": BASE64}}. Not thread-safe.
 */
public final class PlainForm {
  private static final String TYPE = "@type";
  private static final String VALUE = "value";
  private static final String BYTES = "@bytes";

  /** In the order of their {@link ValueKind}s. */
  private static final List<String> CONTAINERS = List.of("Optional", "List", "Set", "Map");

  private final Codec codec;
  private final Map<Class<?>, NamedFormat> formats = new HashMap<>();

  /** The simple names of several classes. */
  private final Set<String> shared = new HashSet<>();

  /** Those of the value that is being replaced. */
  private ForeignFields foreign = new ForeignFields();

  /** For the types that are registered by now. */
  public PlainForm(Codec codec) {
    this.codec = codec;
    var seen = new HashSet<String>();
    for (NamedFormat format : codec.registry.all()) {
      formats.put(format.type, format);
      if (!seen.add(format.type.getSimpleName())) {
        shared.add(format.type.getSimpleName());
      }
    }
  }

  /** Bytes that are no value at all are shown as they are. */
  public @Nullable Object show(Bytes value, Class<?> type) {
    try {
      return show(ValueTree.parse(value.toArray()), Declared.OPEN.resolve(type));
    } catch (DecodeException _) {
      return raw(value);
    }
  }

  /** The same as {@link #parse(Object, Class, Bytes)} where nothing is stored. */
  public Bytes parse(@Nullable Object plain, Class<?> type) {
    return parse(plain, type, Bytes.EMPTY);
  }

  /**
   * The bytes that this version would store for a value. Nothing may be missing. The fields of the
   * {@code replaced} value that it does not know must come as {@link #show} gave them, and are
   * kept. If all of it is {@code @bytes}, those are taken unread.
   *
   * @throws IllegalArgumentException naming the part that is wrong
   */
  public Bytes parse(@Nullable Object plain, Class<?> type, Bytes replaced) {
    String path = type.getSimpleName();
    if (plain instanceof Map<?, ?> map && map.keySet().equals(Set.of(BYTES))) {
      return (Bytes) scalar(map.get(BYTES), Bytes.class, path);
    }
    foreign = foreignFieldsOf(replaced);
    try {
      Bytes given = parse(plain, Declared.OPEN.resolve(type), path).encode();
      Bytes own = codec.encodeStored(codec.decodeStored(given.toArray(), type));
      Set<Integer> missing = foreign.missingFrom(foreignFieldsOf(given));
      if (!missing.isEmpty()) {
        throw wrong(
            path,
            "would erase the fields %s of another version. Keep them as they were shown, or clear the state first"
                .formatted(missing.stream().map(PlainForm::unknown).toList()));
      }
      return codec.withUnknownPartsOf(List.of(given), own);
    } catch (DecodeException | InvalidMessageException refusal) {
      String cause = refusal.getCause() instanceof Throwable it ? ": " + it : "";
      throw new IllegalArgumentException(refusal.getMessage() + cause, refusal);
    }
  }

  private ForeignFields foreignFieldsOf(Bytes stored) {
    try {
      return new ForeignFields(ValueTree.parse(stored.toArray()), codec.registry);
    } catch (DecodeException _) {
      return new ForeignFields(); // It is empty, or no value at all.
    }
  }

  private @Nullable Object show(ValueTree tree, Declared declared) {
    return switch (tree) {
      case Leaf(Bytes encoded) -> showLeaf(encoded, declared);
      case Default(int kind) -> showDefault(kind, declared);
      case Constant(int type, int hash) -> showConstant(type, hash, declared);
      case Fields record -> showRecord(record, declared);
      case Items items -> showItems(items, declared);
      case Entry(var key, var value) ->
          Arrays.asList(show(key, declared.argument(0)), show(value, declared.argument(1)));
    };
  }

  private @Nullable Object showLeaf(Bytes encoded, Declared declared) {
    byte[] bytes = encoded.toArray();
    boolean isWhole = bytes[0] == ValueKind.WHOLE;
    if (bytes[0] == ValueKind.NULL) {
      return null;
    } else if (bytes[0] == ValueKind.PID || bytes[0] == ValueKind.REPLY_PID) {
      return raw(encoded);
    } else if (isWhole) {
      bytes[0] = ValueKind.LONG;
    }
    Object value = codec.decode(bytes, Object.class);
    boolean isClear =
        isWhole
            || value instanceof String
            || value instanceof Boolean
            || value.getClass() == declared.raw();
    return isClear
        ? PlainScalars.show(value)
        : typed(value.getClass().getSimpleName(), PlainScalars.show(value));
  }

  private static @Nullable Object showDefault(int kind, Declared declared) {
    return switch (kind) {
      case ValueKind.FALSE -> false;
      case ValueKind.CHARACTER -> "\0";
      case ValueKind.WHOLE, ValueKind.FLOAT, ValueKind.DOUBLE -> 0;
      case ValueKind.UTF8, ValueKind.BYTES -> "";
      case ValueKind.LIST, ValueKind.SET -> List.of();
      case ValueKind.MAP -> declared.argument(0).raw() == String.class ? Map.of() : List.of();
      default -> null;
    };
  }

  private Object showConstant(int type, int hash, Declared declared) {
    NamedFormat format = codec.registry.find(type);
    String name =
        format instanceof EnumFormat known && known.nameOf(hash) instanceof String it
            ? it
            : unknown(hash);
    return format != null && format.type == declared.raw() ? name : typed(nameOf(type), name);
  }

  private Object showRecord(Fields record, Declared declared) {
    var shown = new TreeMap<String, @Nullable Object>();
    NamedFormat stored = codec.registry.find(record.type());
    if (stored == null || stored.type != declared.raw()) {
      shown.put(TYPE, nameOf(record.type()));
    }
    // A class that was renamed has probably kept the names of its fields.
    NamedFormat likely = stored != null ? stored : formatOf(declared.raw()).orElse(null);
    record
        .fields()
        .headMap(ValueClassMarks.FIRST_TAG)
        .forEach(
            (tag, value) -> {
              if (likely instanceof RecordFormat format && format.has(tag)) {
                shown.put(
                    format.field(tag).name(),
                    show(value, declared.resolve(format.field(tag).genericType())));
              } else {
                shown.put(unknown(tag), show(value, Declared.OPEN));
              }
            });
    return shown;
  }

  private @Nullable Object showItems(Items container, Declared declared) {
    int kind = container.kind();
    List<@Nullable Object> items = new ArrayList<>();
    container
        .items()
        .forEach(
            it -> items.add(show(it, kind == ValueKind.MAP ? declared : declared.argument(0))));
    if (kind != kindOf(declared) && kind != ValueKind.LIST) {
      return typed(CONTAINERS.get(kind - ValueKind.OPTIONAL), items);
    } else if (kind == ValueKind.OPTIONAL) {
      return items.isEmpty()
          ? null
          : items.getFirst() != null ? items.getFirst() : raw(container.encode());
    } else if (kind != ValueKind.MAP || declared.argument(0).raw() != String.class) {
      return items;
    }
    var byKey = new TreeMap<String, @Nullable Object>();
    for (Object item : items) {
      if (!(item instanceof List<?> pair && pair.getFirst() instanceof String key)
          || key.startsWith("@")) {
        return items;
      }
      byKey.put(key, pair.getLast());
    }
    return byKey;
  }

  private ValueTree parse(@Nullable Object plain, Declared declared, String path) {
    if (plain instanceof Map<?, ?> map && map.keySet().equals(Set.of(BYTES))) {
      return ValueTree.parse(((Bytes) scalar(map.get(BYTES), Bytes.class, path)).toArray());
    } else if (declared.raw() == Optional.class) {
      return new Items(
          ValueKind.OPTIONAL,
          plain == null ? List.of() : List.of(parse(plain, declared.argument(0), path)));
    } else if (plain == null) {
      return new Leaf(Bytes.copyOf(new byte[] {ValueKind.NULL}));
    } else if (plain instanceof Map<?, ?> map && map.get(TYPE) instanceof String name) {
      return parseTyped(map, name, declared, path);
    } else if (formatOf(declared.raw()).orElse(null) instanceof NamedFormat format) {
      return parseNamed(plain, format, declared, path);
    } else if (PlainScalars.has(declared.raw())) {
      return leaf(scalar(plain, declared.raw(), path));
    } else if (plain instanceof List<?> || declared.raw() == Map.class) {
      return parseItems(plain, kindOf(declared), declared, path);
    } else if (plain instanceof String || plain instanceof Boolean) {
      return leaf(plain);
    }
    throw wrong(path, "needs its class as \"" + TYPE + "\"");
  }

  private ValueTree parseTyped(Map<?, ?> map, String name, Declared declared, String path) {
    if (PlainScalars.named(name).orElse(null) instanceof Class<?> type) {
      return leaf(scalar(map.get(VALUE), type, path));
    } else if (CONTAINERS.contains(name)) {
      return parseItems(
          map.get(VALUE), ValueKind.OPTIONAL + CONTAINERS.indexOf(name), declared, path);
    }
    NamedFormat format =
        formats.values().stream()
            .filter(it -> name.equals(it.type.getName()) || name.equals(nameOf(it.id)))
            .findAny()
            .orElseThrow(() -> wrong(path, "has the type " + name + ", which is not registered"));
    return parseNamed(format instanceof EnumFormat ? map.get(VALUE) : map, format, declared, path);
  }

  private ValueTree parseNamed(
      @Nullable Object plain, NamedFormat named, Declared declared, String path) {
    if (named instanceof EnumFormat constants) {
      int hash = ValueKind.hash(String.valueOf(plain));
      if (!constants.has(hash)) {
        throw wrong(path, "must be one of " + Arrays.toString(named.type.getEnumConstants()));
      }
      return new Constant(named.id, hash);
    }
    var format = (RecordFormat) named;
    List<String> names = format.tags().mapToObj(tag -> format.field(tag).name()).sorted().toList();
    if (!(plain instanceof Map<?, ?> given)
        || !given.keySet().containsAll(names)
        || !given.keySet().stream()
            .allMatch(key -> names.contains(key) || key.equals(TYPE) || isUnknown(key))) {
      throw wrong(path, "must be an object with exactly the fields " + names);
    }
    var fields = new TreeMap<Integer, ValueTree>();
    for (String name : names) {
      int tag = ValueKind.tag(name);
      Declared type = declared.resolve(format.field(tag).genericType());
      fields.put(tag, parse(given.get(name), type, path + "." + name));
    }
    for (Object key : given.keySet().stream().filter(PlainForm::isUnknown).toList()) {
      int tag = Integer.parseInt(key.toString().substring(1), 16);
      fields.putIfAbsent(
          tag,
          foreign
              .take(tag, given.get(key), field -> show(field, Declared.OPEN))
              .orElseThrow(
                  () ->
                      wrong(
                          path + "." + key,
                          "is another version's, and must stay as it is stored")));
    }
    format.addDefaultsTo(fields, true);
    return new Fields(named.id, fields);
  }

  private ValueTree parseItems(@Nullable Object plain, int kind, Declared declared, String path) {
    var items = new ArrayList<ValueTree>();
    Collection<?> given =
        switch (plain) {
          case List<?> list -> list;
          case Map<?, ?> map ->
              map.entrySet().stream().map(it -> Arrays.asList(it.getKey(), it.getValue())).toList();
          case null, default -> throw wrong(path, "must be an array");
        };
    for (Object item : given) {
      String at = path + "[" + items.size() + "]";
      if (kind != ValueKind.MAP) {
        items.add(parse(item, declared.argument(0), at));
      } else if (item instanceof List<?> pair && pair.size() == 2) {
        items.add(
            new Entry(
                parse(pair.getFirst(), declared.argument(0), at),
                parse(pair.getLast(), declared.argument(1), at)));
      } else {
        throw wrong(at, "must be an array of a key and a value");
      }
    }
    return new Items(kind, items);
  }

  private static int kindOf(Declared declared) {
    Class<?> raw = declared.raw();
    return raw == Optional.class
        ? ValueKind.OPTIONAL
        : raw == Set.class ? ValueKind.SET : raw == Map.class ? ValueKind.MAP : ValueKind.LIST;
  }

  private Optional<NamedFormat> formatOf(Class<?> type) {
    return Optional.ofNullable(formats.get(type));
  }

  /** The simple name, unless another class has that too. */
  private String nameOf(int type) {
    if (!(codec.registry.find(type) instanceof NamedFormat format)) {
      return unknown(type);
    }
    String simple = format.type.getSimpleName();
    boolean isShared =
        shared.contains(simple)
            || PlainScalars.named(simple).isPresent()
            || CONTAINERS.contains(simple);
    return isShared ? format.type.getName() : simple;
  }

  private Leaf leaf(Object value) {
    return new Leaf(Bytes.copyOf(codec.encode(value)));
  }

  private static Object scalar(@Nullable Object plain, Class<?> type, String path) {
    return Optional.ofNullable(plain)
        .flatMap(it -> PlainScalars.parse(it, type))
        .orElseThrow(() -> wrong(path, "is not of the type " + type.getSimpleName()));
  }

  private static Map<String, Object> typed(String type, Object value) {
    return new TreeMap<>(Map.of(TYPE, type, VALUE, value));
  }

  /** What {@link #parse} takes back as exactly these bytes. */
  public static Map<String, Object> raw(Bytes encoded) {
    return Map.of(BYTES, PlainScalars.show(encoded));
  }

  private static boolean isUnknown(Object key) {
    return key.toString().matches("#[0-9a-f]{1,6}");
  }

  private static String unknown(int hash) {
    return "#%x".formatted(hash);
  }

  private static IllegalArgumentException wrong(String path, String what) {
    return new IllegalArgumentException(path + " " + what);
  }
}
