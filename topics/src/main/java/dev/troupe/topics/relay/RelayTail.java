package dev.troupe.topics.relay;

import dev.troupe.topics.Position;
import dev.troupe.topics.log.TopicLog;
import dev.troupe.topics.wire.TopicEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A topic's newest messages at a relay, while a crowd catches up there. A dead node's readers come
 * over many seconds, and all lack about the same. So only the first need ask the owner, and each
 * message is decoded once.
 *
 * <p>Invariant: it has consecutive messages of one epoch, and ends where its relay stands.
 */
final class RelayTail {
  /** Only the owner knows what has expired, so it is asked again however many readers come. */
  private static final int MOST_LOOKS = 2;

  private final AtomicLong bytesOfAll;
  private final long mostOfAll;
  private final List<TopicEntry> entries = new ArrayList<>();
  private Position after;
  private int bytes;
  private int looks;
  private boolean wasAsked = true;

  /** It begins empty, at the relay's position. */
  RelayTail(Position head, AtomicLong bytesOfAll, long mostOfAll) {
    after = head;
    this.bytesOfAll = bytesOfAll;
    this.mostOfAll = mostOfAll;
  }

  /** Whether a reader has come since the last call, and it is not too old. */
  boolean staysOn() {
    boolean was = wasAsked;
    wasAsked = false;
    return was && ++looks <= MOST_LOOKS;
  }

  Position end() {
    return entries.isEmpty() ? after : entries.getLast().position();
  }

  /** That may be nothing. */
  boolean hasAllAfter(Position asked) {
    wasAsked = true;
    long skipped = asked.offset() - after.offset();
    return asked.epoch() == after.epoch() && skipped >= 0 && skipped <= entries.size();
  }

  /** All that follows this position, or nothing if that is not here. */
  List<TopicEntry> after(Position asked) {
    return hasAllAfter(asked)
        ? List.copyOf(entries.subList((int) (asked.offset() - after.offset()), entries.size()))
        : List.of();
  }

  /** A notice may have outdated what is here, and every page that lacks it. */
  void onFrame(TopicEntry entry) {
    if (entry.position().offset() == end().offset() + 1
        && !entry.isNotice()
        && take(entry.weight())) {
      entries.add(entry);
    } else {
      restartAt(entry.position());
    }
  }

  /** Takes those of its messages that lead up to the ones here. */
  void onPage(FetchedPage page) {
    long earlier = after.offset() - page.after().offset();
    if (page.after().epoch() == after.epoch()
        && earlier > 0
        && earlier <= page.entries().size()
        && take(page.weight())) {
      entries.addAll(0, page.entries().subList(0, (int) earlier));
      after = page.after();
    }
  }

  /** Lets go of all messages. */
  void restartAt(Position head) {
    bytesOfAll.addAndGet(-bytes);
    bytes = 0;
    entries.clear();
    after = head;
  }

  private boolean take(int more) {
    boolean fits = more <= TopicLog.LARGEST_PAGE - bytes && bytesOfAll.get() + more <= mostOfAll;
    if (fits) {
      bytes += more;
      bytesOfAll.addAndGet(more);
    }
    return fits;
  }
}
