package dev.troupe.state.fact;

import dev.troupe.process.Bytes;
import java.io.ByteArrayOutputStream;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.roaringbitmap.RoaringBitmap;

/**
 * The causal context of one shard at one replica: the dots that it has seen, and those among them
 * that are removed. The rest are live, and each of those has a row.
 */
public final class Ledger {
  private static final long REMOVED_SALT = 0x5851f42d4c957f2dL;
  private static final int CHANGES_BETWEEN_COMPACTIONS = 256;

  /** One writer's part. Nearly always {@code seen} is a single run. */
  private static final class Account {
    final RoaringBitmap seen = new RoaringBitmap();
    final RoaringBitmap removed = new RoaringBitmap();
    int changes;

    void changed() {
      if (++changes % CHANGES_BETWEEN_COMPACTIONS == 0) {
        seen.runOptimize();
        removed.runOptimize();
        // Runs that have since joined up would keep the room that they took.
        seen.trim();
        removed.trim();
      }
    }

    RoaringBitmap live() {
      return RoaringBitmap.andNot(seen, removed);
    }
  }

  private final NavigableMap<Long, Account> accounts = new TreeMap<>();
  private long hash;
  private long liveCount;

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
    Account account = account(writer);
    if (!account.seen.checkedAdd(counter)) {
      return false;
    }
    hash += Runs.hash(Runs.mix(writer), counter, counter + 1);
    liveCount++;
    account.changed();
    return true;
  }

  /** Notes removals, and returns the dots that were live until now. */
  public Dots remove(Dots dots) {
    var wereLive = new Dots();
    dots.byWriter.forEach(
        (writer, counters) -> {
          Account account = account(writer);
          RoaringBitmap news = RoaringBitmap.andNot(counters, account.removed);
          if (!news.isEmpty()) {
            wereLive.put(writer, remove(writer, account, news));
          }
        });
    return wereLive;
  }

  private RoaringBitmap remove(long writer, Account account, RoaringBitmap news) {
    RoaringBitmap wereLive = RoaringBitmap.and(news, account.seen);
    hash += new Runs(RoaringBitmap.andNot(news, wereLive)).hash(Runs.mix(writer));
    hash += new Runs(news).hash(Runs.mix(writer ^ REMOVED_SALT));
    liveCount -= wereLive.getLongCardinality();
    account.seen.or(news);
    account.removed.or(news);
    account.changed();
    return wereLive;
  }

  /** Those of {@code dots} that are known to be removed. */
  public Dots removedAmong(Dots dots) {
    var removed = new Dots();
    dots.byWriter.forEach(
        (writer, counters) -> {
          Account account = accounts.get(writer);
          if (account != null) {
            removed.put(writer, RoaringBitmap.and(counters, account.removed));
          }
        });
    return removed;
  }

  /** Those of {@code dots} that are neither live nor removed. */
  public Dots unseenAmong(Dots dots) {
    var unseen = new Dots();
    dots.byWriter.forEach(
        (writer, counters) -> {
          Account account = accounts.get(writer);
          unseen.put(
              writer, account == null ? counters : RoaringBitmap.andNot(counters, account.seen));
        });
    return unseen;
  }

  /** The first live ones among {@code dots}. */
  public Dots liveAmong(Dots dots, int limit) {
    var live = new Dots();
    int room = limit;
    for (var entry : dots.byWriter.entrySet()) {
      Account account = accounts.get(entry.getKey());
      if (account != null && room > 0) {
        RoaringBitmap seen = RoaringBitmap.and(entry.getValue(), account.seen);
        RoaringBitmap some = RoaringBitmap.andNot(seen, account.removed).limit(room);
        live.put(entry.getKey(), some);
        room -= some.getCardinality();
      }
    }
    return live;
  }

  /** How many {@link #writers} there are. */
  public int writerCount() {
    return accounts.size();
  }

  /** The writers of whom anything was seen. */
  public List<Long> writers() {
    return List.copyOf(accounts.keySet());
  }

  /** All that was seen. */
  public Dots seen() {
    var seen = new Dots();
    accounts.forEach((writer, account) -> seen.put(writer, account.seen.clone()));
    return seen;
  }

  /** The first live dots of one writer. */
  public Dots live(long writer, int limit) {
    var live = new Dots();
    live.put(writer, account(writer).live().limit(limit));
    return live;
  }

  /** Every live dot. */
  public Dots live() {
    var live = new Dots();
    accounts.forEach((writer, account) -> live.put(writer, account.live()));
    return live;
  }

  /** The ledger of a replica that has the rows {@code live} and knows of nothing else. */
  public static Ledger of(Dots live) {
    var ledger = new Ledger();
    live.byWriter.forEach(
        (writer, counters) -> {
          RoaringBitmap seen = ledger.account(writer).seen;
          seen.or(counters);
          seen.runOptimize();
          ledger.hash += new Runs(seen).hash(Runs.mix(writer));
          ledger.liveCount += seen.getLongCardinality();
        });
    return ledger;
  }

  /** What another replica needs to work out which facts this one lacks. */
  public Bytes outline() {
    return outline(accounts.keySet());
  }

  /** The same for some writers. Of any other, this ledger will seem to lack everything. */
  public Bytes outline(Collection<Long> writers) {
    var out = new ByteArrayOutputStream();
    for (long writer : writers) {
      Account account = accounts.get(writer);
      if (account != null) {
        Outline.write(out, writer, account.seen, account.removed);
      }
    }
    return Bytes.copyOf(out.toByteArray());
  }

  /** The live dots that the replica with that outline has not seen. */
  public Dots rowsMissingFrom(Outline other) {
    var missing = new Dots();
    accounts.forEach(
        (writer, account) -> {
          RoaringBitmap unseen = RoaringBitmap.andNot(account.seen, other.seen(writer));
          missing.put(writer, RoaringBitmap.andNot(unseen, account.removed));
        });
    return missing;
  }

  /** The removals that the replica with that outline lacks, and a few of their neighbours. */
  public Dots removalsMissingFrom(Outline other) {
    var missing = new Dots();
    accounts.forEach(
        (writer, account) -> missing.put(writer, other.whereDifferent(writer, account.removed)));
    return missing;
  }

  private Account account(long writer) {
    return accounts.computeIfAbsent(writer, _ -> new Account());
  }
}
