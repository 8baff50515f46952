package dev.troupe.log.seat;

import dev.troupe.log.store.Entries;
import dev.troupe.log.store.PackedDigests;
import dev.troupe.log.store.ScannedEntry;
import dev.troupe.log.wire.Ballot;
import dev.troupe.log.wire.EntryDigest;
import dev.troupe.log.wire.Head;
import dev.troupe.log.wire.LogMessage.Compare;
import dev.troupe.log.wire.SeatEntry;
import dev.troupe.log.wire.Version;
import dev.troupe.process.Bytes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.ToIntFunction;

/**
 * Some of a shard's entries, which took a bounded effort to read.
 *
 * @param through the last name that was looked at, or none if the shard has no more
 */
record MergePage<T>(List<T> items, Optional<Bytes> through) {
  /** A shard may have 20,000, and its pages follow each other. One takes the store about 2 ms. */
  private static final int MOST_ENTRIES = 512;

  static final int MOST_BYTES = 256 << 10;

  /** A page may have so many times the entries, and half as many times the bytes. */
  static final int LARGEST_SCALE = 8;

  /** The {@link PackedDigests} of a range of names, which ends as a page does. */
  record Known(Bytes digests, Optional<Bytes> through) {
    Known(MergePage<EntryDigest> page) {
      this(PackedDigests.pack(page.items()), page.through());
    }
  }

  private static int mostBytes(int scale) {
    return MOST_BYTES * Math.min(scale, LARGEST_SCALE / 2);
  }

  /** Splits a large page into ones of the smallest scale. */
  static List<List<SeatEntry>> partsOf(List<SeatEntry> entries) {
    List<List<SeatEntry>> parts = new ArrayList<>();
    int from = 0;
    while (from < entries.size()) {
      int last = Math.min(entries.size(), from + MOST_ENTRIES);
      int to = from;
      for (long bytes = 0; to < last && bytes < MOST_BYTES; to++) {
        bytes += entries.get(to).weight();
      }
      parts.add(entries.subList(from, to));
      from = to;
    }
    return parts;
  }

  /** What this disk has above a name. */
  static MergePage<EntryDigest> ofDigests(Entries entries, int shard, Bytes after, int scale) {
    List<EntryDigest> digests = new ArrayList<>();
    var through =
        scan(
            entries,
            shard,
            after,
            Optional.empty(),
            scale,
            it -> {
              digests.add(it.digest());
              return 0;
            });
    return new MergePage<>(digests, through);
  }

  /** What this disk has and the asker lacks. */
  static MergePage<SeatEntry> ofNewer(Entries entries, Compare request) {
    Deque<EntryDigest> known = new ArrayDeque<>(PackedDigests.unpack(request.known()));
    List<EntryDigest> withoutHeadHere = new ArrayList<>();
    List<SeatEntry> newer = new ArrayList<>();
    ToIntFunction<ScannedEntry> visitor =
        scanned -> {
          EntryDigest own = scanned.digest();
          while (!known.isEmpty() && known.element().name().compareTo(own.name()) < 0) {
            withoutHeadHere.add(known.remove());
          }
          EntryDigest theirs =
              !known.isEmpty() && known.element().name().equals(own.name()) ? known.remove() : null;
          if (theirs != null && own.version().equals(Version.NONE)) {
            withoutHeadHere.add(theirs);
          }
          if (theirs != null && !own.addsTo(theirs)) {
            return 0;
          }
          newer.add(scanned.entry());
          return newer.getLast().weight();
        };
    var through =
        scan(
            entries, request.shard(), request.after(), request.through(), request.scale(), visitor);
    withoutHeadHere.addAll(known);
    Head swept = entries.floor(request.shard()).complete(Head.NONE);
    for (EntryDigest theirs : withoutHeadHere) {
      if (!theirs.version().equals(Version.NONE)
          && swept.version().isAbove(theirs.version())
          && (through.isEmpty() || theirs.name().compareTo(through.get()) <= 0)) {
        newer.add(new SeatEntry(theirs.name(), swept.version().ballot(), swept));
      }
    }
    return new MergePage<>(newer, through);
  }

  /** Some of the entries that the floor stands for, and of those that were spent long ago. */
  static MergePage<EntryDigest> ofSwept(
      Entries entries, int shard, Bytes after, long longAgoMillis) {
    Ballot swept = entries.floor(shard).swept();
    List<EntryDigest> digests = new ArrayList<>();
    ToIntFunction<ScannedEntry> visitor =
        scanned -> {
          SeatEntry entry = scanned.entry();
          if (entries.expiries().isSpentAt(entry, longAgoMillis)
              && !entry.promise().isAbove(swept)) {
            digests.add(entry.digest());
          }
          return entry.weight();
        };

    var through = scan(entries, shard, after, Optional.empty(), 1, visitor);
    return new MergePage<>(digests, through);
  }

  /** The visitor returns the weight of what it has taken. */
  private static Optional<Bytes> scan(
      Entries entries,
      int shard,
      Bytes after,
      Optional<Bytes> through,
      int scale,
      ToIntFunction<ScannedEntry> visitor) {
    var progress =
        new Object() {
          Bytes last = after;
          int count;
          long bytes;
          boolean isCut;
        };
    entries.skim(
        shard,
        after,
        entry -> {
          if (through.isPresent() && entry.name().compareTo(through.get()) > 0) {
            return false;
          }
          progress.isCut =
              progress.count >= MOST_ENTRIES * scale
                  || progress.bytes >= mostBytes(scale)
                  || (progress.count > 0 && entries.hasRunLong());
          if (!progress.isCut) {
            progress.bytes += Math.max(visitor.applyAsInt(entry), entry.bytesRead());
            progress.last = entry.name();
            progress.count++;
          }
          return !progress.isCut;
        });
    return progress.isCut ? Optional.of(progress.last) : through;
  }
}
