package dev.troupe.cluster.codec;

import dev.troupe.process.InvalidMessageException;
import dev.troupe.process.message.Component;
import dev.troupe.process.message.Flaw;
import dev.troupe.process.message.Shape;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tries the bytes of a value before they are stored. Reading runs the application's constructors
 * and codecs, so nothing else can tell whether it gives that value again.
 */
final class ReadBack {
  private ReadBack() {}

  /**
   * @param read decodes the value's bytes
   * @throws InvalidMessageException if that fails, or gives another value
   */
  static void check(Codec codec, Object value, Supplier<Object> read) {
    try {
      Object copy = read.get();
      // A class with a codec may lack an equals. Then no two copies are equal, and only bytes tell.
      if (!copy.equals(value) && (copy.equals(read.get()) || hasOtherBytes(codec, value, copy))) {
        throw difference(value, copy).in(value);
      }
    } catch (DecodeException unreadable) {
      throw new Flaw("could never be read again: " + unreadable.getMessage()).in(value);
    }
  }

  /** The bytes of a codec that varies them, as by encrypting, tell nothing. */
  private static boolean hasOtherBytes(Codec codec, Object value, Object copy) {
    byte[] bytes = codec.encode(value);
    return !Arrays.equals(bytes, codec.encode(copy)) && Arrays.equals(bytes, codec.encode(value));
  }

  private static Flaw difference(@Nullable Object value, @Nullable Object copy) {
    if (value != null
        && value.getClass().isInstance(copy)
        && Shape.of(value.getClass()) instanceof Shape.Composite(_, List<Component> fields)) {
      for (Component field : fields) {
        Object written = field.of(value);
        Object read = field.of(Objects.requireNonNull(copy));
        if (!Objects.equals(written, read)) {
          return difference(written, read).under("." + field.name());
        }
      }
    }
    return new Flaw(
        "would be read as another value; a constructor or codec must leave a stored value as it is");
  }
}
