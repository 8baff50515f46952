package dev.troupe.node;

import dev.troupe.cluster.view.View;
import dev.troupe.node.inspect.Rollback;
import dev.troupe.state.service.StateService;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Notes for how many views a node was behind that had an old data folder or a damaged store. */
final class RollbackWatch {
  private final StateService state;
  private volatile @Nullable Rollback rollback;
  private boolean hasCaughtUp;

  RollbackWatch(StateService state) {
    this.state = state;
  }

  /** For the thread of membership, before the state's protocol can act on the view. */
  void onView(View view) {
    Rollback known = rollback;
    hasCaughtUp |= known != null && state.whenReady().isDone() && state.shardsBehind().isEmpty();
    if (!hasCaughtUp) {
      rollback = new Rollback(known == null ? view.number() : known.firstView(), view.number());
    }
  }

  Optional<Rollback> rollback() {
    Rollback atStart = rollback;
    List<Long> views = state.viewsWithoutStore();
    if (views.isEmpty()) {
      return Optional.ofNullable(atStart);
    }
    long first = atStart == null ? views.getFirst() : atStart.firstView();
    return Optional.of(new Rollback(first, views.getLast()));
  }
}
