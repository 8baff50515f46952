package dev.troupe.topics.relay;

import static java.util.stream.Collectors.toSet;

import dev.troupe.topics.Update;
import dev.troupe.topics.reader.Cursor;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import org.jspecify.annotations.Nullable;

/** How many pages one {@link ProcessReader} has under way, and how quickly it gets through them. */
final class Paging {
  /** A slow client's socket takes less than this at once. */
  private static final int PROVES_QUICK_BYTES = 1 << 20;

  private static final AtomicIntegerFieldUpdater<Paging> WAITING_PAGES =
      AtomicIntegerFieldUpdater.newUpdater(Paging.class, "waitingPages");

  /** The reader's note to itself that it is time for {@link #onLook}. */
  static final Update<Object> LOOK = new Update.Delayed<>("");

  private int openFetches;

  /** Those whose open fetch has given up its place, since it may be for a topic beyond a cut. */
  private Set<Cursor> passed = Set.of();

  private boolean awaitsLook;
  private boolean hadPageSinceLook;

  /** The pages in its mailbox that hold a message. */
  private volatile int waitingPages;

  /** So many of those still have to let the mail pass that came during a slow turn of a page. */
  private int pagesToPassOver;

  /** How much it has got through since its last slow turn, up to {@link #PROVES_QUICK_BYTES}. */
  private int quickBytes;

  /**
   * The budget that has last allowed it a larger page than all readers get, and counts its pages.
   */
  private @Nullable PageBudget lender;

  int openFetches() {
    return openFetches;
  }

  void recount(List<Cursor> all) {
    openFetches = 0;
    if (!passed.isEmpty()) {
      passed = all.stream().filter(it -> it.expectsPage() && passed.contains(it)).collect(toSet());
    }
    for (Cursor cursor : all) {
      openFetches += cursor.expectsPage() && !passed.contains(cursor) ? 1 : 0;
    }
  }

  /** A topic waits for a place. Returns whether a {@link #LOOK} has yet to be planned. */
  boolean onWaiting() {
    boolean isNew = !awaitsLook;
    hadPageSinceLook &= !isNew;
    awaitsLook = true;
    return isNew;
  }

  @SuppressWarnings("ReferenceEquality") // A topic may have the same id.
  static boolean isLook(Update<Object> update) {
    return update == LOOK;
  }

  void onAnyPage() {
    hadPageSinceLook = true;
  }

  /** If no page has come at all, none of the open fetches is a load on this reader. */
  void onLook(List<Cursor> all) {
    awaitsLook = false;
    if (!hadPageSinceLook && waitingPages == 0) {
      passed = all.stream().filter(Cursor::expectsPage).collect(toSet());
    }
  }

  /**
   * Returns the budget of the page. While stuck readers keep all pages small, a quick one could
   * fall behind a busy topic for good. So it may have larger ones. It may yet get stuck too, so
   * they have a budget of their own.
   */
  PageBudget beginFetch(RelayTable table) {
    openFetches++;
    PageBudget own =
        quickBytes < PROVES_QUICK_BYTES ? table.pagesOfTheQuick : table.pagesOfTheProven;
    if (quickBytes == 0 || own.largestPage() <= table.pages.largestPage()) {
      return table.pages;
    }
    lender = own;
    return own;
  }

  /** Those against which a page counts while it is being read. */
  List<PageBudget> budgets(RelayTable table) {
    return lender == null ? List.of(table.pages) : List.of(table.pages, lender);
  }

  /** From any thread. */
  int waitingPages() {
    return waitingPages;
  }

  /** From any thread. */
  void onPageSent() {
    WAITING_PAGES.incrementAndGet(this);
  }

  void onPageTaken() {
    WAITING_PAGES.updateAndGet(this, count -> Math.max(0, count - 1));
  }

  void onSlowTurn() {
    pagesToPassOver = waitingPages;
    quickBytes = 0;
  }

  void onQuickTurn(int bytes) {
    quickBytes = Math.min(PROVES_QUICK_BYTES, quickBytes + bytes);
  }

  /** Whether the page in hand was waiting during the last slow turn. Ask once for each. */
  boolean passesOverNext() {
    boolean passes = pagesToPassOver > 0;
    pagesToPassOver -= passes ? 1 : 0;
    return passes;
  }
}
