package dev.troupe.cluster.codec;

import dev.troupe.process.Bytes;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The fields that one version of the application has in some records. With them a node of any
 * version can tell how that one reads a value, without its classes.
 *
 * @param encoded for each field, in rising order: its record's id and its tag
 */
public record KnownFields(Bytes encoded) {
  /** Those of the records in some {@linkplain Codec#encodeBriefly(Object) brief forms}. */
  public static KnownFields of(List<byte[]> briefForms, OmittedFields omitted) {
    long[] sorted =
        LongStream.concat(
                briefForms.stream().map(Tree::parse).flatMapToLong(KnownFields::fieldsIn),
                omitted.fields().map(field -> field & ~0xFFL))
            .sorted()
            .distinct()
            .toArray();
    ByteBuffer out = ByteBuffer.allocate(sorted.length * Long.BYTES);
    out.asLongBuffer().put(sorted);
    return new KnownFields(Bytes.copyOf(out.array()));
  }

  /** A brief form without any other fields. */
  public byte[] strip(byte[] brief) {
    return strip(Tree.parse(brief)).encode().toArray();
  }

  private Tree strip(Tree value) {
    return switch (value) {
      case Tree.Fields(int type, var fields) -> {
        var kept = new TreeMap<>(fields);
        kept.keySet().removeIf(tag -> !has(pack(type, tag)));
        kept.replaceAll((_, field) -> strip(field));
        yield new Tree.Fields(type, kept);
      }
      case Tree.Items(int kind, var items) -> {
        var stripped = items.stream().map(this::strip);
        yield new Tree.Items(kind, (kind == Kind.SET ? stripped.distinct() : stripped).toList());
      }
      case Tree.Entry(Tree key, Tree held) -> new Tree.Entry(strip(key), strip(held));
      case Tree.Leaf _, Tree.Default _, Tree.Constant _ -> value;
    };
  }

  private boolean has(long field) {
    ByteBuffer all = encoded.asBuffer();
    return IntStream.range(0, encoded.length() / Long.BYTES)
        .anyMatch(index -> all.getLong(index * Long.BYTES) == field);
  }

  private static LongStream fieldsIn(Tree value) {
    return switch (value) {
      case Tree.Fields(int type, var fields) ->
          LongStream.concat(
              fields.keySet().stream().mapToLong(tag -> pack(type, tag)),
              fields.values().stream().flatMapToLong(KnownFields::fieldsIn));
      case Tree.Items(_, var items) -> items.stream().flatMapToLong(KnownFields::fieldsIn);
      case Tree.Entry(Tree key, Tree held) -> LongStream.concat(fieldsIn(key), fieldsIn(held));
      case Tree.Leaf _, Tree.Default _, Tree.Constant _ -> LongStream.empty();
    };
  }

  /** As in {@link OmittedFields}, without the kind. */
  private static long pack(int type, long tag) {
    return (long) type << Integer.SIZE | tag << Byte.SIZE;
  }
}
