package dev.troupe.cluster.codec;

import static java.lang.invoke.MethodType.methodType;

import dev.troupe.process.message.Component;
import dev.troupe.process.message.Flaw;
import dev.troupe.process.message.Shape;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Writes one field of a record. */
@SuppressWarnings("unused") // The methods are found by name.
final class FieldWriters {
  /** Takes the output, the record, the codec and the depth. */
  static final MethodType TYPE =
      methodType(void.class, Output.class, Object.class, Codec.class, int.class);

  private static final Map<Class<?>, Integer> WHOLE_NUMBERS =
      Map.of(
          byte.class, ValueKind.WHOLE,
          short.class, ValueKind.WHOLE,
          char.class, ValueKind.CHARACTER,
          int.class, ValueKind.WHOLE,
          long.class, ValueKind.WHOLE);
  private static final Set<Class<?>> BOXED_WHOLE_NUMBERS =
      Set.of(Byte.class, Short.class, Integer.class, Long.class);
  private static final Set<Class<?>> DECODED_COLLECTIONS =
      Set.of(Collection.class, List.class, Set.class, Map.class);

  /**
   * A record, so that the JIT takes its fields for constants.
   *
   * @param spellsOutZero whether a zero or an empty value is written like any other. A default may
   *     be left out on its way, and a Kotlin class would then read its default argument, and a null
   *     {@code Collection} be empty. Stored keys also have the empty bytes of a codec
   * @param isOfRecord if so it is not spelled out in a key, which has the same bytes in either
   *     language
   */
  private record Field(
      int tag,
      String step,
      @Nullable Object absent,
      int kindOfDefault,
      boolean spellsOutZero,
      boolean isOfRecord) {
    void writeTag(Output out) {
      out.writeInt(tag << Byte.SIZE).resize(out.size() - 1);
    }

    void writeDefault(Output out) {
      if (spellsOutZero && !(isOfRecord && out.isKey)) {
        out.writeInt(tag << Byte.SIZE | kindOfDefault);
        switch (kindOfDefault) {
          case ValueKind.NULL, ValueKind.FALSE -> {}
          case ValueKind.FLOAT -> out.writeInt(0);
          case ValueKind.DOUBLE -> out.writeLong(0);
          default -> out.writeVarint(0);
        }
      } else if (!out.isBrief) {
        out.writeInt(tag << Byte.SIZE | ValueKind.DEFAULT).writeByte(kindOfDefault);
      }
    }
  }

  private FieldWriters() {}

  static MethodHandle of(Shape.Composite owner, Component component) {
    Class<?> type = component.type();
    Field field =
        new Field(
            ValueKind.tag(component.name()),
            "." + component.name(),
            Expected.absent(type),
            Expected.kindOfDefault(type),
            !owner.type().isRecord() || owner.isKotlins() || type == Collection.class,
            owner.type().isRecord());
    MethodHandle write = writerFor(type, field);
    MethodHandle getter =
        component.getter().asType(methodType(write.type().parameterType(1), Object.class));
    return MethodHandles.dropArgumentsToMatch(
        MethodHandles.filterArguments(write, 1, getter), 0, TYPE.parameterList(), 0);
  }

  private static MethodHandle writerFor(Class<?> type, Field field) {
    Integer kind = WHOLE_NUMBERS.get(type);
    if (kind != null) {
      return MethodHandles.insertArguments(find("whole", field, long.class, int.class), 2, kind);
    }
    if (BOXED_WHOLE_NUMBERS.contains(type)) {
      return find("boxed", field, Number.class);
    }
    if (type.isPrimitive() || type == String.class) {
      return find("write", field, type);
    }
    boolean collection =
        Collection.class.isAssignableFrom(type) || Map.class.isAssignableFrom(type);
    return collection && !DECODED_COLLECTIONS.contains(type)
        ? find("refuse", field, Object.class)
        : find("write", field, Object.class, Codec.class, int.class);
  }

  private static MethodHandle find(String name, Field field, Class<?>... rest) {
    MethodType type = methodType(void.class, Field.class, Output.class).appendParameterTypes(rest);
    try {
      return MethodHandles.lookup().findStatic(FieldWriters.class, name, type).bindTo(field);
    } catch (ReflectiveOperationException missing) {
      throw new LinkageError(name, missing);
    }
  }

  private static void whole(Field field, Output out, long value, int kind) {
    if (value != 0) {
      out.writeInt(field.tag << Byte.SIZE | kind).writeSigned(value);
    } else {
      field.writeDefault(out);
    }
  }

  private static void boxed(Field field, Output out, @Nullable Number value) {
    if (value == null) {
      out.writeInt(field.tag << Byte.SIZE | ValueKind.NULL);
    } else {
      whole(field, out, value.longValue(), ValueKind.WHOLE);
    }
  }

  private static void write(Field field, Output out, boolean value) {
    if (value) {
      out.writeInt(field.tag << Byte.SIZE | ValueKind.TRUE);
    } else {
      field.writeDefault(out);
    }
  }

  private static void write(Field field, Output out, float value) {
    int bits = Float.floatToIntBits(value);
    if (bits != 0) {
      out.writeInt(field.tag << Byte.SIZE | ValueKind.FLOAT).writeInt(bits);
    } else {
      field.writeDefault(out);
    }
  }

  private static void write(Field field, Output out, double value) {
    long bits = Double.doubleToLongBits(value);
    if (bits != 0) {
      out.writeInt(field.tag << Byte.SIZE | ValueKind.DOUBLE).writeLong(bits);
    } else {
      field.writeDefault(out);
    }
  }

  private static void write(Field field, Output out, @Nullable String value) {
    if (value == null) {
      out.writeInt(field.tag << Byte.SIZE | ValueKind.NULL);
    } else if (!value.isEmpty()) {
      field.writeTag(out);
      Text.write(out, value);
    } else {
      field.writeDefault(out);
    }
  }

  private static void write(
      Field field, Output out, @Nullable Object value, Codec codec, int depth) {
    if (!Objects.equals(field.absent, value)) {
      field.writeTag(out);
      ValueWriters.writeUnder(field.step, out, value, codec, depth);
    } else {
      field.writeDefault(out);
    }
  }

  private static void refuse(Field field, Output out, @Nullable Object value) {
    throw new Flaw("is declared as a special collection; declare it as a List, Set or Map")
        .under(field.step);
  }
}
