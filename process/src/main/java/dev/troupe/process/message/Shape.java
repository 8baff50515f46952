package dev.troupe.process.message;

import dev.troupe.process.MessageCodec;
import java.util.List;
import java.util.Optional;

/** What instances of one class are, as parts of a message. */
public sealed interface Shape
    permits Scalar,
        Shape.Container,
        Shape.Handle,
        Shape.Constants,
        Shape.Composite,
        Shape.Coded,
        Shape.Refused {
  /** The shape of the values whose class is exactly {@code type}. It is worked out once. */
  static Shape of(Class<?> type) {
    return Shapes.INSTANCE.get(type);
  }

  /** An {@code Optional} or an immutable collection, which is as good as what it holds. */
  enum Container implements Shape {
    OPTIONAL,
    LIST,
    SET,
    MAP
  }

  /** A reference to something of the runtime's, which is safe to share. */
  enum Handle implements Shape {
    /** Means the same on every node. */
    PID,
    /** A name, monitor, timer or {@link Opaque} message, of use on this node only. */
    LOCAL
  }

  /** An enum. {@code type} is the enum itself, even for a constant with a body. */
  record Constants(Class<?> type) implements Shape {
    /**
     * The codec that names it and its constants, if it is one of a family, as generated enums are.
     */
    public Optional<MessageCodec<Object>> codec() {
      return type.getInterfaces().length > 0
              && MessageCodecs.shapeOf(type) instanceof Coded(var codec)
              && codec.type() == type
          ? Optional.of(codec)
          : Optional.empty();
    }
  }

  /**
   * A record or a like class of Kotlin's, with its components in the order of their declaration.
   */
  record Composite(Class<?> type, List<Component> components) implements Shape {
    /** Whether it is written in Kotlin, be it a record or not. */
    public boolean isKotlins() {
      return KotlinClasses.has(type, "kotlin.Metadata");
    }
  }

  /** A class for which a codec of the application's vouches. */
  record Coded(MessageCodec<Object> codec) implements Shape {}

  /** Not for messages. {@code problem} completes a sentence that begins with the field's name. */
  record Refused(String problem) implements Shape {}
}
