package dev.troupe.cluster.codec;

import dev.troupe.process.Bytes;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The fields that the {@linkplain Codec#encodeBriefly(Object) brief form} of a value leaves out,
 * each with the kind of its default. Kept beside the value, they tell a zero from an empty text.
 *
 * @param encoded for each field, in rising order: its record's id, its tag and that kind
 */
public record OmittedFields(Bytes encoded) {
  /** Those of a value in which no field holds its default. */
  public static final OmittedFields NONE = new OmittedFields(Bytes.EMPTY);

  static OmittedFields in(ValueTree value) {
    return of(fieldsIn(value));
  }

  /** Whether there are none. */
  public boolean isEmpty() {
    return encoded.length() == 0;
  }

  /** These and some others. */
  public OmittedFields and(OmittedFields others) {
    return others.isEmpty() ? this : of(LongStream.concat(fields(), others.fields()));
  }

  /** Whether one of these fields is among the others too, with another type. */
  public boolean clashWith(OmittedFields others) {
    return !equals(others)
        && fields()
            .anyMatch(
                own ->
                    others
                        .fields()
                        .anyMatch(other -> other != own && other >> Byte.SIZE == own >> Byte.SIZE));
  }

  /** See {@link Codec#check}. */
  void check(Registry registry, Supplier<List<byte[]>> keys) {
    fields()
        .forEach(
            field -> {
              if (registry.find((int) (field >> Integer.SIZE)) instanceof RecordFormat format) {
                format.checkDefault((int) field >>> Byte.SIZE, (int) field & 0xFF);
                if ((int) field >>> Byte.SIZE == ValueClassMarks.OF_JAVA
                    && format.marks.hasValueClass()) {
                  keys.get().stream()
                      .flatMap(
                          key ->
                              tagsIn(
                                  restoreIn(ValueTree.parse(key)), (int) (field >> Integer.SIZE)))
                      .forEach(format.marks::checkFieldOfJava);
                }
              }
            });
  }

  /** The tags of the fields of all records of one type in a value. */
  private static Stream<Integer> tagsIn(ValueTree value, int record) {
    return switch (value) {
      case ValueTree.Fields(int type, var fields) ->
          Stream.concat(
              type == record ? fields.keySet().stream() : Stream.empty(),
              fields.values().stream().flatMap(field -> tagsIn(field, record)));
      case ValueTree.Items(_, var items) -> items.stream().flatMap(item -> tagsIn(item, record));
      case ValueTree.Entry(ValueTree key, ValueTree held) ->
          Stream.concat(tagsIn(key, record), tagsIn(held, record));
      case ValueTree.Leaf _, ValueTree.Default _, ValueTree.Constant _ -> Stream.empty();
    };
  }

  /** A value in its brief form, with these fields put back. */
  ValueTree restoreIn(ValueTree value) {
    return switch (value) {
      case ValueTree.Fields(int type, var written) -> {
        var all = new TreeMap<>(written);
        all.replaceAll((_, field) -> restoreIn(field));
        fields()
            .filter(field -> (int) (field >> Integer.SIZE) == type)
            .forEach(
                field ->
                    all.putIfAbsent(
                        (int) field >>> Byte.SIZE, new ValueTree.Default((int) field & 0xFF)));
        yield new ValueTree.Fields(type, all);
      }
      case ValueTree.Items(int kind, var items) ->
          new ValueTree.Items(kind, items.stream().map(this::restoreIn).toList());
      case ValueTree.Entry(ValueTree key, ValueTree held) ->
          new ValueTree.Entry(restoreIn(key), restoreIn(held));
      case ValueTree.Leaf _, ValueTree.Default _, ValueTree.Constant _ -> value;
    };
  }

  private LongStream fields() {
    ByteBuffer all = encoded.asBuffer();
    return IntStream.range(0, encoded.length() / Long.BYTES)
        .mapToLong(index -> all.getLong(index * Long.BYTES));
  }

  private static OmittedFields of(LongStream fields) {
    long[] sorted = fields.sorted().distinct().toArray();
    ByteBuffer out = ByteBuffer.allocate(sorted.length * Long.BYTES);
    out.asLongBuffer().put(sorted);
    return new OmittedFields(Bytes.copyOf(out.array()));
  }

  private static LongStream fieldsIn(ValueTree value) {
    return switch (value) {
      case ValueTree.Fields(int type, var fields) ->
          fields.entrySet().stream()
              .flatMapToLong(
                  field ->
                      field.getValue() instanceof ValueTree.Default(int kind)
                          ? LongStream.of(pack(type, field.getKey(), kind))
                          : fieldsIn(field.getValue()));
      case ValueTree.Items(_, var items) -> items.stream().flatMapToLong(OmittedFields::fieldsIn);
      case ValueTree.Entry(ValueTree key, ValueTree held) ->
          LongStream.concat(fieldsIn(key), fieldsIn(held));
      case ValueTree.Leaf _, ValueTree.Default _, ValueTree.Constant _ -> LongStream.empty();
    };
  }

  private static long pack(int type, long tag, int kind) {
    return (long) type << Integer.SIZE | tag << Byte.SIZE | kind;
  }
}
