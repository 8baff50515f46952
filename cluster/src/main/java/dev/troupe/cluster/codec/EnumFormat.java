package dev.troupe.cluster.codec;

import dev.troupe.process.MessageCodec;
import java.io.IOException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The encoding of one enum. */
final class EnumFormat extends NamedFormat {
  private final Object[] constants;
  private final int[] hashes;

  /** Those of the constants' names in Java. They are read also if a codec gives the others. */
  private final int[] hashesOfNames;

  EnumFormat(Class<?> type, Optional<MessageCodec<Object>> codec) {
    super(type, codec.map(it -> it.name() + " coded"));
    constants = type.getEnumConstants();
    hashesOfNames =
        Arrays.stream(constants)
            .mapToInt(each -> ValueKind.hash(((Enum<?>) each).name()))
            .toArray();
    hashes =
        codec
            .map(it -> Arrays.stream(constants).mapToInt(each -> hash(each, it)).toArray())
            .orElse(hashesOfNames);
    if (IntStream.concat(hashes(), Arrays.stream(hashesOfNames)).distinct().count()
        < (codec.isPresent() ? 2L : 1L) * constants.length) {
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

  /** Null unless it has a constant with this hash. */
  @Nullable String nameOf(int hash) {
    return has(hash) ? ((Enum<?>) constants[ordinalOf(hash)]).name() : null;
  }

  /** Whether it has a constant with this hash. */
  boolean has(int hash) {
    return ordinalOf(hash) >= 0;
  }

  /** A constant as this version writes it, if it has that. */
  ValueTree.Constant respell(ValueTree.Constant stored) {
    int ordinal = ordinalOf(stored.name());
    return ordinal < 0 ? stored : new ValueTree.Constant(id, hashes[ordinal]);
  }

  private int ordinalOf(int hash) {
    for (int ordinal = 0; ordinal < hashes.length; ordinal++) {
      if (hashes[ordinal] == hash || hashesOfNames[ordinal] == hash) {
        return ordinal;
      }
    }
    return -1;
  }

  /** No name has a space. */
  private static int hash(Object constant, MessageCodec<Object> codec) {
    try {
      return ValueKind.hash(" " + HexFormat.of().formatHex(codec.encode(constant).toArray()));
    } catch (IOException failure) {
      throw new IllegalArgumentException("Its codec refused " + constant, failure);
    }
  }

  @Override
  Object read(int kind, Input in, Expected expected, Codec codec, int depth) {
    checkKind(kind, ValueKind.ENUM);
    int hash = in.readInt();
    int ordinal = ordinalOf(hash);
    if (ordinal >= 0) {
      return constants[ordinal];
    }
    throw new DecodeException(
        "%s has no constant with id %08x here; its sender may be of another version"
            .formatted(type.getName(), hash));
  }
}
