package dev.troupe.tidewire.lease;

import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A multiset of users' keys, each with the number of its holder. It has millions of entries, so
 * they are no objects. A key is a shard and a hash: users who share one only hear too much.
 */
final class Keys {
  private static final int BUCKETS_A_SHARD = 128;

  /** A bucket begins with its size. An entry is a hash and a holder. */
  private long[] @Nullable [] buckets = new long[0][];

  private final IntPredicate isGone;

  /** The entries of a holder that {@code isGone} make way for others. */
  Keys(IntPredicate isGone) {
    this.isGone = isGone;
  }

  static long of(int shard, int hash) {
    return (long) shard << Integer.SIZE | Integer.toUnsignedLong(hash);
  }

  static int shardOf(long key) {
    return (int) (key >> Integer.SIZE);
  }

  void add(long key, int holder) {
    int index = indexOf(key);
    if (index >= buckets.length) {
      buckets = Arrays.copyOf(buckets, 2 * Integer.highestOneBit(index | BUCKETS_A_SHARD));
    }
    long[] bucket = buckets[index] instanceof long[] found ? withRoom(found) : new long[2];
    bucket[(int) ++bucket[0]] = entry(key, holder);
    if (buckets[index] != bucket) {
      buckets[index] = bucket;
    }
  }

  void remove(long key, int holder) {
    if (bucketAt(indexOf(key)) instanceof long[] bucket) {
      for (int i = 1; i <= bucket[0]; i++) {
        if (bucket[i] == entry(key, holder)) {
          bucket[i] = bucket[(int) bucket[0]--];
          return;
        }
      }
    }
  }

  boolean contains(long key, int holder) {
    if (bucketAt(indexOf(key)) instanceof long[] bucket) {
      for (int i = 1; i <= bucket[0]; i++) {
        if (bucket[i] == entry(key, holder)) {
          return true;
        }
      }
    }
    return false;
  }

  void forEachHolder(long key, IntConsumer action) {
    if (bucketAt(indexOf(key)) instanceof long[] bucket) {
      for (int i = 1; i <= bucket[0]; i++) {
        if ((int) (bucket[i] >> Integer.SIZE) == (int) key) {
          action.accept((int) bucket[i]);
        }
      }
    }
  }

  void forEachKeyOf(int shard, LongConsumer action) {
    for (int part = 0; part < BUCKETS_A_SHARD; part++) {
      if (bucketAt(shard * BUCKETS_A_SHARD + part) instanceof long[] bucket) {
        for (int i = 1; i <= bucket[0]; i++) {
          action.accept(of(shard, (int) (bucket[i] >> Integer.SIZE)));
        }
      }
    }
  }

  private long[] withRoom(long[] bucket) {
    if (bucket[0] + 1 == bucket.length) {
      for (int i = (int) bucket[0]; i > 0; i--) {
        if (isGone.test((int) bucket[i])) {
          bucket[i] = bucket[(int) bucket[0]--];
        }
      }
    }
    return bucket[0] + 1 < bucket.length ? bucket : Arrays.copyOf(bucket, 2 * bucket.length);
  }

  private long @Nullable [] bucketAt(int index) {
    return index < buckets.length ? buckets[index] : null;
  }

  private static int indexOf(long key) {
    int mixed = (int) key * 0x9E3779B9;
    return shardOf(key) * BUCKETS_A_SHARD + (mixed >>> 16) % BUCKETS_A_SHARD;
  }

  private static long entry(long key, int holder) {
    return key << Integer.SIZE | Integer.toUnsignedLong(holder);
  }
}
