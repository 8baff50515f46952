package dev.troupe.log.store;

import dev.troupe.log.wire.Block;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * A checksum for each block of a run, at the end of its {@link Extent}. They are read only once the
 * extent's own checksum has failed, and tell which blocks are still sound. A run of one block has
 * none, and nor has one that release 0.1.0 wrote. That release passes over them.
 */
final class BlockSums {
  private BlockSums() {}

  /** Puts those of the plain blocks in {@code run}, up to its position. */
  static void put(byte[] key, ByteBuffer run, ByteBuffer out) {
    var sum = new CRC32C();
    // The bytes of another run, in the wrong place, must not pass for this one's.
    int salt = Arrays.hashCode(key);
    for (int at = 0; at < run.position(); ) {
      int weight = Block.HEADER_BYTES + run.getInt(at + Block.HEADER_BYTES - Integer.BYTES);
      if (weight < run.position()) {
        sum.reset();
        sum.update(run.array(), run.arrayOffset() + at, weight);
        out.putInt((int) sum.getValue() ^ salt);
      }
      at += weight;
    }
  }

  /**
   * Those of a damaged run's blocks that are as they were written.
   *
   * @param bytes all of the extent, as it is now, positioned behind the payloads
   */
  static List<Block> soundOf(byte[] key, List<Block> blocks, Extent extent, ByteBuffer bytes) {
    if (bytes.remaining() != blocks.size() * Integer.BYTES) {
      return List.of();
    }
    ByteBuffer mended = ByteBuffer.wrap(bytes.array().clone()).position(bytes.position());
    put(key, RunRows.plain(blocks), mended);
    if (extent.matches(mended.array())) {
      return blocks; // Only sums have changed.
    }
    List<Block> sound = new ArrayList<>();
    for (Block block : blocks) {
      if (mended.getInt(bytes.position()) == bytes.getInt()) {
        sound.add(block);
      }
    }
    // If no sum shows the damage, none is to be believed.
    return sound.size() < blocks.size() ? sound : List.of();
  }
}
