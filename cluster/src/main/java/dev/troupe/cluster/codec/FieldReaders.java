package dev.troupe.cluster.codec;

import static java.lang.invoke.MethodType.methodType;

import dev.troupe.process.message.Component;
import dev.troupe.process.message.Shape;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Reads one field of a record, or gives its default. Writer and reader both go by rising tag, so
 * the fields are matched like two sorted lists.
 */
@SuppressWarnings("unused") // The methods are found by name.
final class FieldReaders {
  /** The input, the codec and the depth. */
  static final List<Class<?>> PARAMETERS = List.of(Input.class, Codec.class, int.class);

  private static final int ABSENT = -1;

  /** A record, so that the JIT takes its fields for constants. */
  private record Field(
      int tag,
      String name,
      Expected expected,
      @Nullable Object absent,
      int kindOfDefault,
      boolean isGeneric) {
    /**
     * Passes over unknown fields. Returns the kind of this field's value, which comes next, or
     * {@link #ABSENT} if it is to have its default.
     */
    int seek(Input in, int depth) {
      while (!ValueKind.isEnd(in.peekByte())) {
        int header = in.peekInt();
        int found = header >>> Byte.SIZE;
        if (found > tag) {
          break;
        }
        in.advance(Integer.BYTES);
        if (found == tag) {
          return (header & 0xFF) == ValueKind.DEFAULT ? readDefault(in) : header & 0xFF;
        }
        Skipper.skip(header & 0xFF, in, depth);
      }
      return ABSENT;
    }

    private int readDefault(Input in) {
      if (in.readByte() != kindOfDefault) {
        throw changed();
      }
      return kindOfDefault == ValueKind.NULL ? ValueKind.NULL : ABSENT;
    }

    DecodeException changed() {
      return new DecodeException(name + " holds something that is no " + expected.type().getName());
    }
  }

  private FieldReaders() {}

  static MethodHandle of(Shape.Composite owner, Component component) {
    Class<?> type = component.type();
    String fullName = owner.type().getSimpleName() + "." + component.name();
    Expected expected = Expected.of(component.genericType(), fullName);
    Field field =
        new Field(
            ValueKind.tag(component.name()),
            fullName,
            expected,
            Expected.absent(type),
            Expected.kindOfDefault(type),
            expected.hasVariable());
    Class<?> read = type.isPrimitive() ? type : Object.class;
    String name = read.getSimpleName().toLowerCase(Locale.ROOT) + "Field";
    return find(name, read, field).asType(methodType(type, PARAMETERS));
  }

  /** Looks ahead for one of the {@linkplain Construction#masks masks} of a constructor. */
  static MethodHandle ofMask(Shape.Composite owner, int mask) {
    int[] tags =
        owner.components().stream()
            .skip((long) mask * Integer.SIZE)
            .limit(Integer.SIZE)
            .mapToInt(each -> ValueKind.tag(each.name()))
            .toArray();
    return find(owner.type().isRecord() ? "unwrittenInRecord" : "unwritten", int.class, tags);
  }

  private static MethodHandle find(String name, Class<?> result, Object first) {
    try {
      return MethodHandles.lookup()
          .findStatic(
              FieldReaders.class,
              name,
              methodType(result, PARAMETERS).insertParameterTypes(0, first.getClass()))
          .bindTo(first);
    } catch (ReflectiveOperationException missing) {
      throw new LinkageError(name, missing);
    }
  }

  private static int unwrittenInRecord(int[] tags, Input in, Codec codec, int depth) {
    return in.isKey ? 0 : unwritten(tags, in, codec, depth);
  }

  private static int unwritten(int[] tags, Input in, Codec codec, int depth) {
    int mask = -1;
    Input ahead = new Input().wrap(in.array(), in.advance(0), in.remaining());
    while (!ValueKind.isEnd(ahead.peekByte())) {
      int header = ahead.readInt();
      Skipper.skip(header & 0xFF, ahead, depth);
      for (int bit = 0; bit < tags.length; bit++) {
        mask &= tags[bit] == header >>> Byte.SIZE ? ~(1 << bit) : -1;
      }
    }
    in.defaultArguments += Integer.numberOfTrailingZeros(mask) < tags.length ? 1 : 0;
    return mask;
  }

  private static @Nullable Object objectField(Field field, Input in, Codec codec, int depth) {
    int kind = field.seek(in, depth);
    if (kind == ABSENT) {
      // A Collection's stored default is null, so that is what a key has left out.
      return field.expected.type() == Collection.class && !in.isKey ? List.of() : field.absent;
    }
    if (field.isGeneric) {
      return ValueReaders.readChecked(kind, in, field.expected.within(in.owner), codec, depth);
    }
    Object value =
        kind == ValueKind.UTF8
            ? Text.read(in)
            : ValueReaders.read(kind, in, field.expected, codec, depth);
    if (value != null && !field.expected.type().isInstance(value)) {
      throw field.changed();
    }
    return value;
  }

  private static boolean booleanField(Field field, Input in, Codec codec, int depth) {
    return switch (field.seek(in, depth)) {
      case ValueKind.TRUE -> true;
      case ValueKind.FALSE, ABSENT -> false;
      default -> throw field.changed();
    };
  }

  private static byte byteField(Field field, Input in, Codec codec, int depth) {
    return (byte) whole(field, in, depth, Byte.MIN_VALUE, Byte.MAX_VALUE);
  }

  private static short shortField(Field field, Input in, Codec codec, int depth) {
    return (short) whole(field, in, depth, Short.MIN_VALUE, Short.MAX_VALUE);
  }

  private static char charField(Field field, Input in, Codec codec, int depth) {
    return switch (field.seek(in, depth)) {
      case ValueKind.CHARACTER -> (char) in.readSigned();
      case ABSENT -> 0;
      default -> throw field.changed();
    };
  }

  private static int intField(Field field, Input in, Codec codec, int depth) {
    return (int) whole(field, in, depth, Integer.MIN_VALUE, Integer.MAX_VALUE);
  }

  private static long longField(Field field, Input in, Codec codec, int depth) {
    return whole(field, in, depth, Long.MIN_VALUE, Long.MAX_VALUE);
  }

  /** Takes any whole number that fits, so that a field can grow from an int to a long. */
  private static long whole(Field field, Input in, int depth, long least, long most) {
    int kind = field.seek(in, depth);
    if (kind == ABSENT) {
      return 0;
    }
    if (kind == ValueKind.WHOLE || ValueKind.hasWidth(kind)) {
      long value = in.readSigned();
      if (value >= least && value <= most) {
        return value;
      }
    }
    throw field.changed();
  }

  private static float floatField(Field field, Input in, Codec codec, int depth) {
    return switch (field.seek(in, depth)) {
      case ValueKind.FLOAT -> Float.intBitsToFloat(in.readInt());
      case ABSENT -> 0;
      default -> throw field.changed();
    };
  }

  private static double doubleField(Field field, Input in, Codec codec, int depth) {
    return switch (field.seek(in, depth)) {
      case ValueKind.DOUBLE -> Double.longBitsToDouble(in.readLong());
      case ABSENT -> 0;
      default -> throw field.changed();
    };
  }
}
