package dev.troupe.node;

import dev.troupe.cluster.membership.Membership;
import dev.troupe.names.runtime.NamesService;
import dev.troupe.node.health.Ailment;
import dev.troupe.node.health.Health;
import dev.troupe.node.time.NodeTiming;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The ways in which a node sheds its work. A rest is taken back, and so is a leave that fails. */
final class NodeDeparture implements Health.Rest {
  private static final Logger LOG = LoggerFactory.getLogger(NodeDeparture.class);

  /** The longest that {@link #finishLastSends} waits. */
  static final Duration FINAL_PATIENCE = NodeTiming.LAST_SENDS;

  /** The longest that {@link #stopKeptProcesses} waits. */
  static final Duration PATIENCE =
      NodeTiming.LAST_SENDS.plus(NodeTiming.LAST_STARTS).plus(NodeTiming.STOP_ALL);

  /** In a calm cluster, the doubt about a disk ends within a second or two. */
  private static final int LOOKS_AT_DOUBT = 40;

  private static final Executor BEFORE_NEXT_LOOK =
      CompletableFuture.delayedExecutor(250, TimeUnit.MILLISECONDS);

  private final NamesService names;
  private final Supplier<List<String>> absentWhileInDoubt;
  private final Membership membership;
  private final Executor workers;
  private final Lifetime lifetime;
  private final List<Supplier<? extends CompletableFuture<?>>> tasks = new CopyOnWriteArrayList<>();

  /** Those of them that can be undone. */
  private final List<Supplier<? extends CompletableFuture<?>>> reversible =
      new CopyOnWriteArrayList<>();

  private final List<Runnable> undoings = new CopyOnWriteArrayList<>();

  /** Those that have not been taken back. It changes only under this object's lock. */
  private final AtomicInteger drains = new AtomicInteger();

  private volatile boolean undoingHasFailed;

  /** Whether one of the drains is a rest. */
  private volatile boolean isResting;

  private volatile boolean isYielding;

  private volatile CompletableFuture<Void> drained = CompletableFuture.completedFuture(null);

  /**
   * {@code absentWhileInDoubt} names the nodes that are away, if this one cannot vouch for its
   * disk.
   */
  NodeDeparture(
      NamesService names,
      Membership membership,
      Supplier<List<String>> absentWhileInDoubt,
      Executor workers,
      Lifetime lifetime) {
    this.names = names;
    this.membership = membership;
    this.absentWhileInDoubt = absentWhileInDoubt;
    this.workers = workers;
    this.lifetime = lifetime;
  }

  boolean hasBegun() {
    return drains.get() > (isResting ? 1 : 0) || undoingHasFailed;
  }

  void onDrain(Supplier<? extends CompletableFuture<?>> task, Runnable undo) {
    undoings.add(undo);
    reversible.add(task);
    tasks.add(task);
  }

  void onDrain(Supplier<? extends CompletableFuture<?>> task) {
    tasks.add(task);
  }

  @Override
  public boolean canBeSpared() {
    return !names.isOnlyHost();
  }

  @Override
  public CompletableFuture<?> begin(Ailment ailment) {
    if (ailment == Ailment.CORES) {
      return yieldKeptProcesses();
    }
    isResting = true;
    return CompletableFuture.completedFuture(ailment.inWords())
        .thenComposeAsync(
            words -> {
              CompletableFuture<Void> drain = drain(reversible); // First, since the log may hang.
              if (ailment != Ailment.DISK) {
                names.hurryDrain();
              }
              LOG.warn("This node has {}. It hands its work to the others, and rests", words);
              return drain;
            },
            workers)
        .orTimeout(NodeTiming.DRAIN.toSeconds(), TimeUnit.SECONDS);
  }

  /** Nothing waits for the last to have gone, so a worse ailment can end this at once. */
  private CompletableFuture<?> yieldKeptProcesses() {
    isYielding = true;
    names.yieldKeptProcesses();
    workers.execute(
        () -> LOG.warn("This node has too few cores. It hands its kept processes to the others"));
    return CompletableFuture.completedFuture(true);
  }

  @Override
  public void setHasRoom(boolean hasRoom) {
    names.holdYielding(hasRoom);
  }

  @Override
  public CompletableFuture<?> end() {
    return CompletableFuture.runAsync(
        () -> {
          if (isResting) {
            callOffDrain();
          }
          if (isYielding) {
            names.callOffYielding();
          }
          isYielding = false;
          isResting = false;
          LOG.info("This node's rest has ended");
        },
        workers);
  }

  CompletableFuture<Void> drain() {
    return drain(tasks);
  }

  private synchronized CompletableFuture<Void> drain(
      List<Supplier<? extends CompletableFuture<?>>> tasks) {
    drains.incrementAndGet();
    var over = new CompletableFuture<Void>();
    drained =
        CompletableFuture.allOf(
            drained, over.completeOnTimeout(null, NodeTiming.DRAIN.toSeconds(), TimeUnit.SECONDS));
    CompletableFuture<Void> drain =
        CompletableFuture.allOf(
            Stream.concat(Stream.of(names.drain()), tasks.stream().map(NodeDeparture::start))
                .toArray(CompletableFuture<?>[]::new));
    var _ = drain.whenComplete((_, _) -> over.complete(null));
    return drain;
  }

  /** Completes when each drain so far has ended, or has had its time. It never fails. */
  CompletableFuture<Void> whenDrained() {
    return drained;
  }

  /** A task that throws fails the drain, but only once the rest of it is done. */
  private static CompletableFuture<?> start(Supplier<? extends CompletableFuture<?>> task) {
    try {
      return task.get();
    } catch (RuntimeException failure) {
      return CompletableFuture.failedFuture(failure);
    }
  }

  /** The drain waits for the cluster's agreement, and runs tasks of the application's. */
  CompletableFuture<Void> leave() {
    return whenFreeOfDoubt(LOOKS_AT_DOUBT)
        .thenCompose(_ -> membership.prepareToLeave())
        .thenComposeAsync(_ -> leaveOrStay(), workers);
  }

  /** It would leave its doubt to the members, for as long as the others are away. */
  private CompletableFuture<Void> whenFreeOfDoubt(int looks) {
    List<String> absent = absentWhileInDoubt.get();
    if (absent.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    if (looks == 0) {
      return CompletableFuture.failedFuture(
          new IllegalStateException(
              "this node cannot vouch for its disk after a crash, damage or a 'down', and nodes that are away may have the only other copies of its writes: "
                  + absent
                  + ". An id stands for an earlier start whose disk is missing, even if a node of that name is running. Bring them back, or give them up with 'down'"));
    }
    return CompletableFuture.supplyAsync(() -> looks - 1, BEFORE_NEXT_LOOK)
        .thenCompose(this::whenFreeOfDoubt);
  }

  private CompletableFuture<Void> leaveOrStay() {
    return drain()
        .thenCompose(_ -> membership.leave())
        .exceptionallyComposeAsync(
            failure -> {
              stay();
              return CompletableFuture.failedFuture(failure);
            },
            workers);
  }

  private synchronized void stay() {
    if (!lifetime.isEnding()) {
      membership.stay();
    }
    callOffDrain();
  }

  /** The lock keeps the undoing from following the tasks of a later drain. */
  private synchronized void callOffDrain() {
    if (lifetime.isEnding()) {
      return;
    }
    names.callOffDrain();
    if (drains.get() == 1) {
      undoingHasFailed = false;
      undoings.forEach(this::undo);
    }
    drains.decrementAndGet();
  }

  private void undo(Runnable undoing) {
    try {
      undoing.run();
    } catch (RuntimeException failure) {
      LOG.error("A task of the drain could not be undone. Drain or restart this node", failure);
      undoingHasFailed = true;
    }
  }

  /**
   * The first step of closing, so that the supervised processes are still there for the kept ones
   * to use. A node that has failed may be unable to take it.
   */
  void stopKeptProcesses() {
    if (lifetime.wasAskedToStop()) {
      Lifetime.await(
          names.whenOutboxesAreEmpty(),
          NodeTiming.LAST_SENDS,
          "Sending the messages that are waiting");
      Lifetime.await(
          names.whenStartsAreWritten(),
          NodeTiming.LAST_STARTS,
          "Writing the starts of kept processes");
    }
    names.beginClosing();
    if (lifetime.wasAskedToStop()) {
      Lifetime.await(
          names.stopKept(NodeTiming.FINISH_WORK),
          NodeTiming.STOP_ALL,
          "Stopping the kept processes");
    }
  }

  /**
   * Stop hooks send too, so this waits again once the supervised processes have ended. It first
   * ends all others, which would go on sending.
   *
   * @param endAll does both, and tells whether all has left within that time
   */
  void finishLastSends(Predicate<Duration> endAll) {
    long dropped = names.undelivered();
    boolean areSent =
        lifetime.wasAskedToStop()
            ? endAll.test(NodeTiming.LAST_SENDS)
            : names.whenOutboxesAreEmpty().isDone();
    if (!areSent || names.undelivered() > dropped) {
      LOG.error("This node ends while messages still wait for their receivers. They are lost");
    }
  }

  /** Leaves, and stops a second later, so that the operator who asked can still be answered. */
  CompletableFuture<Void> retire() {
    CompletableFuture<Void> left = leave();
    left.thenRunAsync(lifetime::stop, CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS));
    return left;
  }
}
