package dev.troupe.cluster.membership;

import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import dev.troupe.process.NodeId;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's own place in the cluster, and the views that it hands on.
 *
 * <p><b>Invariant:</b> it hands on only released views that hold its incarnation, which were
 * therefore agreed after it started. Once such a view is followed by one without it, it is out. The
 * first waits until the disk has some view, so that no member can wake up as a founder.
 */
final class Standing {
  private static final Logger LOG = LoggerFactory.getLogger(Membership.class);

  private final NodeId self;
  private final Consumer<View> views;
  private final Consumer<String> removed;
  private final CompletableFuture<Void> left = new CompletableFuture<>();
  private long published;
  private boolean wantsToLeave;
  private boolean out;

  Standing(NodeId self, Consumer<View> views, Consumer<String> removed) {
    this.self = self;
    this.views = views;
    this.removed = removed;
  }

  Stage stage() {
    if (out) {
      return Stage.OUT;
    }
    if (published == 0) {
      return Stage.JOINING;
    }
    return wantsToLeave ? Stage.LEAVING : Stage.MEMBER;
  }

  /** The number of the last view that was handed on, or 0. */
  long published() {
    return published;
  }

  CompletableFuture<Void> mayLeave(View view) {
    int others = view.members().size() - view.leaving().size() - 1;
    if (!wantsToLeave && others < Group.HOMES) {
      return CompletableFuture.failedFuture(
          new IllegalStateException(
              "%s cannot leave: fewer than %d nodes would be left to hold the data. Add one first"
                  .formatted(self.name(), Group.HOMES)));
    }
    return CompletableFuture.completedFuture(null);
  }

  CompletableFuture<Void> leave(View view) {
    return mayLeave(view)
        .thenCompose(
            _ -> {
              wantsToLeave = true;
              return left;
            });
  }

  void review(Agreements agreements) {
    View known = agreements.known().view();
    View released = agreements.released().view();
    if (out) {
      return;
    }
    if (published > 0 && !known.holds(self)) {
      end(known);
    } else if (released.number() > published && released.holds(self) && agreements.remembers()) {
      if (published == 0) {
        LOG.info("{} is one of {} members", self, released.members().size());
      }
      published = released.number();
      views.accept(released);
    }
  }

  private void end(View view) {
    out = true;
    left.complete(null);
    if (wantsToLeave) {
      LOG.info("{} has left the cluster", self);
      return;
    }
    Member namesake = view.members().get(self.name());
    String reason =
        namesake == null
            ? self + " was removed from the cluster while out of reach; restart it to join again"
            : self + " was replaced by a node of the same name at " + namesake.address();
    LOG.error(reason);
    removed.accept(reason);
  }
}
