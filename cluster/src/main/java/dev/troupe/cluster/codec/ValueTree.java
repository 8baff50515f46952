package dev.troupe.cluster.codec;

import dev.troupe.process.Bytes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** An encoded value, taken apart without the help of its classes. No constructor runs for it. */
sealed interface ValueTree {
  /** A number, string, pid or the like, as it is encoded. */
  record Leaf(Bytes encoded) implements ValueTree {}

  /** What a field holds that has its default, which is of this kind. */
  record Default(int kind) implements ValueTree {}

  /** A constant of an enum, by the hashes of the two names. */
  record Constant(int type, int name) implements ValueTree {}

  /** A record, with the fields that were written, by tag. */
  record Fields(int type, SortedMap<Integer, ValueTree> fields) implements ValueTree {
    private ValueTree with(int tag, @Nullable ValueTree value) {
      var changed = new TreeMap<>(fields);
      changed.compute(tag, (_, _) -> value);
      return new Fields(type, changed);
    }
  }

  /** An optional, a list, a set or a map, as {@code kind} says. A map's items are entries. */
  record Items(int kind, List<ValueTree> items) implements ValueTree {}

  /** One entry of a map. */
  record Entry(ValueTree key, ValueTree value) implements ValueTree {}

  /** What lies directly inside it. */
  default List<ValueTree> parts() {
    return switch (this) {
      case Fields record -> List.copyOf(record.fields().values());
      case Items items -> items.items();
      case Entry(ValueTree key, ValueTree held) -> List.of(key, held);
      case Leaf _, Default _, Constant _ -> List.of();
    };
  }

  /** Throws {@link DecodeException} if the bytes are damaged. */
  static ValueTree parse(byte[] bytes) {
    Input in = new Input().wrap(bytes, 0, bytes.length);
    ValueTree tree = parse(in, 0);
    if (in.remaining() > 0) {
      throw new DecodeException(in.remaining() + " bytes follow the value");
    }
    return tree;
  }

  private static ValueTree parse(Input in, int depth) {
    int start = in.advance(0);
    int kind = in.readByte();
    switch (kind) {
      case ValueKind.DEFAULT -> {
        return new Default(in.readByte());
      }
      case ValueKind.ENUM -> {
        return new Constant(in.readInt(), in.readInt());
      }
      case ValueKind.RECORD -> {
        var record = new Fields(in.readInt(), new TreeMap<>());
        while (!ValueKind.isEnd(in.peekByte())) {
          int tag = in.peekInt() >>> Byte.SIZE;
          in.advance(ValueKind.TAG_BYTES);
          record.fields.put(tag, parse(in, ValueReaders.deeper(depth)));
        }
        if (in.readByte() == ValueKind.END_OF_JAVA) {
          record.fields.put(ValueClassMarks.OF_JAVA, new Default(0));
        }
        return record;
      }
      case ValueKind.OPTIONAL, ValueKind.LIST, ValueKind.SET, ValueKind.MAP -> {
        var items = new ArrayList<ValueTree>();
        for (int left = in.readCount(); left > 0; left--) {
          ValueTree item = parse(in, ValueReaders.deeper(depth));
          items.add(kind == ValueKind.MAP ? new Entry(item, parse(in, depth + 1)) : item);
        }
        return new Items(kind, items);
      }
      default -> {
        Skipper.skip(kind, in, depth);
        return new Leaf(Bytes.copyOf(in.array(), start, in.advance(0) - start));
      }
    }
  }

  /** A whole number of any width as a field holds it. Anything else stays as it is. */
  default ValueTree withoutWidth() {
    if (this instanceof Leaf(Bytes encoded) && ValueKind.hasWidth(encoded.get(0))) {
      byte[] bytes = encoded.toArray();
      bytes[0] = ValueKind.WHOLE;
      return new Leaf(Bytes.copyOf(bytes));
    }
    return this;
  }

  /** The bytes that the codec would write for this value. */
  default Bytes encode() {
    var out = new Output();
    writeTo(out);
    return Bytes.copyOf(out.array(), 0, out.size());
  }

  private void writeTo(Output out) {
    switch (this) {
      case Leaf(Bytes encoded) -> out.write(encoded);
      case Default(int kind) -> out.writeByte(ValueKind.DEFAULT).writeByte(kind);
      case Constant(int type, int name) ->
          out.writeByte(ValueKind.ENUM).writeInt(type).writeInt(name);
      case Fields(int type, var fields) -> {
        out.writeByte(ValueKind.RECORD).writeInt(type);
        fields
            .headMap(ValueClassMarks.OF_JAVA)
            .forEach(
                (tag, value) -> {
                  out.writeInt(tag << Byte.SIZE).resize(out.size() - 1);
                  value.writeTo(out);
                });
        out.writeByte(
            fields.containsKey(ValueClassMarks.OF_JAVA) ? ValueKind.END_OF_JAVA : ValueKind.END);
      }
      case Items(int kind, var items) -> {
        out.writeByte(kind).writeVarint(items.size());
        var encoded = items.stream().map(ValueTree::encode);
        (kind == ValueKind.LIST ? encoded : encoded.sorted(Comparator.naturalOrder()))
            .forEachOrdered(out::write);
      }
      case Entry(ValueTree key, ValueTree value) -> {
        key.writeTo(out);
        value.writeTo(out);
      }
    }
  }
}
