package dev.troupe.cluster.codec;

import dev.troupe.process.message.Flaw;
import dev.troupe.process.message.Shape;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.TypeVariable;
import java.lang.reflect.WildcardType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The records and enums that one codec admits. No other class is ever loaded or made for a peer.
 */
final class Registry {
  private static final Set<Class<?>> BUILT_IN =
      Set.of(Object.class, List.class, Set.class, Map.class);

  private final Set<Class<?>> roots = new HashSet<>();
  private final Map<Integer, NamedFormat> admitted = new HashMap<>();

  /** The same, by open addressing on the id, so that a look-up takes no lock and boxes nothing. */
  private volatile @Nullable NamedFormat[] table = new NamedFormat[1];

  /** Whether one of its classes has {@linkplain RecordFormat#ambiguousTags such fields}. */
  volatile boolean tellsMissingFromOmitted;

  /** Whether one of its classes {@linkplain ValueClassMarks#needsMarks needs marks}. */
  volatile boolean needsMarks;

  synchronized void add(Class<?> root) {
    if (roots.contains(root)) {
      return;
    }
    checkRoot(root);
    Map<Integer, NamedFormat> grown = new HashMap<>(admitted);
    gather(root, root, new HashSet<>(), grown);
    if (grown.size() > admitted.size()) {
      admitted.putAll(grown);
      needsMarks =
          grown.values().stream()
              .anyMatch(it -> it instanceof RecordFormat record && record.marks.needsMarks());
      tellsMissingFromOmitted =
          grown.values().stream()
              .anyMatch(
                  it ->
                      it instanceof RecordFormat record
                          && record.ambiguousTags().findAny().isPresent());
      table = tabulate();
    }
    roots.add(root);
  }

  /** Refuses to write what a node with the same registrations would refuse to read. */
  void checkAdmitted(NamedFormat format) {
    if (find(format.id) != format) {
      throw new Flaw(
          "is a %s, which is not registered; add it, or its sealed interface, to the message types"
              .formatted(format.type.getName()));
    }
  }

  synchronized List<NamedFormat> all() {
    return admitted.values().stream().distinct().toList();
  }

  NamedFormat get(int id) {
    NamedFormat format = find(id);
    if (format == null) {
      throw DecodeException.unregistered(id);
    }
    return format;
  }

  @Nullable NamedFormat find(int id) {
    @Nullable NamedFormat[] slots = table;
    for (int probe = id; ; probe++) {
      NamedFormat format = slots[probe & (slots.length - 1)];
      if (format == null || format.id == id || format.hasId(id)) {
        return format;
      }
    }
  }

  private @Nullable NamedFormat[] tabulate() {
    @Nullable NamedFormat[] slots = new NamedFormat[Integer.highestOneBit(admitted.size()) * 8];
    for (var entry : admitted.entrySet()) {
      int probe = entry.getKey();
      while (slots[probe & (slots.length - 1)] != null) {
        probe++;
      }
      slots[probe & (slots.length - 1)] = entry.getValue();
    }
    return slots;
  }

  private static void checkRoot(Class<?> root) {
    if (Shape.of(root) instanceof Shape.Refused(String problem)
        && !root.isSealed()
        && !BUILT_IN.contains(root)) {
      throw new IllegalArgumentException(
          root.isInterface()
              ? root.getName() + " is not sealed; seal it, or register each of its records"
              : "A message type " + problem);
    }
  }

  private static void gather(
      Type type, Class<?> owner, Set<Type> visited, Map<Integer, NamedFormat> found) {
    if (!visited.add(type)) {
      return;
    }
    if (type instanceof Class<?> plain) {
      checkSendable(plain, owner);
    }
    if (type instanceof Class<?> plain && ValueWriters.of(plain) instanceof NamedFormat format) {
      for (int id : format.ids) {
        NamedFormat other = found.put(id, format);
        if (other != null && other != format) {
          throw new IllegalArgumentException(
              "%s and %s have the same name or id; rename one, or give it another @TypeName"
                  .formatted(other.type.getName(), format.type.getName()));
        }
      }
    }
    Class<?> naming = type instanceof Class<?> plain ? plain : owner;
    namedBy(type).forEach(next -> gather(next, naming, visited, found));
  }

  /**
   * An abstract type passes, since it may stand for one that can be sent. So does a {@code
   * Pid<Void>}.
   */
  private static void checkSendable(Class<?> type, Class<?> owner) {
    boolean isOpen =
        type == Object.class || (Modifier.isAbstract(type.getModifiers()) && !type.isArray());
    if (!isOpen && type != Void.class && Shape.of(type) instanceof Shape.Refused(String problem)) {
      throw new IllegalArgumentException("A part of " + owner.getName() + " " + problem);
    }
  }

  /** The enums that the fields of a record may hold, outside any other record. */
  static List<EnumFormat> enumsIn(RecordFormat record) {
    var enums = new ArrayList<EnumFormat>();
    var types = new ArrayList<Type>(namedBy(record.type));
    for (int next = 0; next < types.size(); next++) {
      Type type = types.get(next);
      if (!(type instanceof Class<?> plain
          && ValueWriters.of(plain) instanceof NamedFormat format)) {
        namedBy(type).stream().filter(named -> !types.contains(named)).forEach(types::add);
      } else if (format instanceof EnumFormat constants) {
        enums.add(constants);
      }
    }
    return enums;
  }

  private static List<? extends Type> namedBy(Type type) {
    return switch (type) {
      case Class<?> plain when Shape.of(plain) instanceof Shape.Composite composite ->
          composite.components().stream().map(component -> component.genericType()).toList();
      case Class<?> plain when plain.isSealed() -> List.of(plain.getPermittedSubclasses());
      case ParameterizedType generic ->
          joined(generic.getActualTypeArguments(), generic.getRawType());
      case WildcardType wildcard -> joined(wildcard.getUpperBounds(), wildcard.getLowerBounds());
      case TypeVariable<?> variable -> List.of(variable.getBounds());
      default -> List.of();
    };
  }

  private static List<Type> joined(Type[] first, Type... second) {
    return Stream.of(first, second).flatMap(Arrays::stream).toList();
  }
}
