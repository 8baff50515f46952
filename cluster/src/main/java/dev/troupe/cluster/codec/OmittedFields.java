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
 * <p>An {@linkplain RecordFormat#ambiguousTags ambiguous} field is listed once more, under the
 * complement of its record's id. A version that lacks the field could not know that otherwise.
 *
 * @param encoded for each field, in rising order: its record's id, its tag and that kind
 */
public record OmittedFields(Bytes encoded) {
  /** Those of a value in which no field holds its default. */
  public static final OmittedFields NONE = new OmittedFields(Bytes.EMPTY);

  static OmittedFields in(ValueTree value, Registry registry) {
    return of(
        fieldsIn(value)
            .flatMap(
                field ->
                    registry.find(typeOf(field)) instanceof RecordFormat format
                            && format.isAmbiguous(tagOf(field))
                        ? LongStream.of(field, asAmbiguous(field))
                        : LongStream.of(field)));
  }

  /**
   * Those that this version lacks in a key's records, and that may make it another key to their
   * writer. Formats before 8 have no marks and list nothing as ambiguous, so there any field may.
   */
  OmittedFields tellingApart(ValueTree key, Registry registry) {
    ValueTree whole = restoreIn(key);
    return of(
        fields()
            .filter(
                field ->
                    !ValueClassMarks.isMark(tagOf(field))
                        && registry.find(typeOf(field)) instanceof RecordFormat format
                        && !format.has(tagOf(field))
                        && !format.hasRemoved(tagOf(field))
                        && tagsIn(whole, typeOf(field)).findAny().isPresent()
                        && mayBeAmbiguous(field)));
  }

  private boolean mayBeAmbiguous(long field) {
    return fields().anyMatch(it -> it == asAmbiguous(field)) || !hasMarks();
  }

  private boolean hasMarks() {
    return fields().anyMatch(it -> ValueClassMarks.isMark(tagOf(it)));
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
    if (registry.needsMarks && !hasMarks()) {
      keys.get().stream()
          .flatMap(key -> recordsIn(restoreIn(ValueTree.parse(key))))
          .forEach(
              record -> {
                if (registry.find(record.type()) instanceof RecordFormat format) {
                  record.fields().keySet().forEach(format.marks::checkUnmarkedField);
                }
              });
    }
    if (isEmpty()) {
      return;
    }
    fields()
        .forEach(
            field -> {
              if (registry.find(typeOf(field)) instanceof RecordFormat format) {
                format.checkDefault(tagOf(field), (int) field & 0xFF);
                if (tagOf(field) == ValueClassMarks.OF_JAVA && format.marks.hasValueClass()) {
                  keys.get().stream()
                      .flatMap(key -> tagsIn(restoreIn(ValueTree.parse(key)), typeOf(field)))
                      .forEach(format.marks::checkFieldOfJava);
                }
              }
            });
  }

  /** The tags of the fields of all records of one type in a value. */
  private static Stream<Integer> tagsIn(ValueTree value, int record) {
    return recordsIn(value)
        .filter(found -> found.type() == record)
        .flatMap(found -> found.fields().keySet().stream());
  }

  private static Stream<ValueTree.Fields> recordsIn(ValueTree value) {
    return switch (value) {
      case ValueTree.Fields record ->
          Stream.concat(
              Stream.of(record),
              record.fields().values().stream().flatMap(OmittedFields::recordsIn));
      case ValueTree.Items(_, var items) -> items.stream().flatMap(OmittedFields::recordsIn);
      case ValueTree.Entry(ValueTree key, ValueTree held) ->
          Stream.concat(recordsIn(key), recordsIn(held));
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
            .filter(field -> typeOf(field) == type)
            .forEach(
                field -> all.putIfAbsent(tagOf(field), new ValueTree.Default((int) field & 0xFF)));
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

  private static int typeOf(long field) {
    return (int) (field >> Integer.SIZE);
  }

  private static int tagOf(long field) {
    return (int) field >>> Byte.SIZE;
  }

  private static long asAmbiguous(long field) {
    return pack(~typeOf(field), tagOf(field), 0);
  }

  private static long pack(int type, long tag, int kind) {
    return (long) type << Integer.SIZE | tag << Byte.SIZE | kind;
  }
}
