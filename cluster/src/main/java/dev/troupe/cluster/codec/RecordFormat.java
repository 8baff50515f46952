package dev.troupe.cluster.codec;

import static java.lang.invoke.MethodType.methodType;

import dev.troupe.process.message.Component;
import dev.troupe.process.message.RecordCode;
import dev.troupe.process.message.Shape;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * The encoding of one record. Each direction is one composed method handle, which the JIT compiles
 * like code written for the class: nothing is boxed, and there is no array of arguments.
 */
final class RecordFormat extends NamedFormat {
  /** Ends a read that is {@linkplain Input#onlyPlain only for plain records}. */
  static final DecodeException NOT_PLAIN = new DecodeException("A record has code of its own");

  private final boolean plain;
  private final MethodHandle writeFields;
  private final MethodHandle readFields;
  private final Map<Integer, Component> components = new HashMap<>();

  RecordFormat(Shape.Composite shape) {
    super(shape.type());
    List<Component> byTag =
        shape.components().stream().sorted(Comparator.comparingInt(RecordFormat::tag)).toList();
    if (byTag.stream().mapToInt(RecordFormat::tag).distinct().count() < byTag.size()) {
      throw new IllegalArgumentException(
          "Two fields of " + type.getName() + " have the same tag; rename the newer one");
    }
    byTag.forEach(component -> components.put(tag(component), component));
    plain = RecordCode.of(type).isPlain() && initialize(type);
    writeFields = writer(byTag);
    readFields = reader(shape, byTag);
  }

  @Override
  public void write(Output out, Object value, Codec codec, int depth) {
    codec.registry.checkAdmitted(this);
    out.writeByte(Kind.RECORD).writeInt(id);
    try {
      writeFields.invokeExact(out, value, codec, Writers.deeper(depth));
    } catch (RuntimeException | Error unchecked) {
      throw unchecked;
    } catch (Throwable impossible) {
      throw new AssertionError(impossible);
    }
    out.writeByte(Kind.END);
  }

  @Override
  Object read(int kind, Input in, Codec codec, int depth) {
    checkKind(kind, Kind.RECORD);
    if (!plain && in.onlyPlain) {
      throw NOT_PLAIN;
    }
    Object record;
    try {
      record = (Object) readFields.invokeExact(in, codec, Readers.deeper(depth));
    } catch (DecodeException | OutOfMemoryError passed) {
      throw passed;
    } catch (Throwable refusal) {
      throw new DecodeException("The constructor of " + type.getName() + " refused", refusal);
    }
    Skipper.skipFields(in, depth);
    return record;
  }

  @Override
  boolean isPlain() {
    return plain;
  }

  /** Runs a class's static initializer now, so that no reader has to. */
  private static boolean initialize(Class<?> type) {
    try {
      return Class.forName(type.getName(), true, type.getClassLoader()) == type;
    } catch (ClassNotFoundException | LinkageError _) {
      return false;
    }
  }

  /** Whether it has a field with this tag. */
  boolean has(int tag) {
    return components.containsKey(tag);
  }

  IntStream tags() {
    return components.keySet().stream().mapToInt(tag -> tag);
  }

  Class<?> typeOf(int tag) {
    return Objects.requireNonNull(components.get(tag)).type();
  }

  String nameOf(int tag) {
    return type.getSimpleName() + "." + Objects.requireNonNull(components.get(tag)).name();
  }

  /** Whether a field that was not written reads as something empty, and not as null. */
  boolean isEmptyByDefault(int tag) {
    return Expected.absent(Objects.requireNonNull(components.get(tag)).type()) != null;
  }

  /** Throws if it has a field with this tag, whose default is of another kind. */
  void checkDefault(int tag, int kind) {
    if (components.get(tag) instanceof Component field
        && Expected.kindOfDefault(field.type()) != kind) {
      throw new DecodeException(
          nameOf(tag) + " holds something that is no " + field.type().getName());
    }
  }

  /** Gives each field that is not among these its default. */
  void addDefaultsTo(Map<Integer, Tree> fields) {
    components.forEach(
        (tag, field) ->
            fields.putIfAbsent(tag, new Tree.Default(Expected.kindOfDefault(field.type()))));
  }

  private static int tag(Component component) {
    return Kind.tag(component.name());
  }

  private static MethodHandle writer(List<Component> byTag) {
    MethodHandle all = MethodHandles.empty(FieldWriters.TYPE);
    for (Component component : byTag) {
      all = MethodHandles.foldArguments(FieldWriters.of(component), all);
    }
    return all;
  }

  /** Gives the constructor its arguments in the order of their tags, and reads them in turn. */
  private static MethodHandle reader(Shape.Composite shape, List<Component> byTag) {
    MethodHandle all =
        MethodHandles.permuteArguments(
            constructor(shape),
            methodType(Object.class, types(byTag)).appendParameterTypes(FieldReaders.PARAMETERS),
            shape.components().stream().mapToInt(byTag::indexOf).toArray());
    // The fold that is added last runs first.
    for (int index = byTag.size() - 1; index >= 0; index--) {
      all = MethodHandles.foldArguments(all, index, FieldReaders.of(shape, byTag.get(index)));
    }
    return all;
  }

  private static MethodHandle constructor(Shape.Composite shape) {
    Class<?>[] parameters = types(shape.components());
    try {
      Constructor<?> canonical = shape.type().getDeclaredConstructor(parameters);
      MethodHandles.Lookup lookup =
          canonical.trySetAccessible() ? MethodHandles.lookup() : MethodHandles.publicLookup();
      return lookup
          .unreflectConstructor(canonical)
          .asFixedArity()
          .asType(methodType(Object.class, parameters));
    } catch (ReflectiveOperationException denied) {
      throw new IllegalArgumentException(
          "%s cannot be constructed; make it public in an exported package, or open %s"
              .formatted(shape.type().getName(), shape.type().getPackageName()),
          denied);
    }
  }

  private static Class<?>[] types(List<Component> components) {
    return components.stream().map(Component::type).toArray(Class<?>[]::new);
  }
}
