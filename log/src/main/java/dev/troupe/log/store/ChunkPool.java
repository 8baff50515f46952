package dev.troupe.log.store;

import java.util.ArrayDeque;
import java.util.Deque;

/** Arrays that are used again and again, so that the collector copies each only while it is new. */
final class ChunkPool {
  private final int chunkBytes;
  private final Deque<byte[]> free = new ArrayDeque<>();
  private volatile long takenBytes;
  private volatile long heldBytes;

  ChunkPool(int chunkBytes) {
    this.chunkBytes = chunkBytes;
  }

  /** One of at least that length, with any contents. */
  synchronized byte[] take(int bytes) {
    byte[] chunk =
        bytes > chunkBytes || free.isEmpty() ? new byte[Math.max(bytes, chunkBytes)] : free.pop();
    takenBytes = takenBytes + chunk.length;
    heldBytes = heldBytes + chunk.length;
    return chunk;
  }

  synchronized void giveBack(byte[] chunk) {
    heldBytes = heldBytes - chunk.length;
    if (chunk.length == chunkBytes) {
      free.push(chunk);
    }
  }

  /** All that was ever taken. It serves as the clock by which changes age. */
  long takenBytes() {
    return takenBytes;
  }

  /** What has not been given back. */
  long heldBytes() {
    return heldBytes;
  }
}
