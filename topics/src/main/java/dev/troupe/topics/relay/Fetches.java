package dev.troupe.topics.relay;

import dev.troupe.process.WorkClass;
import dev.troupe.topics.Position;
import dev.troupe.topics.wire.TopicMessage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Who waits for a page at one relay, by position. One fetch is open at a time, so the owner's work
 * follows the nodes and not the readers. A reader has one place here at most.
 *
 * <p>If all took turns, each would get so small a share that on a busy topic none would catch up.
 * So the fetches alternate between the newest position, which is soonest done, and the oldest,
 * which collects the other readers on its way.
 *
 * <p>A page goes to those for whom its fetch left. What it says about the epoch and the head may be
 * older than what a later reader has heard from its feed. So a later reader gets it only if it
 * holds that reader's next message, and then without the head, so that the reader fetches again.
 */
final class Fetches {
  /** Those who have asked after one position. */
  static final class Group {
    final Position after;
    final List<PageWaiter> waiters = new ArrayList<>(1);

    /** Whether live work waits for the page. */
    boolean isUrgent;

    private Group(Position after) {
      this.after = after;
    }

    WorkClass workClass() {
      return isUrgent ? WorkClass.LIVE : WorkClass.RECOVERY;
    }
  }

  /** A page, and whom it is for. */
  record Served(Group group, FetchedPage page) {}

  private static final Comparator<Position> BY_OFFSET =
      Comparator.comparingLong(Position::offset).thenComparingLong(Position::epoch);

  private final NavigableMap<Position, Group> waiting = new TreeMap<>(BY_OFFSET);
  private @Nullable Group open;
  private boolean newestIsNext;

  void add(Position after, PageWaiter waiter, boolean isUrgent) {
    Group group = waiting.computeIfAbsent(after, Group::new);
    group.waiters.add(waiter);
    group.isUrgent |= isUrgent;
  }

  boolean isEmpty() {
    return open == null && waiting.isEmpty();
  }

  /** Whom to fetch for now. Null if a fetch is open, or nobody waits. */
  @Nullable Group openNext() {
    if (open != null || waiting.isEmpty()) {
      return null;
    }
    open = (newestIsNext ? waiting.pollLastEntry() : waiting.pollFirstEntry()).getValue();
    newestIsNext = !newestIsNext;
    return open;
  }

  /** The open fetch has been lost with its attachment. */
  void reopen() {
    if (open instanceof Group lost) {
      open = null;
      lost.waiters.forEach(waiter -> add(lost.after, waiter, lost.isUrgent));
    }
  }

  /** Closes the open fetch. {@code answer} makes its page from the position that it was for. */
  List<Served> takeServedBy(Function<Position, FetchedPage> answer) {
    var served = new ArrayList<Served>(1);
    if (open == null) {
      return served;
    }
    FetchedPage page = answer.apply(open.after);
    served.add(new Served(open, page));
    open = null;
    for (int index = 0; index < page.entries().size() && !waiting.isEmpty(); index++) {
      var before = new Position(page.after().epoch(), page.after().offset() + index);
      if (waiting.remove(before) instanceof Group late) {
        served.add(new Served(late, page.forLateReaders(before)));
      }
    }
    return served;
  }

  /** The owner has sent its head. That answers the requests which are older than the attachment. */
  void onHead(long attachment, HeadRequest.Reply reply) {
    if (waiting.get(TopicMessage.Fetch.HEAD_ONLY) instanceof Group group) {
      var younger = new ArrayList<PageWaiter>();
      for (PageWaiter waiter : group.waiters) {
        if (waiter instanceof HeadRequest request && request.attachment != attachment) {
          request.answer(reply);
        } else {
          younger.add(waiter);
        }
      }
      group.waiters.clear();
      group.waiters.addAll(younger);
      if (group.waiters.isEmpty()) {
        waiting.remove(group.after);
      }
    }
  }

  /** Those whose fetch is not open. */
  List<PageWaiter> waiters() {
    var all = new ArrayList<PageWaiter>();
    waiting.values().forEach(group -> all.addAll(group.waiters));
    return all;
  }

  void dropThoseGone() {
    waiting.values().forEach(group -> group.waiters.removeIf(PageWaiter::isGone));
    waiting.values().removeIf(group -> group.waiters.isEmpty());
  }
}
