package dev.troupe.cluster.codec;

import java.util.OptionalInt;

/** Bytes are damaged, or hold a type, constant or value that this node does not accept. */
public final class DecodeException extends RuntimeException {
  private final OptionalInt unregisteredType;

  /** {@code problem} says what was found. */
  public DecodeException(String problem) {
    this(problem, OptionalInt.empty());
  }

  private DecodeException(String problem, OptionalInt unregisteredType) {
    super(problem);
    this.unregisteredType = unregisteredType;
  }

  DecodeException(String problem, Throwable cause) {
    super(problem + ": " + cause, cause);
    unregisteredType = OptionalInt.empty();
  }

  static DecodeException unregistered(int type) {
    return new DecodeException(
        "The type with id %08x is not registered here; its writer may be of another version, or its class has moved and needs a @TypeName"
            .formatted(type),
        OptionalInt.of(type));
  }

  /** The id of the type that is not registered, if that is the problem. The writer has its name. */
  public OptionalInt unregisteredType() {
    return unregisteredType;
  }
}
