package dev.troupe.cluster.codec;

import dev.troupe.process.Bytes;
import dev.troupe.process.message.KotlinValueClasses;
import dev.troupe.process.message.Shape;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalInt;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Says of each property of a Kotlin class which value class it has, or that it has none. Its bytes
 * are only those of the wrapped value, so 5,000 milliseconds would pass for a {@code Duration}.
 *
 * <p>A mark has the form of a field at its {@linkplain ValueKind#DEFAULT default}, with a tag above
 * those of all true fields, and a byte of the class's id in place of the kind. So it is skipped
 * where its property is, needs no place in another version's write, and is among the {@link
 * OmittedFields} of a key. A Java record has no value class, and says so by its last byte. A value
 * with neither, as those of format 7 and before, is not checked.
 *
 * <p>A pid's bytes do not show its type either, and a message to it is read with no type in mind.
 * So a field with a pid that takes whole numbers, or scalars within a generic type, has a mark of
 * those, in either language.
 */
final class ValueClassMarks {
  private static final int FIRST_TAG = 0x80_0000;

  /** The mark that stands for {@link ValueKind#END_OF_JAVA} in a {@link ValueTree}. */
  static final int OF_JAVA = ValueKind.END_OF_JAVA << 2 * Byte.SIZE;

  private static final String CHANGED = " has changed its type to, from or between value classes";

  /** With this many, each scalar has a code of its own. */
  private static final int SCALAR_CODES = 254;

  private record Mark(int content, String property, boolean isOfPid) {}

  private final SortedMap<Integer, Mark> byTag = new TreeMap<>();

  /** The properties that have a value class, by their fields' tags. */
  private final Map<Integer, String> wrapped = new HashMap<>();

  private final boolean isKotlins;
  private final SortedMap<Integer, Mark> written;
  private final Bytes encoded;

  ValueClassMarks(Shape.Composite shape) {
    Map<Integer, Class<?>> classes =
        shape.isKotlins() ? KotlinValueClasses.in(shape.type()) : Map.of();
    for (int index = 0; index < shape.components().size(); index++) {
      String name = shape.components().get(index).name();
      // The first byte is zero only for a property without one, which needs no further mark.
      int id =
          classes.get(index) instanceof Class<?> type
              ? ValueKind.hash(TypeNames.of(type).getFirst()) | 1
              : 0;
      if (id != 0) {
        wrapped.put(ValueKind.tag(name), shape.type().getSimpleName() + "." + name);
      }
      for (int part = 0; part < (id == 0 ? 1 : Integer.BYTES); part++) {
        byTag.merge(
            FIRST_TAG | ValueKind.tag(name + " " + part) >> 1,
            new Mark(
                id >>> part * Byte.SIZE & 0xFF, shape.type().getSimpleName() + "." + name, false),
            (_, _) -> null);
      }
      OptionalInt taken =
          Expected.of(shape.components().get(index).genericType(), name)
              .scalarsSentToPids()
              .mapToInt(scalar -> Math.floorMod(scalar.name().hashCode(), SCALAR_CODES))
              .reduce((all, next) -> all * 23 + next);
      if (taken.isPresent()) {
        byTag.merge(
            FIRST_TAG | ValueKind.tag(name + " takes") >> 1,
            new Mark(taken.getAsInt() & 0xFF, shape.type().getSimpleName() + "." + name, true),
            (_, _) -> null);
      }
    }
    isKotlins = shape.isKotlins();
    written = new TreeMap<>(byTag);
    written.values().removeIf(mark -> !isKotlins && !mark.isOfPid);
    var out = new Output();
    written.forEach(
        (tag, mark) -> out.writeInt(tag << Byte.SIZE | ValueKind.DEFAULT).writeByte(mark.content));
    encoded = Bytes.copyOf(out.toArray());
  }

  /** Writes what follows the fields of a value. */
  void writeRest(Output out) {
    if (encoded.length() > 0) {
      out.write(encoded);
    }
    out.writeByte(isKotlins ? ValueKind.END : ValueKind.END_OF_JAVA);
  }

  /** Passes over the rest of a record whose fields begin at {@code start}, and checks its marks. */
  void readRest(Input in, int start, int depth) {
    while (!ValueKind.isEnd(in.peekByte())) {
      int header = in.readInt();
      if ((header & 0xFF) == ValueKind.DEFAULT) {
        check(header >>> Byte.SIZE, in.readByte());
      } else {
        Skipper.skip(header & 0xFF, in, ValueReaders.deeper(depth));
      }
    }
    if (in.readByte() == ValueKind.END_OF_JAVA && !wrapped.isEmpty()) {
      Input again = new Input().wrap(in.array(), start, in.advance(0) - start);
      while (!ValueKind.isEnd(again.peekByte())) {
        int header = again.readInt();
        checkFieldOfJava(header >>> Byte.SIZE);
        Skipper.skip(header & 0xFF, again, ValueReaders.deeper(depth));
      }
    }
  }

  boolean hasValueClass() {
    return !wrapped.isEmpty();
  }

  /** Throws if a field that a Java record had has a value class here. */
  void checkFieldOfJava(int tag) {
    if (wrapped.get(tag) instanceof String property) {
      throw new DecodeException(property + CHANGED);
    }
  }

  void check(int tag, int content) {
    if (byTag.get(tag) instanceof Mark own && own.content != content) {
      throw new DecodeException(
          own.property + (own.isOfPid ? " is a pid that takes values of another type" : CHANGED));
    }
  }

  /** A Java record cannot speak for a Kotlin version's fields, so beside those it marks its own. */
  void addTo(Map<Integer, ValueTree> fields, boolean isRestOfJava) {
    boolean isAllJava = !isKotlins && isRestOfJava;
    (isAllJava ? written : byTag)
        .forEach((tag, mark) -> fields.put(tag, new ValueTree.Default(mark.content)));
    if (isAllJava) {
      fields.put(OF_JAVA, new ValueTree.Default(0));
    }
  }
}
