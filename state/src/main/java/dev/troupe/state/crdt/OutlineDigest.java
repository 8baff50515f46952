package dev.troupe.state.crdt;

import dev.troupe.cluster.codec.Varints;
import dev.troupe.process.Bytes;
import dev.troupe.process.index.KeyedHash;
import java.nio.ByteBuffer;
import java.util.BitSet;

/**
 * Stands in for most of an {@link Outline} that would have thousands of writers, nearly all of
 * which ended long ago. The writers are dealt into buckets, and each bucket is given as a hash.
 * Only some are outlined as well, and the other replica says if it needs more of them.
 */
public final class OutlineDigest {
  private final long[] hashes;
  private final BitSet outlined;

  private OutlineDigest(long[] hashes, BitSet outlined) {
    this.hashes = hashes;
    this.outlined = outlined;
  }

  /** Of a causal context, with so many buckets, of which some are to be outlined. */
  public static OutlineDigest of(CausalContext causalContext, int buckets, BitSet outlined) {
    return new OutlineDigest(causalContext.hashesOfBuckets(buckets), outlined);
  }

  /** Reads what {@link #encode} wrote. */
  public static OutlineDigest decode(Bytes encoded) {
    ByteBuffer in = encoded.asBuffer();
    long[] hashes = new long[Varints.read(in)];
    for (int bucket = 0; bucket < hashes.length; bucket++) {
      hashes[bucket] = in.getLong();
    }
    return new OutlineDigest(hashes, BitSet.valueOf(in));
  }

  /** Eight bytes and a bit for each bucket. */
  public Bytes encode() {
    var out = new ByteSink().writeVarint(hashes.length);
    for (long hash : hashes) {
      out.writeLong(hash);
    }
    return out.write(outlined.toByteArray()).toBytes();
  }

  /** Whether the outline that goes with this has all that its replica knows of a writer. */
  public boolean isOutlined(long writer) {
    return outlined.get(bucket(writer, hashes.length));
  }

  /** The buckets that are not outlined, and in which another causal context may have more. */
  public BitSet toOutlineFor(CausalContext other) {
    long[] theirs = other.hashesOfBuckets(hashes.length);
    var buckets = new BitSet();
    for (int bucket = 0; bucket < hashes.length; bucket++) {
      if (theirs[bucket] != 0 && theirs[bucket] != hashes[bucket] && !outlined.get(bucket)) {
        buckets.set(bucket);
      }
    }
    return buckets;
  }

  static int bucket(long writer, int buckets) {
    return Math.floorMod(KeyedHash.scramble(writer), buckets);
  }
}
