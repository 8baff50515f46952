package dev.troupe.process.runtime;

import dev.troupe.process.message.SeenParts;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * What a node's mailboxes really hold, with shared parts counted once, and who must go if that is
 * too much. The {@link MailboxBudget} takes one when its estimate is past the limit, and guards it.
 *
 * <p>Invariant: {@link #bytes} is at least what the counted mailboxes keep alive. Letters that come
 * later are added, and those that leave are not taken off.
 *
 * <p>Mailboxes are counted from the most innocent on: first those that only wait for their turn,
 * then those whose process is behind, and among each the smaller first. So a shared part is charged
 * to the best of its holders, and ending all from some point on frees just what they were charged.
 */
final class Census {
  /** With {@link #LETTERS_OF_EACH}, this bounds the work. Further letters count in full. */
  private static final int LETTERS_OF_ALL = 2_000_000;

  private static final int LETTERS_OF_EACH = 32;

  /** One mailbox when the census began. */
  record Entry(Process<?> process, boolean behind, long bytes) {}

  private final long limit;
  private SeenParts seen = SeenParts.ofManyMessages();
  private volatile long bytes;

  Census(long limit) {
    this.limit = limit;
  }

  long bytes() {
    return bytes;
  }

  void add(Letter letter) {
    bytes += letter.bytes - saving(letter);
  }

  /**
   * Counts all mailboxes, and returns those that must end. If any must, enough do to free a quarter
   * of the limit. Those that only wait for their turn may take the total to one and a half times
   * the limit, since holding back their senders is enough unless there are very many of those.
   */
  List<Entry> take(ProcessTable table) {
    List<Entry> entries = list(table);
    int lettersOfEach = Math.max(LETTERS_OF_EACH, LETTERS_OF_ALL / Math.max(1, entries.size()));
    long waiting = 0;
    int kept = 0;
    long keptBytes = 0;
    for (int counted = 1; counted <= entries.size(); counted++) {
      Entry entry = entries.get(counted - 1);
      bytes += weigh(entry, lettersOfEach);
      waiting = entry.behind ? waiting : bytes;
      long allowed = Math.clamp(waiting + limit / 2, limit, limit + limit / 2);
      if (bytes <= allowed - limit / 4) {
        kept = counted;
        keptBytes = bytes;
      } else if (bytes > allowed) {
        bytes = keptBytes;
        seen = SeenParts.ofManyMessages(); // It would keep the victims' messages alive.
        return entries.subList(kept, entries.size()).reversed();
      }
    }
    return List.of();
  }

  private static List<Entry> list(ProcessTable table) {
    List<Entry> entries = new ArrayList<>();
    table.forEach(
        pid -> {
          if (pid instanceof Process<?> process && !MailboxBudget.ignores(process.backlogBytes())) {
            entries.add(new Entry(process, process.lags(), process.backlogBytes()));
          }
        });
    entries.sort(Comparator.comparing(Entry::behind).thenComparingLong(Entry::bytes));
    return entries;
  }

  /** The process may be taking letters meanwhile. One that is missed for that counts in full. */
  private long weigh(Entry entry, int mostLetters) {
    long weight = entry.process.backlogBytes();
    if (seen.considers(weight / Math.max(1, entry.process.backlog()))) {
      for (Letter letter : entry.process.peek(mostLetters)) {
        weight -= saving(letter);
      }
    }
    return Math.max(0, weight);
  }

  private int saving(Letter letter) {
    int alone = letter.bytes - Letter.OVERHEAD_BYTES;
    if (letter.content instanceof LazyMessage lazy) {
      return seen.isRepeatedLeaf(lazy.source, alone) ? alone : 0;
    }
    return alone - seen.weighNewParts(letter.content, alone);
  }
}
