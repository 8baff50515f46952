package dev.troupe.cluster.codec;

import dev.troupe.cluster.codec.ValueTree.Constant;
import dev.troupe.cluster.codec.ValueTree.Default;
import dev.troupe.cluster.codec.ValueTree.Entry;
import dev.troupe.cluster.codec.ValueTree.Fields;
import dev.troupe.cluster.codec.ValueTree.Items;
import dev.troupe.cluster.codec.ValueTree.Leaf;
import dev.troupe.process.Bytes;
import java.lang.invoke.MethodType;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * Values as builds before {@code 3be63e8f} stored them. There a box's default was null, and a whole
 * number in a field had the kind of its width. It works on bytes, and runs no constructor.
 */
public final class EarlyEncoding {
  private static final Set<Class<?>> WHOLE =
      Set.of(Byte.class, Short.class, Integer.class, Long.class);
  private static final Set<Class<?>> OTHER_BOXES =
      Set.of(Boolean.class, Character.class, Float.class, Double.class);
  private static final Leaf NULL = new Leaf(Bytes.copyOf(new byte[] {ValueKind.NULL}));

  private final Codec codec;

  /**
   * The codec must know the records, since no byte shows that a field which is left out is a box.
   */
  public EarlyEncoding(Codec codec) {
    this.codec = codec;
  }

  /** Whether a value has a part that no such build wrote. */
  public static boolean rulesOut(byte[] value) {
    return rulesOut(ValueTree.parse(value));
  }

  private static boolean rulesOut(ValueTree value) {
    return switch (value) {
      case Default _ -> true;
      case Constant _ -> false;
      case Leaf(Bytes encoded) -> encoded.get(0) == ValueKind.WHOLE;
      case Fields(_, var fields) -> fields.values().stream().anyMatch(EarlyEncoding::rulesOut);
      case Items(_, var items) -> items.stream().anyMatch(EarlyEncoding::rulesOut);
      case Entry(ValueTree key, ValueTree held) -> rulesOut(key) || rulesOut(held);
    };
  }

  /**
   * The {@linkplain Codec#encodeBriefly(Object) brief form} of what such a build would read. Fields
   * that the records no longer have stay as they are.
   *
   * @throws DecodeException if a record is not registered
   */
  public byte[] convert(byte[] value) {
    return convert(ValueTree.parse(value)).encode().toArray();
  }

  private ValueTree convert(ValueTree value) {
    return switch (value) {
      case Leaf _, Default _, Constant _ -> value;
      case Fields record ->
          codec.registry.get(record.type()) instanceof RecordFormat format
              ? convert(record, format)
              : record;
      case Items(int kind, var items) ->
          new Items(kind, items.stream().map(this::convert).toList());
      case Entry(ValueTree key, ValueTree held) -> new Entry(convert(key), convert(held));
    };
  }

  private Fields convert(Fields record, RecordFormat format) {
    var fields = new TreeMap<>(record.fields());
    for (int tag : format.tags().toArray()) {
      Class<?> type = format.typeOf(tag);
      boolean isBox = WHOLE.contains(type) || OTHER_BOXES.contains(type);
      ValueTree held = fields.remove(tag);
      if (held == null) {
        if (isBox) {
          fields.put(tag, NULL);
        }
      } else if (!isBox || !isZero(held, type)) {
        boolean isWhole = WHOLE.contains(MethodType.methodType(type).wrap().returnType());
        fields.put(tag, isWhole ? held.withoutWidth() : convert(held));
      }
    }
    return new Fields(record.type(), fields);
  }

  private boolean isZero(ValueTree held, Class<?> box) {
    Object zero = Objects.requireNonNull(Expected.absent(box));
    ValueTree encoded = ValueTree.parse(codec.encode(zero));
    return held.withoutWidth().equals(encoded.withoutWidth());
  }
}
