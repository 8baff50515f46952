package dev.troupe.cluster.codec;

/** Writes the values of one class. */
@FunctionalInterface
interface ValueWriter {
  /** Appends the kind and the content, or throws {@link dev.troupe.process.message.Flaw}. */
  void write(Output out, Object value, Codec codec, int depth);
}
