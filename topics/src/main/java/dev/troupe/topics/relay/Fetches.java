package dev.troupe.topics.relay;

import dev.troupe.topics.Position;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Who waits for a page at one relay, by position. One fetch is open at a time, so the owner's work
 * follows the nodes and not the readers. A reader has one place here at most.
 *
 * <p>A page goes to those for whom its fetch left. What it says about the epoch and the head may be
 * older than what a later reader has heard from its feed. So a later reader gets it only if it
 * holds that reader's next message, and then without the head, so that the reader fetches again.
 */
final class Fetches {
  /** Those who have asked after one position, and their page. */
  record Served(List<PageWaiter> waiters, FetchedPage page) {}

  /** The longest wait first. */
  private final SequencedMap<Position, List<PageWaiter>> waiting = new LinkedHashMap<>();

  private Map.@Nullable Entry<Position, List<PageWaiter>> open;

  void add(Position after, PageWaiter waiter) {
    waiting.computeIfAbsent(after, _ -> new ArrayList<>(1)).add(waiter);
  }

  boolean isEmpty() {
    return open == null && waiting.isEmpty();
  }

  /** The position to fetch after now. Null if a fetch is open, or nobody waits. */
  @Nullable Position openNext() {
    if (open != null || waiting.isEmpty()) {
      return null;
    }
    open = waiting.pollFirstEntry();
    return open.getKey();
  }

  /** The open fetch has been lost with its attachment. */
  void reopen() {
    if (open instanceof Map.Entry<Position, List<PageWaiter>> lost) {
      open = null;
      lost.getValue().forEach(waiter -> add(lost.getKey(), waiter));
    }
  }

  /** Closes the open fetch. {@code answer} makes its page from the position that it was for. */
  List<Served> takeServedBy(Function<Position, FetchedPage> answer) {
    var served = new ArrayList<Served>(1);
    if (open == null) {
      return served;
    }
    FetchedPage page = answer.apply(open.getKey());
    served.add(new Served(open.getValue(), page));
    open = null;
    for (int index = 0; index < page.entries().size() && !waiting.isEmpty(); index++) {
      var before = new Position(page.after().epoch(), page.after().offset() + index);
      if (waiting.remove(before) instanceof List<PageWaiter> waiters) {
        served.add(new Served(waiters, page.forLateReaders(before)));
      }
    }
    return served;
  }

  /** Those whose fetch is not open. */
  List<PageWaiter> waiters() {
    return waiting.values().stream().flatMap(List::stream).toList();
  }

  void dropThoseGone() {
    waiting.values().forEach(waiters -> waiters.removeIf(PageWaiter::isGone));
    waiting.values().removeIf(List::isEmpty);
  }
}
