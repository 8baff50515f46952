package dev.troupe.node;

import dev.troupe.cluster.protocol.Custody;
import dev.troupe.cluster.protocol.Handover;
import dev.troupe.cluster.view.View;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Stops a node that the cluster has removed. Its processes stop at once. Its store and its network
 * stay open until it has handed over, since closing this part waits for that.
 */
final class Removal implements Handover, AutoCloseable {
  /** Membership gives up a handover by itself. This is in case it has stopped itself. */
  private static final Duration PATIENCE = Handover.LIMIT.plusMinutes(1);

  private final Handover state;
  private final boolean wasLeftInDoubt;
  private final Optional<Long> leftWholeBy;
  private final Runnable replaced;
  private final Lifetime lifetime;
  private final CompletableFuture<Void> over = new CompletableFuture<>();
  private volatile boolean begun;

  Removal(
      Handover state,
      boolean wasLeftInDoubt,
      Optional<Long> leftWholeBy,
      Runnable replaced,
      Lifetime lifetime) {
    this.leftWholeBy = leftWholeBy;
    this.wasLeftInDoubt = wasLeftInDoubt;
    this.replaced = replaced;
    this.state = state;
    this.lifetime = lifetime;
  }

  @Override
  public void onRemoved(String why) {
    begun = true;
    lifetime.fail(why, null);
  }

  @Override
  public void onReplaced() {
    replaced.run();
  }

  @Override
  public void onAwaited(List<NodeId> removed, List<NodeId> running) {
    state.onAwaited(removed, running);
  }

  @Override
  public void onWholeDisk() {
    if (!wasLeftInDoubt) {
      state.onWholeDisk();
    }
  }

  @Override
  public void onCrashOf(NodeId last) {
    if (leftWholeBy.equals(Optional.of(last.incarnation()))) {
      state.onWholeDisk();
    }
  }

  @Override
  public void onView(View view) {
    state.onView(view);
  }

  @Override
  public void onOldFolder() {
    state.onOldFolder();
  }

  @Override
  public Custody custody() {
    return state.custody();
  }

  @Override
  public boolean isDone() {
    return state.isDone();
  }

  /** Membership is done with this node, whether or not there was a handover. */
  void onOut(String why) {
    over.complete(null);
    lifetime.fail(why, null);
  }

  /** The longest that {@link #close} waits. */
  Duration patience() {
    return begun ? PATIENCE : Duration.ZERO;
  }

  @Override
  public void close() {
    if (begun) {
      Lifetime.await(over, PATIENCE, "Handing over");
    }
  }
}
