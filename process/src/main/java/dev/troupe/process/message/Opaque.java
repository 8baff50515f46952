package dev.troupe.process.message;

/**
 * Marks one of the runtime's own objects that is safe to share and is not looked into: a pid, name,
 * monitor or timer, or a message that holds code. It weighs a small constant. Only a pid may leave
 * its node.
 */
public interface Opaque {
  /** What most of them weigh. */
  int USUAL_BYTES = 24;

  /** The bytes that a message keeps alive by holding this. It must never change. */
  default int retainedBytes() {
    return USUAL_BYTES;
  }
}
