package dev.troupe.state.fact;

import dev.troupe.process.Bytes;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * The causal context of one shard at one replica: the dots that it has seen, and those among them
 * that are removed. The rest are live, and each of those has a row.
 */
public final class Ledger {
  private static final long REMOVED_SALT = 0x5851f42d4c957f2dL;

  /** Nearly always a single run for each writer. */
  private final Dots seen = new Dots();

  private final Dots removed = new Dots();
  private long hash;
  private long liveCount;

  /** The ledger of a replica that has the rows {@code live} and knows of nothing else. */
  public static Ledger of(Dots live) {
    var ledger = new Ledger();
    ledger.seen.addAll(live);
    ledger.count(live, 0);
    ledger.liveCount = live.size();
    return ledger;
  }

  /** Equal for ledgers that hold the same facts, and 0 for an empty one. */
  public long hash() {
    return hash;
  }

  /** How many rows the shard has. */
  public long liveCount() {
    return liveCount;
  }

  /** Notes a row. Returns false if its dot is old news, whether live or removed. */
  public boolean see(long writer, int counter) {
    if (seen.contains(writer, counter)) {
      return false;
    }
    seen.add(writer, counter);
    hash += Runs.hash(Runs.mix(writer), counter, counter + 1);
    liveCount++;
    return true;
  }

  /** Those of {@code dots} that are not known to be removed. */
  public Dots notRemovedAmong(Dots dots) {
    return dots.without(removed);
  }

  /**
   * Notes removals, and returns the dots that were live until now.
   *
   * @param news none may be known to be removed; see {@link #notRemovedAmong}
   */
  public Dots remove(Dots news) {
    assert removedAmong(news).isEmpty() : "a removal must be counted once";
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

  private void count(Dots facts, long salt) {
    for (int i = 0; i < facts.writerCount(); i++) {
      hash += facts.countersAt(i).hash(Runs.mix(facts.writerAt(i) ^ salt));
    }
  }

  /** The {@link #hash} in parts, one for each {@linkplain Digest bucket} of writers. */
  long[] hashesOfBuckets(int buckets) {
    long[] hashes = new long[buckets];
    count(seen, 0, hashes);
    count(removed, REMOVED_SALT, hashes);
    return hashes;
  }

  private static void count(Dots facts, long salt, long[] buckets) {
    for (int i = 0; i < facts.writerCount(); i++) {
      long writer = facts.writerAt(i);
      buckets[Digest.bucket(writer, buckets.length)] +=
          facts.countersAt(i).hash(Runs.mix(writer ^ salt));
    }
  }

  /** What it has of some writers. That is only to be compared, and only until this one changes. */
  public Ledger only(LongPredicate writers) {
    var part = new Ledger();
    for (int i = 0; i < seen.writerCount(); i++) {
      long writer = seen.writerAt(i);
      if (writers.test(writer)) {
        part.seen.take(writer, seen.countersAt(i));
        part.removed.take(writer, removed.of(writer));
      }
    }
    return part;
  }

  /** Those of {@code dots} that are known to be removed. */
  public Dots removedAmong(Dots dots) {
    return dots.intersection(removed);
  }

  /** Those of {@code dots} that are neither live nor removed. */
  public Dots unseenAmong(Dots dots) {
    return dots.without(seen);
  }

  /** Those of {@code dots} that are live. */
  public Dots liveAmong(Dots dots) {
    return dots.intersection(seen).without(removed);
  }

  /** How many {@link #writers} there are. */
  public int writerCount() {
    return seen.writerCount();
  }

  /** The writers of whom anything was seen. */
  public List<Long> writers() {
    var writers = new ArrayList<Long>();
    for (int i = 0; i < seen.writerCount(); i++) {
      writers.add(seen.writerAt(i));
    }
    return List.copyOf(writers);
  }

  /** All that was seen, encoded. */
  public Bytes seen() {
    return seen.encode();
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

  /** The same for some writers. Of any other, this ledger will seem to lack everything. */
  public Bytes outline(Collection<Long> writers) {
    var out = new ByteSink();
    for (long writer : writers) {
      if (!seen.of(writer).isEmpty()) {
        Outline.write(out, writer, seen.of(writer), removed.of(writer));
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
    for (int i = 0; i < removed.writerCount(); i++) {
      long writer = removed.writerAt(i);
      missing.take(writer, other.whereDifferent(writer, removed.countersAt(i)));
    }
    return missing;
  }
}
