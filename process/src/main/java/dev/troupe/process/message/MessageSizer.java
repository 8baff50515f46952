package dev.troupe.process.message;

import dev.troupe.process.Bytes;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Checks and weighs the values of one class.
 *
 * <p>Parts may be shared, so a small message can have exponentially many paths. The quick walk
 * allocates nothing and gives up past {@link #QUICK_LIMIT}; the careful one remembers the heavy
 * parts that it has seen. Every step adds weight, so both are bounded.
 */
final class MessageSizer {
  static final long QUICK_LIMIT = 256 << 10;

  /** A view keeps all of its list alive, and does not tell how much that is. */
  private static final Class<?> VIEW_OF_A_LIST = List.of(1, 2, 3).subList(0, 2).getClass();

  private static final Shape VIEW =
      new Shape.Refused("is a subList, which keeps its whole list alive; use List.copyOf");

  private static final int SHORT_STRING = 512;

  private static final ClassValue<MessageSizer> SIZERS =
      new ClassValue<>() {
        @Override
        protected MessageSizer computeValue(Class<?> type) {
          return new MessageSizer(type == VIEW_OF_A_LIST ? VIEW : Shape.of(type));
        }
      };

  private final Shape shape;
  private final int base;
  private final boolean fixed;
  private final @Nullable RecordSizer record;

  private MessageSizer(Shape shape) {
    this.shape = shape;
    this.record = shape instanceof Shape.Composite composite ? new RecordSizer(composite) : null;
    this.base =
        switch (shape) {
          case Scalar scalar -> scalar.weight;
          case Shape.Handle _ -> Opaque.USUAL_BYTES;
          case Shape.Container _, Shape.Coded _ -> 32;
          case Shape.Composite _, Shape.Constants _, Shape.Refused _ -> 0;
        };
    this.fixed = isFixed(shape);
  }

  /** Whether all values of a shape are immutable and weigh the same, without a look inside. */
  static boolean isFixed(Shape shape) {
    return switch (shape) {
      case Scalar.STRING, Scalar.BYTES, Scalar.BIG_INTEGER, Scalar.BIG_DECIMAL -> false;
      case Scalar _, Shape.Handle _, Shape.Constants _ -> true;
      case Shape.Container _, Shape.Composite _, Shape.Coded _, Shape.Refused _ -> false;
    };
  }

  /**
   * Adds a value's weight to a running total.
   *
   * @param seen null on the quick walk
   */
  static long add(long total, @Nullable Object value, int depth, @Nullable SeenParts seen) {
    if (value == null) {
      return total;
    }
    if (value instanceof String text) {
      return addText(total, text, depth, seen);
    }
    MessageSizer sizer = SIZERS.get(value.getClass());
    if (sizer.fixed) {
      return sizer.shape instanceof Shape.Handle && value instanceof Opaque handle
          ? total + handle.retainedBytes()
          : total + sizer.base;
    }
    if (depth >= Messages.MAX_DEPTH && !(sizer.shape instanceof Scalar)) {
      throw Flaw.tooDeep();
    }
    if (seen != null) {
      return sizer.addOnce(total, value, depth + 1, seen);
    }
    return total > QUICK_LIMIT ? total : sizer.addParts(total, value, depth + 1, null);
  }

  static long addText(long total, @Nullable String text, int depth, @Nullable SeenParts seen) {
    return text == null ? total : addLeaf(total, text, weigh(text), seen);
  }

  static long addBytes(long total, @Nullable Bytes bytes, int depth, @Nullable SeenParts seen) {
    return bytes == null
        ? total
        : addLeaf(total, bytes, Scalar.BYTES.weight + (long) bytes.length(), seen);
  }

  private static long addLeaf(long total, Object leaf, long weight, @Nullable SeenParts seen) {
    return seen != null && seen.isRepeatedLeaf(leaf, weight) ? total : total + weight;
  }

  /** A string takes one or two bytes a character. Finding out which is worth it for long ones. */
  private static long weigh(String text) {
    long length = text.length();
    boolean narrow = length > SHORT_STRING && Strings.isNarrow(text);
    return Scalar.STRING.weight + (narrow ? length : 2 * length);
  }

  private long addOnce(long total, Object value, int depth, SeenParts seen) {
    if (seen.isPastCeiling(total) || seen.contains(value)) {
      return total;
    }
    long after = addParts(total, value, depth, seen);
    seen.remember(value, after - total);
    return after;
  }

  private long addParts(long total, Object value, int depth, @Nullable SeenParts seen) {
    return record != null
        ? record.add(total, value, depth, seen)
        : addContent(total + base, value, depth, seen);
  }

  private long addContent(long total, Object value, int depth, @Nullable SeenParts seen) {
    if (shape instanceof Shape.Refused(String problem)) {
      throw new Flaw(problem);
    }
    if (shape instanceof Shape.Coded(var codec)) {
      try {
        return total + Math.max(0, codec.weigh(value));
      } catch (IOException | RuntimeException failure) {
        throw Flaw.ofCodec(failure);
      }
    }
    return switch (value) {
      case Collection<?> elements -> addElements(total, elements, depth, seen);
      case Map<?, ?> entries -> addEntries(total, entries, depth, seen);
      case Optional<?> optional -> add(total, optional.orElse(null), depth, seen);
      case Bytes bytes -> total + bytes.length();
      case BigInteger number -> total + number.bitLength() / Byte.SIZE;
      case BigDecimal number -> add(total, number.unscaledValue(), depth, seen);
      default -> throw new AssertionError(shape);
    };
  }

  private long addElements(
      long total, Collection<?> elements, int depth, @Nullable SeenParts seen) {
    long sum = total + (shape == Shape.Container.SET ? 8L : 4L) * elements.size();
    int index = 0;
    for (Object element : elements) {
      try {
        sum = add(sum, element, depth, seen);
      } catch (Flaw flaw) {
        throw flaw.under("[" + index + "]");
      }
      index++;
    }
    return sum;
  }

  private static long addEntries(
      long total, Map<?, ?> entries, int depth, @Nullable SeenParts seen) {
    long sum = total + 16L * entries.size();
    for (Map.Entry<?, ?> entry : entries.entrySet()) {
      sum = addNamed("[key]", sum, entry.getKey(), depth, seen);
      sum = addNamed("[value]", sum, entry.getValue(), depth, seen);
    }
    return sum;
  }

  /** A shortcut for a field that is declared as a handle, and so nearly always holds a real one. */
  static long addHandle(
      String step, long total, @Nullable Object value, int depth, @Nullable SeenParts seen) {
    return value instanceof Opaque handle
        ? total + handle.retainedBytes()
        : addNamed(step, total, value, depth, seen);
  }

  static long addNamed(
      String step, long total, @Nullable Object value, int depth, @Nullable SeenParts seen) {
    try {
      return add(total, value, depth, seen);
    } catch (Flaw flaw) {
      throw flaw.under(step);
    }
  }
}
