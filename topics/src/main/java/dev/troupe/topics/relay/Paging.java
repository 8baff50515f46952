package dev.troupe.topics.relay;

import dev.troupe.topics.reader.Cursor;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import org.jspecify.annotations.Nullable;

/** How many pages one {@link ProcessReader} has under way, and how quickly it gets through them. */
final class Paging {
  /** A slow client's socket takes less than this at once. */
  private static final int PROVES_QUICK_BYTES = 1 << 20;

  private static final AtomicIntegerFieldUpdater<Paging> WAITING_PAGES =
      AtomicIntegerFieldUpdater.newUpdater(Paging.class, "waitingPages");

  private int openFetches;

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
    for (Cursor cursor : all) {
      openFetches += cursor.expectsPage() ? 1 : 0;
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
