package dev.troupe.log.store;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds runs by where their payloads lie, when a volume is too damaged to tell. It goes through the
 * rows of all runs, a page at a time.
 */
final class RunSearch {
  private static final int ROWS_A_PAGE = 1024;

  record Found(byte[] key, Extent extent) {}

  private final Draft draft;
  private final Predicate<Extent> isWanted;
  private byte @Nullable [] from = {LogLayout.RUNS};

  RunSearch(Draft draft, Predicate<Extent> isWanted) {
    this.draft = draft;
    this.isWanted = isWanted;
  }

  boolean hasMore() {
    return from != null;
  }

  List<Found> nextPage() {
    List<Found> found = new ArrayList<>();
    if (from instanceof byte[] first) {
      from = null;
      int[] rows = {0};
      draft.scan(
          first,
          new byte[] {LogLayout.RUNS + 1},
          (key, row) -> {
            if (++rows[0] > ROWS_A_PAGE) {
              from = key;
            } else if (RunRows.extentOf(row) instanceof Extent extent && isWanted.test(extent)) {
              found.add(new Found(key, extent));
            }
            return !hasMore();
          });
    }
    return found;
  }
}
