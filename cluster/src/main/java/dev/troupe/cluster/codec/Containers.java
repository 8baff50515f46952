package dev.troupe.cluster.codec;

import dev.troupe.process.message.Flaw;
import dev.troupe.process.message.IndexedMap;
import dev.troupe.process.message.IndexedSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The encoding of optionals, lists, sets and maps. */
final class Containers {
  /** A count is only a claim, so more room than this is made as the elements really arrive. */
  private static final int TRUSTED_COUNT = 1024;

  private Containers() {}

  static void writeOptional(Output out, Object value, Codec codec, int depth) {
    Optional<?> optional = (Optional<?>) value;
    int inside = ValueWriters.deeper(depth);
    out.writeByte(ValueKind.OPTIONAL).writeVarint(optional.isPresent() ? 1 : 0);
    if (optional.isPresent()) {
      out.mayReadOtherwise = true;
      ValueWriters.write(out, optional.get(), codec, inside);
    }
  }

  static void writeList(Output out, Object value, Codec codec, int depth) {
    List<?> list = (List<?>) value;
    int inside = ValueWriters.deeper(depth);
    out.writeByte(ValueKind.LIST).writeVarint(list.size());
    out.mayReadOtherwise |= !list.isEmpty();
    int index = 0;
    for (Object element : list) {
      try {
        ValueWriters.write(out, element, codec, inside);
      } catch (Flaw flaw) {
        throw flaw.under("[" + index + "]");
      }
      index++;
    }
  }

  static void writeSet(Output out, Object value, Codec codec, int depth) {
    int inside = ValueWriters.deeper(depth);
    writeSorted(
        out.writeByte(ValueKind.SET),
        (Set<?>) value,
        element -> writePresent("[element]", out, element, codec, inside));
  }

  static void writeMap(Output out, Object value, Codec codec, int depth) {
    int inside = ValueWriters.deeper(depth);
    writeSorted(
        out.writeByte(ValueKind.MAP),
        ((Map<?, ?>) value).entrySet(),
        entry -> {
          writePresent("[key]", out, entry.getKey(), codec, inside);
          writePresent("[value]", out, entry.getValue(), codec, inside);
        });
  }

  static Optional<?> readOptional(Input in, Expected expected, Codec codec, int depth) {
    return switch (in.readCount()) {
      case 0 -> Optional.empty();
      case 1 -> Optional.ofNullable(ValueReaders.read(in, expected.argument(0), codec, depth));
      default -> throw new DecodeException("An Optional holds more than one value");
    };
  }

  static List<?> readList(Input in, Expected expected, Codec codec, int depth) {
    Expected element = expected.argument(0);
    Object[] elements = readValues(in.readCount(), in, element, element, codec, depth);
    // Unlike List.of, a stream's list admits nulls.
    return Arrays.asList(elements).contains(null)
        ? Arrays.stream(elements).toList()
        : List.of(elements);
  }

  static Set<?> readSet(Input in, Expected expected, Codec codec, int depth) {
    Expected element = expected.argument(0);
    Object[] elements = readValues(in.readCount(), in, element, element, codec, depth);
    try {
      // Elements that differ only in a field unknown here have become equal.
      return IndexedSet.copyOf(Arrays.asList(elements));
    } catch (RuntimeException invalid) {
      throw new DecodeException("A set is invalid", invalid);
    }
  }

  static Map<?, ?> readMap(Input in, Expected expected, Codec codec, int depth) {
    int count = in.readCount();
    Object[] parts =
        readValues(2L * count, in, expected.argument(0), expected.argument(1), codec, depth);
    try {
      List<Map.Entry<Object, Object>> entries = new ArrayList<>(count);
      for (int index = 0; index < count; index++) {
        entries.add(Map.entry(parts[2 * index], parts[2 * index + 1]));
      }
      Map<?, ?> map = IndexedMap.copyOf(entries);
      if (map.size() < count) {
        throw new IllegalArgumentException("two keys are equal");
      }
      return map;
    } catch (RuntimeException invalid) {
      throw new DecodeException("A map has a null or the same key twice", invalid);
    }
  }

  @SuppressWarnings("NullAway") // The callers deal with nulls.
  private static Object[] readValues(
      long count, Input in, Expected even, Expected odd, Codec codec, int depth) {
    Object[] values = new Object[(int) Math.min(count, TRUSTED_COUNT)];
    for (int index = 0; index < count; index++) {
      if (index == values.length) {
        values = Arrays.copyOf(values, (int) Math.min(count, 2L * index));
      }
      values[index] = ValueReaders.read(in, index % 2 == 0 ? even : odd, codec, depth);
    }
    return values;
  }

  private static void writePresent(
      String step, Output out, @Nullable Object value, Codec codec, int depth) {
    if (value == null) {
      throw new Flaw("is null, which no set or map may hold").under(step);
    }
    ValueWriters.writeUnder(step, out, value, codec, depth);
  }

  /** Writes the items, then puts their bytes in order, since their own order differs by JVM. */
  private static <T> void writeSorted(Output out, Collection<T> items, Consumer<T> write) {
    int count = items.size();
    out.mayReadOtherwise |= count > 0;
    int base = out.writeVarint(count).size();
    int[] ends = new int[count + 1];
    int written = 0;
    for (T item : items) {
      write.accept(item);
      ends[++written] = out.size() - base;
    }
    if (count < 2) {
      return;
    }
    byte[] unsorted = Arrays.copyOfRange(out.array(), base, out.size());
    out.resize(base);
    IntStream.range(0, count)
        .boxed()
        .sorted(
            (one, other) ->
                Arrays.compareUnsigned(
                    unsorted, ends[one], ends[one + 1], unsorted, ends[other], ends[other + 1]))
        .forEachOrdered(item -> out.write(unsorted, ends[item], ends[item + 1] - ends[item]));
  }
}
