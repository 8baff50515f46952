package dev.troupe.process.runtime;

import dev.troupe.process.message.SeenParts;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * What a node's mailboxes really hold, with shared parts counted once, and who must go if that is
 * too much. The {@link MailboxBudget} takes one when its estimate is past the limit, and guards it.
 *
 * <p>Invariant: once it is complete, {@link #bytes} is at least what the counted mailboxes keep
 * alive. Mailbox entries that come later are added, and those that leave are not taken off.
 *
 * <p>Mailboxes are counted from the most innocent on: first those that only wait for their turn,
 * then those whose process is behind, and among each the smaller first. So a shared part is charged
 * to the best of its holders, and ending all from some point on frees just what they were charged.
 *
 * <p>It looks at every mailbox entry, which takes seconds on a large heap, so it goes a slice at a
 * time. Its work is in proportion to the bytes that it finds, and it ends by one and a half times
 * the limit.
 */
final class MailboxCensus {
  /** From each end of a mailbox, whose limit is far lower by default. Others count in full. */
  private static final int MOST_ENTRIES = 1 << 20;

  /** So much of the mail that comes meanwhile is kept alive, and weighed at the end. */
  private static final long MOST_WEIGHED_LATER = 64 << 20;

  /** One mailbox when the census began. */
  record Entry(Process<?> process, boolean behind, long bytes) {}

  private final EngineCore engine;
  private final long limit;
  private final AtomicLong bytesMeanwhile = new AtomicLong();
  private final Queue<MailboxEntry> countedInFull = new ConcurrentLinkedQueue<>();

  /** Senders race for it, which at worst counts a message again. */
  private @Nullable Object newestMeanwhile;

  private SeenParts seen;
  private volatile long bytes;

  private @Nullable List<Entry> entries;
  private int counted;
  private long waiting;
  private int kept;
  private long keptBytes;

  /**
   * The mailbox entries of the mailbox that is being counted, and what it weighs as far as is
   * known.
   */
  private @Nullable Iterator<MailboxEntry> mail;

  private long weight;

  MailboxCensus(EngineCore engine, long limit) {
    this.engine = engine;
    this.limit = limit;
    seen = SeenParts.ofManyMessages(limit);
  }

  long bytes() {
    return bytes + bytesMeanwhile.get();
  }

  /** A mailbox entry has come after the census was complete. */
  void add(MailboxEntry queued) {
    bytes += queued.isMessage() ? queued.bytes - saving(queued) : queued.weight();
  }

  /**
   * From any thread. A mailbox entry has come while the census is being taken. It counts in full,
   * unless it is one more of a fan-out.
   *
   * @return how many multiples of {@code step} the weight of all such mailbox entries has passed
   *     with it
   */
  long addMeanwhile(MailboxEntry queued, long step) {
    Object shared = queued.content instanceof LazyMessage lazy ? lazy.source : queued.content;
    int added = shared == newestMeanwhile ? MailboxEntry.OVERHEAD_BYTES : queued.weight();
    newestMeanwhile = shared;
    long before = bytesMeanwhile.getAndAdd(added);
    if (before < MOST_WEIGHED_LATER && queued.isMessage() && added > MailboxEntry.OVERHEAD_BYTES) {
      countedInFull.add(queued);
    }
    return (before + added) / step - before / step;
  }

  /**
   * Counts about so many more bytes. Those that only wait for their turn may take the total to one
   * and a half times the limit, since holding back their senders is enough unless there are very
   * many of those.
   *
   * @return once it is complete, those that must end. If any must, enough do to free a quarter of
   *     the limit
   */
  Optional<List<Entry>> advance(long sliceBytes) {
    List<Entry> all = entries != null ? entries : (entries = list());
    for (long left = sliceBytes; counted < all.size(); ) {
      Entry entry = all.get(counted);
      left = weigh(entry.process, left);
      if (mail != null) {
        return Optional.empty();
      }
      counted++;
      waiting = entry.behind ? waiting : bytes;
      long allowed = Math.clamp(waiting + limit / 2, limit, limit + limit / 2);
      if (bytes <= allowed - limit / 4) {
        kept = counted;
        keptBytes = bytes;
      } else if (bytes > allowed) {
        bytes = keptBytes;
        seen = SeenParts.ofManyMessages(limit); // It would keep the victims' messages alive.
        return complete(all.subList(kept, all.size()).reversed());
      }
    }
    weighWhatCameMeanwhile(sliceBytes);
    return complete(List.of());
  }

  /** If the counting thread has lacked a core, much has come, and it may all be shared. */
  private void weighWhatCameMeanwhile(long sliceBytes) {
    for (long left = sliceBytes; left > 0 && countedInFull.poll() instanceof MailboxEntry next; ) {
      int saving = saving(next);
      bytesMeanwhile.addAndGet(-saving);
      left -= next.bytes - saving;
    }
  }

  private Optional<List<Entry>> complete(List<Entry> victims) {
    entries = List.of();
    countedInFull.clear();
    return Optional.of(victims);
  }

  private List<Entry> list() {
    List<Entry> found = new ArrayList<>();
    engine.table.forEach(
        pid -> {
          if (pid instanceof Process<?> process
              && !MailboxBudget.ignores(process.budgetedBytes())) {
            found.add(new Entry(process, process.lags(), process.budgetedBytes()));
          }
        });
    found.sort(Comparator.comparing(Entry::behind).thenComparingLong(Entry::bytes));
    return found;
  }

  /**
   * Goes on with one mailbox, and returns what is left of the slice. The process may be taking
   * mailbox entries meanwhile. One that is missed for that counts in full.
   */
  private long weigh(Process<?> process, long sliceBytes) {
    if (mail == null) {
      weight = process.budgetedBytes();
      mail = process.peek(MOST_ENTRIES).iterator();
    }
    long left = sliceBytes;
    while (mail.hasNext()) {
      if (left <= 0) {
        return left;
      }
      MailboxEntry queued = mail.next();
      int saving = saving(queued);
      weight -= saving;
      left -= queued.bytes - saving;
    }
    mail = null;
    bytes += Math.max(0, weight);
    return left;
  }

  private int saving(MailboxEntry queued) {
    int alone = queued.bytes - MailboxEntry.OVERHEAD_BYTES;
    if (queued.content instanceof LazyMessage lazy) {
      return seen.isRepeatedLeaf(lazy.source, alone) ? alone : 0;
    }
    return alone - seen.weighNewParts(queued.content, alone);
  }
}
