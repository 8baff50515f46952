package dev.troupe.topics.relay;

import dev.troupe.process.WorkClass;
import dev.troupe.topics.Position;
import dev.troupe.topics.wire.TopicMessage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Who waits for a page at one relay, by position. One fetch is open at a time, so the owner's work
 * follows the nodes and not the readers. A reader has one place here at most.
 *
 * <p>If all took turns, each would get so small a share that on a busy topic none would catch up.
 * So one fetch in three is for the newest position, which is soonest done, and one for the oldest,
 * which collects the other readers on its way. The third is for whoever has waited longest, since
 * slow readers at both ends would otherwise take every turn. A request for the head has a deadline,
 * so it waits for one page at most.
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

    /** Since when the owner has said that it has yet to copy their page, if it has. */
    @Nullable Long putOffSince;

    /** While this is the open fetch's number, one of them must not be served by that fetch. */
    private long tooLateFor = -1;

    private Group(Position after) {
      this.after = after;
    }

    int enoughBytes() {
      int most = 1;
      for (PageWaiter waiter : waiters) {
        most = Math.max(most, waiter.enoughBytes());
      }
      return most;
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

  /** The same groups, in the order in which they began to wait. */
  private final SequencedSet<Group> byArrival = new LinkedHashSet<>();

  /** Those who wait for the owner to copy their page from its predecessor. */
  private final List<Group> putOff = new ArrayList<>(0);

  private @Nullable Group open;
  private long opened;
  private long openedAt;
  private long turns;
  private boolean wasLastForHead;

  /** If {@code needsNews}, the waiter is served only by a fetch that leaves from now on. */
  void add(Position after, PageWaiter waiter, boolean isUrgent, boolean needsNews) {
    Group group = groupAt(after);
    group.waiters.add(waiter);
    group.isUrgent |= isUrgent;
    if (needsNews) {
      group.tooLateFor = opened;
    }
  }

  /** When the last fetch left. */
  long openedAt() {
    return openedAt;
  }

  boolean isEmpty() {
    return open == null && waiting.isEmpty() && putOff.isEmpty();
  }

  /** Whom to fetch for now. Null if a fetch is open, or nobody waits. */
  @Nullable Group openNext(long now) {
    if (open != null || waiting.isEmpty()) {
      return null;
    }
    Group forHead = waiting.get(TopicMessage.Fetch.HEAD_ONLY);
    Group next = forHead != null && !wasLastForHead ? forHead : nextInTurn();
    wasLastForHead = next == forHead;
    opened++;
    openedAt = now;
    remove(next);
    open = next;
    return next;
  }

  private Group nextInTurn() {
    return switch ((int) (turns++ % 3)) {
      case 0 -> waiting.firstEntry().getValue();
      case 1 -> waiting.lastEntry().getValue();
      default -> byArrival.getFirst();
    };
  }

  /** The open fetch has been lost with its attachment. */
  void reopen() {
    if (open instanceof Group lost) {
      open = null;
      waitAgain(lost);
    }
  }

  /** Closes the open fetch without a page. Its group is passed over until {@link #resume}. */
  @Nullable Group putOffOpen() {
    Group group = open;
    if (group != null) {
      open = null;
      putOff.add(group);
    }
    return group;
  }

  boolean isOnlyOnePutOff() {
    return putOff.size() == 1;
  }

  /** Those who were put off take their turns again. */
  void resume() {
    putOff.stream().filter(group -> !group.waiters.isEmpty()).forEach(this::waitAgain);
    putOff.clear();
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
      if (waiting.get(before) instanceof Group late && late.tooLateFor != opened) {
        remove(late);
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
        remove(group);
      }
    }
  }

  /** Those whose fetch is not open, and perhaps the others. */
  List<PageWaiter> waiters(boolean withOpen) {
    var all = new ArrayList<PageWaiter>(withOpen && open != null ? open.waiters : List.of());
    waiting.values().forEach(group -> all.addAll(group.waiters));
    putOff.forEach(group -> all.addAll(group.waiters));
    return all;
  }

  void dropThoseGone() {
    waiting.values().forEach(group -> group.waiters.removeIf(PageWaiter::isGone));
    waiting.values().removeIf(group -> group.waiters.isEmpty());
    byArrival.removeIf(group -> group.waiters.isEmpty());
  }

  private Group groupAt(Position after) {
    Group group = waiting.computeIfAbsent(after, Group::new);
    byArrival.add(group);
    return group;
  }

  private void waitAgain(Group earlier) {
    Group group = groupAt(earlier.after);
    group.waiters.addAll(earlier.waiters);
    group.isUrgent |= earlier.isUrgent;
    group.putOffSince = earlier.putOffSince;
  }

  private void remove(Group group) {
    waiting.remove(group.after);
    byArrival.remove(group);
  }
}
