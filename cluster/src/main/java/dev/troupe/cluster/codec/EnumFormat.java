package dev.troupe.cluster.codec;

import java.util.Arrays;
import java.util.stream.IntStream;

/** The encoding of one enum. */
final class EnumFormat extends NamedFormat {
  private final Object[] constants;
  private final int[] hashes;

  EnumFormat(Class<?> type) {
    super(type);
    constants = type.getEnumConstants();
    hashes =
        Arrays.stream(constants)
            .mapToInt(each -> ValueKind.hash(((Enum<?>) each).name()))
            .toArray();
    if (Arrays.stream(hashes).distinct().count() < hashes.length) {
      throw new IllegalArgumentException(
          "Two constants of " + type.getName() + " have the same hash; rename the newer one");
    }
  }

  @Override
  public void write(Output out, Object value, Codec codec, int depth) {
    codec.registry.checkAdmitted(this);
    out.writeByte(ValueKind.ENUM).writeInt(id).writeInt(hashes[((Enum<?>) value).ordinal()]);
  }

  IntStream hashes() {
    return Arrays.stream(hashes);
  }

  /** Whether it has a constant whose name has this hash. */
  boolean has(int hash) {
    return Arrays.stream(hashes).anyMatch(each -> each == hash);
  }

  @Override
  Object read(int kind, Input in, Expected expected, Codec codec, int depth) {
    checkKind(kind, ValueKind.ENUM);
    int hash = in.readInt();
    for (int ordinal = 0; ordinal < hashes.length; ordinal++) {
      if (hashes[ordinal] == hash) {
        return constants[ordinal];
      }
    }
    throw new DecodeException(
        "%s has no constant with id %08x here; its sender may be of another version"
            .formatted(type.getName(), hash));
  }
}
