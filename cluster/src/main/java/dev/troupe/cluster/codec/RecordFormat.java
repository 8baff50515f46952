package dev.troupe.cluster.codec;

import static java.lang.invoke.MethodType.methodType;

import dev.troupe.process.InvalidMessageException;
import dev.troupe.process.RemovedFields;
import dev.troupe.process.message.Component;
import dev.troupe.process.message.Messages;
import dev.troupe.process.message.RecordCode;
import dev.troupe.process.message.Shape;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The encoding of one record. Each direction is one composed method handle, which the JIT compiles
 * like code written for the class: nothing is boxed, and there is no array of arguments.
 */
final class RecordFormat extends NamedFormat {
  /** Ends a read that is {@linkplain Input#onlyPlain only for plain records}. */
  static final DecodeException NOT_PLAIN = new DecodeException("A record has code of its own");

  private final boolean plain;
  private final boolean mayReadOtherwise;
  private final boolean isGeneric;
  private final boolean hasDefaultArguments;
  final ValueClassMarks marks;
  private final MethodHandle writeFields;
  private final MethodHandle readFields;
  private final Map<Integer, Component> components = new HashMap<>();
  private final Set<Integer> removed = new HashSet<>();

  RecordFormat(Shape.Composite shape, Construction construction) {
    super(shape.type(), Optional.empty());
    List<Component> byTag =
        shape.components().stream().sorted(Comparator.comparingInt(RecordFormat::tag)).toList();
    if (byTag.stream().mapToInt(RecordFormat::tag).distinct().count() < byTag.size()) {
      throw new IllegalArgumentException(
          "Two fields of " + type.getName() + " have the same tag; rename the newer one");
    }
    byTag.forEach(component -> components.put(tag(component), component));
    if (type.getAnnotation(RemovedFields.class) instanceof RemovedFields declared) {
      List.of(declared.value()).forEach(this::addRemoved);
    }
    plain = type.isRecord() && RecordCode.of(type).isPlain() && initialize(type);
    isGeneric = type.getTypeParameters().length > 0;
    hasDefaultArguments = construction.masks() > 0;
    marks = new ValueClassMarks(shape);
    mayReadOtherwise = !plain || !RecordCode.of(type).keepsArguments() || isGeneric;
    writeFields = writer(shape, byTag);
    readFields = reader(shape, byTag, construction);
  }

  @Override
  public void write(Output out, Object value, Codec codec, int depth) {
    codec.registry.checkAdmitted(this);
    out.mayReadOtherwise |= mayReadOtherwise;
    out.writeByte(ValueKind.RECORD).writeInt(id);
    try {
      writeFields.invokeExact(out, value, codec, ValueWriters.deeper(depth));
    } catch (RuntimeException | Error unchecked) {
      throw unchecked;
    } catch (Throwable impossible) {
      throw new AssertionError(impossible);
    }
    if (out.isBrief) {
      out.writeByte(ValueKind.END);
    } else {
      marks.writeRest(out, value);
    }
  }

  @Override
  Object read(int kind, Input in, Expected expected, Codec codec, int depth) {
    checkKind(kind, ValueKind.RECORD);
    if (!plain && in.onlyPlain) {
      throw NOT_PLAIN;
    }
    Expected outer = in.owner;
    if (isGeneric) {
      in.owner = expected.as(type);
    }
    int start = in.advance(0);
    int defaultArguments = in.defaultArguments;
    Object record;
    try {
      record = (Object) readFields.invokeExact(in, codec, ValueReaders.deeper(depth));
    } catch (DecodeException | OutOfMemoryError passed) {
      throw passed;
    } catch (Throwable refusal) {
      throw new DecodeException("The constructor of " + type.getName() + " refused", refusal);
    } finally {
      in.owner = outer;
    }
    try {
      marks.readRest(in, start, depth);
    } catch (DecodeException otherMarks) {
      return read(kind, withTwins(in, start, depth, otherMarks), expected, codec, depth);
    }
    return hasDefaultArguments && in.defaultArguments != defaultArguments ? frozen(record) : record;
  }

  /** Passes over the record, and gives a copy of it that has its {@link TwinMarks twins}. */
  private Input withTwins(Input in, int start, int depth, DecodeException ifNone) {
    in.wrap(in.array(), start, in.advance(0) + in.remaining() - start);
    Skipper.skipFields(in, depth);
    byte[] copy = Arrays.copyOfRange(in.array(), start, in.advance(0));
    if (!marks.twins.putTwinsInto(copy, depth)) {
      throw ifNone;
    }
    return in.like(copy);
  }

  /** A default argument's collections are Kotlin's own, which no sender has copied. */
  private static Object frozen(Object record) {
    try {
      return Messages.frozen(record);
    } catch (InvalidMessageException _) {
      return record; // It is still a value, for the check to refuse where it is a message.
    }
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

  private void addRemoved(String name) {
    int tag = ValueKind.tag(name);
    if (has(tag)) {
      throw new IllegalArgumentException(
          "%s would read the values of the removed field '%s'; give it another name"
              .formatted(nameOf(tag), name));
    }
    removed.add(tag);
  }

  /** Whether it is declared to have lost the field with this tag. */
  boolean hasRemoved(int tag) {
    return removed.contains(tag);
  }

  /** Whether it has a field with this tag. */
  boolean has(int tag) {
    return components.containsKey(tag);
  }

  /** The fields that may read otherwise if the writer lacked them than if a key left them out. */
  IntStream ambiguousTags() {
    return tags().filter(this::isAmbiguous);
  }

  boolean isAmbiguous(int tag) {
    return has(tag) && (hasDefaultArguments || typeOf(tag) == Collection.class);
  }

  IntStream tags() {
    return components.keySet().stream().mapToInt(tag -> tag);
  }

  Class<?> typeOf(int tag) {
    return Objects.requireNonNull(components.get(tag)).type();
  }

  Component field(int tag) {
    return Objects.requireNonNull(components.get(tag));
  }

  String nameOf(int tag) {
    return type.getSimpleName() + "." + Objects.requireNonNull(components.get(tag)).name();
  }

  /** Throws if it has a field with this tag, whose default is of another kind. */
  void checkDefault(int tag, int kind) {
    marks.check(tag, kind);
    if (components.get(tag) instanceof Component field
        && Expected.kindOfDefault(field.type()) != kind) {
      throw new DecodeException(
          nameOf(tag) + " holds something that is no " + field.type().getName());
    }
  }

  /** Gives each field that is not among these its default. */
  void addDefaultsTo(Map<Integer, ValueTree> fields, boolean isRestOfJava) {
    marks.addTo(fields, isRestOfJava || components.keySet().containsAll(fields.keySet()));
    components.forEach(
        (tag, field) ->
            fields.putIfAbsent(tag, new ValueTree.Default(Expected.kindOfDefault(field.type()))));
  }

  private static int tag(Component component) {
    return ValueKind.tag(component.name());
  }

  private static MethodHandle writer(Shape.Composite shape, List<Component> byTag) {
    MethodHandle all = MethodHandles.empty(FieldWriters.TYPE);
    for (Component component : byTag) {
      all = MethodHandles.foldArguments(FieldWriters.of(shape, component), all);
    }
    return all;
  }

  /** Gives the constructor its arguments in the order of their tags, and reads them in turn. */
  private static MethodHandle reader(
      Shape.Composite shape, List<Component> byTag, Construction construction) {
    int masks = construction.masks();
    var readers = new ArrayList<MethodHandle>();
    IntStream.range(0, masks).forEach(mask -> readers.add(FieldReaders.ofMask(shape, mask)));
    byTag.forEach(component -> readers.add(FieldReaders.of(shape, component)));
    MethodHandle constructor = construction.handle();
    MethodHandle all =
        MethodHandles.permuteArguments(
            constructor.asType(constructor.type().changeReturnType(Object.class)),
            methodType(
                    Object.class,
                    readers.stream().<Class<?>>map(each -> each.type().returnType()).toList())
                .appendParameterTypes(FieldReaders.PARAMETERS),
            IntStream.concat(
                    shape.components().stream().mapToInt(each -> masks + byTag.indexOf(each)),
                    IntStream.range(0, masks))
                .toArray());
    // The fold that is added last runs first.
    for (int index = readers.size() - 1; index >= 0; index--) {
      all = MethodHandles.foldArguments(all, index, readers.get(index));
    }
    return all;
  }
}
