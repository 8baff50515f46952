package dev.troupe.cluster.codec;

import dev.troupe.process.message.Shape;
import java.util.Optional;
import java.util.stream.Stream;

/** The encoding of a class that is known by its name, and so must be registered. */
abstract sealed class NamedFormat implements ValueWriter permits EnumFormat, RecordFormat {
  final Class<?> type;

  /** The one that is written. */
  final int id;

  /** All that are read. */
  final int[] ids;

  /**
   * @param preferred a name that is written in place of those of the class, which are still read
   */
  NamedFormat(Class<?> type, Optional<String> preferred) {
    this.type = type;
    // A record that has become a class with a codec must be unreadable, and not read as empty.
    String mark = Shape.of(type) instanceof Shape.Coded ? " coded" : "";
    ids =
        Stream.concat(preferred.stream(), TypeNames.of(type).stream())
            .mapToInt(name -> ValueKind.hash(name + mark))
            .toArray();
    id = ids[0];
  }

  final boolean hasId(int wanted) {
    for (int each : ids) {
      if (each == wanted) {
        return true;
      }
    }
    return false;
  }

  /** Whether reading one is sure to be brief, as far as its own class goes. */
  boolean isPlain() {
    return true;
  }

  /** Reads what follows the kind and the id. */
  abstract Object read(int kind, Input in, Expected expected, Codec codec, int depth);

  final void checkKind(int found, int expected) {
    if (found != expected) {
      throw new DecodeException(type.getName() + " is a record on one node and an enum on another");
    }
  }
}
