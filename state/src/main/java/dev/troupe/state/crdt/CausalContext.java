package dev.troupe.state.crdt;

import dev.troupe.process.Bytes;
import dev.troupe.process.index.KeyedHash;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The causal context of one shard at one replica: the dots that it has seen, and those among them
 * that are removed. The rest are live, and each of those has a row.
 *
 * <p>Invariant: a writer is either {@linkplain #pack packed} or among the dots seen, and no answer
 * depends on which.
 */
public final class CausalContext {
  private static final long REMOVED_SALT = 0x5851f42d4c957f2dL;

  /** Nearly always a single run for each writer. */
  private Dots seen = new Dots();

  private Dots removed = new Dots();
  private SpentWriters spent = SpentWriters.NONE;
  private long hash;
  private long liveCount;

  /** The causal context of a replica that has the rows {@code live} and knows of nothing else. */
  public static CausalContext of(Dots live) {
    var causalContext = new CausalContext();
    causalContext.seen.addAll(live);
    causalContext.count(live, 0);
    causalContext.liveCount = live.size();
    return causalContext;
  }

  /** Equal for causal contexts that hold the same facts, and 0 for an empty one. */
  public long hash() {
    return hash;
  }

  /** How many rows the shard has. */
  public long liveCount() {
    return liveCount;
  }

  /** Notes a row. Returns false if its dot is old news, whether live or removed. */
  public boolean see(long writer, int counter) {
    if (seen.contains(writer, counter) || counter < spent.end(writer)) {
      return false;
    }
    unpack(writer);
    seen.add(writer, counter);
    hash += Runs.hash(KeyedHash.scramble(writer), counter, counter + 1);
    liveCount++;
    return true;
  }

  /** Those of {@code dots} that are not known to be removed. */
  public Dots notRemovedAmong(Dots dots) {
    return spent.takenFrom(dots.without(removed));
  }

  /**
   * Notes removals, and returns the dots that were live until now.
   *
   * @param news none may be known to be removed; see {@link #notRemovedAmong}
   */
  public Dots remove(Dots news) {
    assert removedAmong(news).isEmpty() : "a removal must be counted once";
    for (int i = 0; i < news.writerCount(); i++) {
      unpack(news.writerAt(i));
    }
    Dots wereLive = news;
    Dots unseen = news.without(seen);
    if (!unseen.isEmpty()) {
      wereLive = news.intersection(seen);
      count(unseen, 0);
      seen.addAll(unseen);
    }
    count(news, REMOVED_SALT);
    removed.addAll(news);
    liveCount -= wereLive.size();
    return wereLive;
  }

  /** All dots of up to {@code limit} of the wanted writers that have no row. */
  public Dots withoutRows(LongPredicate wanted, int limit) {
    var dots = new Dots();
    forEachWriter(
        writer -> {
          Runs all = seenOf(writer);
          if (dots.writerCount() < limit
              && removedOf(writer).count() == all.count()
              && wanted.test(writer)) {
            dots.take(writer, all.copy());
          }
        });
    return dots;
  }

  /** Unlearns those of {@code dots} that are removed. Returns whether there were any. */
  public boolean forget(Dots dots) {
    Dots gone = removedAmong(dots);
    if (gone.isEmpty()) {
      return false;
    }
    for (int i = 0; i < gone.writerCount(); i++) {
      unpack(gone.writerAt(i));
    }
    seen.removeAll(gone);
    removed.removeAll(gone);
    hash -= hashOf(gone, 0) + hashOf(gone, REMOVED_SALT);
    pack();
    return true;
  }

  /** Moves the writers that have no row and no gap to where they take the least room. */
  public void pack() {
    var keptSeen = new Dots();
    var keptRemoved = new Dots();
    var writers = LongStream.builder();
    var ends = IntStream.builder();
    forEachWriter(
        writer -> {
          Runs all = seenOf(writer);
          Runs gone = removedOf(writer);
          if (all.size() == 1 && all.start(0) == 0 && gone.count() == all.count()) {
            writers.add(writer);
            ends.add(all.end(0));
          } else {
            keptSeen.take(writer, all);
            keptRemoved.take(writer, gone);
          }
        });
    seen = keptSeen;
    removed = keptRemoved;
    spent = new SpentWriters(writers.build().toArray(), ends.build().toArray());
  }

  /** How many writers are packed. */
  public int packedWriterCount() {
    return spent.count();
  }

  private void unpack(long writer) {
    int end = spent.take(writer);
    if (end > 0) {
      seen.take(writer, Runs.of(0, end));
      removed.take(writer, Runs.of(0, end));
    }
  }

  private Runs seenOf(long writer) {
    return orSpent(seen.of(writer), writer);
  }

  private Runs removedOf(long writer) {
    return orSpent(removed.of(writer), writer);
  }

  private Runs orSpent(Runs unpacked, long writer) {
    return unpacked.isEmpty() ? Runs.of(0, spent.end(writer)) : unpacked;
  }

  /** In order, since dots are quick to add only so. */
  private void forEachWriter(LongConsumer action) {
    int next = 0;
    for (int i = 0; i < spent.length(); i++) {
      for (; next < seen.writerCount() && seen.writerAt(next) < spent.writerAt(i); next++) {
        action.accept(seen.writerAt(next));
      }
      if (spent.endAt(i) > 0) {
        action.accept(spent.writerAt(i));
      }
    }
    for (; next < seen.writerCount(); next++) {
      action.accept(seen.writerAt(next));
    }
  }

  private void count(Dots facts, long salt) {
    hash += hashOf(facts, salt);
  }

  private static long hashOf(Dots facts, long salt) {
    long sum = 0;
    for (int i = 0; i < facts.writerCount(); i++) {
      sum += facts.countersAt(i).hash(KeyedHash.scramble(facts.writerAt(i) ^ salt));
    }
    return sum;
  }

  /** The {@link #hash} in parts, one for each {@linkplain OutlineDigest bucket} of writers. */
  long[] hashesOfBuckets(int buckets) {
    long[] hashes = new long[buckets];
    count(seen, 0, hashes);
    count(removed, REMOVED_SALT, hashes);
    for (int i = 0; i < spent.length(); i++) {
      long writer = spent.writerAt(i);
      hashes[OutlineDigest.bucket(writer, buckets)] +=
          Runs.hash(KeyedHash.scramble(writer), 0, spent.endAt(i))
              + Runs.hash(KeyedHash.scramble(writer ^ REMOVED_SALT), 0, spent.endAt(i));
    }
    return hashes;
  }

  private static void count(Dots facts, long salt, long[] buckets) {
    for (int i = 0; i < facts.writerCount(); i++) {
      long writer = facts.writerAt(i);
      buckets[OutlineDigest.bucket(writer, buckets.length)] +=
          facts.countersAt(i).hash(KeyedHash.scramble(writer ^ salt));
    }
  }

  /** What it has of some writers. That is only to be compared, and only until this one changes. */
  public CausalContext only(LongPredicate writers) {
    var part = new CausalContext();
    forEachWriter(
        writer -> {
          if (writers.test(writer)) {
            part.seen.take(writer, seenOf(writer));
            part.removed.take(writer, removedOf(writer));
          }
        });
    return part;
  }

  /** Those of {@code dots} that are known to be removed. */
  public Dots removedAmong(Dots dots) {
    return spent.count() == 0 ? dots.intersection(removed) : dots.without(notRemovedAmong(dots));
  }

  /** Those of {@code dots} that are neither live nor removed. */
  public Dots unseenAmong(Dots dots) {
    return spent.takenFrom(dots.without(seen));
  }

  /** Those of {@code dots} that are live. */
  public Dots liveAmong(Dots dots) {
    return dots.intersection(seen).without(removed);
  }

  /** How many {@link #writers} there are. */
  public int writerCount() {
    return seen.writerCount() + spent.count();
  }

  /** The writers of whom anything was seen. */
  public List<Long> writers() {
    var writers = new ArrayList<Long>();
    forEachWriter(writers::add);
    return List.copyOf(writers);
  }

  /** All that was seen, encoded. */
  public Bytes seen() {
    var all = new Dots();
    forEachWriter(writer -> all.take(writer, seenOf(writer)));
    return all.encode();
  }

  /** The first live dots of one writer. */
  public Dots live(long writer, int limit) {
    var live = new Dots();
    live.take(writer, seen.of(writer).without(removed.of(writer)).first(limit));
    return live;
  }

  /** Every live dot. */
  public Dots live() {
    return seen.without(removed);
  }

  /** What another replica needs to work out which facts this one lacks. */
  public Bytes outline() {
    return outline(writers());
  }

  /** The same for some writers. Of any other, this causal context will seem to lack everything. */
  public Bytes outline(Collection<Long> writers) {
    var out = new ByteSink();
    for (long writer : writers) {
      Runs all = seenOf(writer);
      if (!all.isEmpty()) {
        Outline.write(out, writer, all, removedOf(writer));
      }
    }
    return out.toBytes();
  }

  /** The live dots that the replica with that outline has not seen. */
  public Dots rowsMissingFrom(Outline other) {
    return seen.without(other.seen()).without(removed);
  }

  /** The removals that the replica with that outline lacks, and a few of their neighbours. */
  public Dots removalsMissingFrom(Outline other) {
    var missing = new Dots();
    forEachWriter(
        writer -> {
          Runs gone = removedOf(writer);
          if (!gone.isEmpty()) {
            missing.take(writer, other.whereDifferent(writer, gone));
          }
        });
    return missing;
  }
}
