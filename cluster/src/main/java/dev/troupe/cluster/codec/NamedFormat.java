package dev.troupe.cluster.codec;

/** The encoding of a class that is known by its name, and so must be registered. */
abstract sealed class NamedFormat implements Writer permits EnumFormat, RecordFormat {
  final Class<?> type;

  /** The one that is written. */
  final int id;

  /** All that are read. */
  final int[] ids;

  NamedFormat(Class<?> type) {
    this.type = type;
    ids = TypeNames.of(type).stream().mapToInt(Kind::hash).toArray();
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
  abstract Object read(int kind, Input in, Codec codec, int depth);

  final void checkKind(int found, int expected) {
    if (found != expected) {
      throw new DecodeException(type.getName() + " is a record on one node and an enum on another");
    }
  }
}
