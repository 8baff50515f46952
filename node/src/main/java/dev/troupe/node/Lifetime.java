package dev.troupe.node;

import dev.troupe.cluster.host.ThreadHosts;
import dev.troupe.cluster.protocol.Disk;
import dev.troupe.node.stall.SideLog;
import dev.troupe.process.schedule.OwnThreads;
import dev.troupe.process.spi.Caller;
import java.time.Duration;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops a node once, whoever asks and why. It does so on a thread of its own, since the one that
 * asks may belong to a part that must stop. That thread also keeps the JVM alive until then.
 *
 * <p>A disk or the log may hang, so that thread uses neither. Each part closes on yet another, and
 * is left behind if it takes longer than its limit.
 */
final class Lifetime {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final Duration PATIENCE_AFTER_BREAKDOWN = Duration.ofSeconds(5);
  private static final int RESERVE_BYTES = 1 << 20;

  private record Part(AutoCloseable resource, Supplier<Duration> limit) {}

  private final String name;
  private final Deque<Part> parts = new ConcurrentLinkedDeque<>();
  private final CompletableFuture<Optional<NodeFailedException>> asked = new CompletableFuture<>();
  private final CompletableFuture<Void> stopped = new CompletableFuture<>();

  /** Made ahead of need, since there will be no memory for it. */
  private final Optional<NodeFailedException> outOfMemory;

  /** Let go of when the node fails, so that there is room to stop in even if the heap is full. */
  private byte @Nullable [] reserve = new byte[RESERVE_BYTES];

  private volatile boolean brokenDown;
  private volatile @Nullable Thread hook;
  private volatile @Nullable Consumer<NodeFailedException> handler;

  Lifetime(String name) {
    this.name = name;
    outOfMemory = failure("the JVM has run out of memory. Give it more, or take a heap dump", null);
  }

  /** Parts close in the reverse order of these calls. */
  <T extends AutoCloseable> T own(T part) {
    return own(part, () -> Duration.ZERO);
  }

  /** For a part whose closing waits for others by design, for so long at most. */
  <T extends AutoCloseable> T own(T part, Supplier<Duration> waits) {
    parts.push(new Part(part, () -> Disk.HANGS_AFTER.plus(waits.get())));
    return part;
  }

  /** Undoes a start that went wrong. */
  void closeParts() {
    boolean interrupted = false;
    for (Part part; (part = parts.poll()) != null; ) {
      interrupted |= Thread.interrupted(); // Or it would not wait, and all would close at once.
      AutoCloseable resource = part.resource;
      Duration limit = part.limit.get();
      String what = "Closing %s of node %s".formatted(resource.getClass().getSimpleName(), name);
      await(onAnotherThread(() -> close(resource)), limit, what);
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }

  private void close(AutoCloseable part) {
    try {
      part.close();
    } catch (Exception | Error failure) {
      if (ThreadHosts.isForWantOfMemory(failure)) {
        failForWantOfMemory();
      }
      LOG.warn("A part of node {} did not close cleanly", name, failure);
    }
  }

  private CompletableFuture<Void> onAnotherThread(Runnable step) {
    Thread.Builder closer = Thread.ofPlatform().daemon().name("troupe-closer-" + name);
    return CompletableFuture.runAsync(OwnThreads.marked(step), closer::start);
  }

  /** Has the node stop if the JVM is about to exit, as on SIGTERM, once {@code first} has run. */
  void stopAtExit(Runnable first) {
    hook = new Thread(() -> stopAfter(first), "troupe-exit-" + name);
    Runtime.getRuntime().addShutdownHook(hook);
  }

  void begin(Consumer<NodeFailedException> onFailure) {
    handler = onFailure;
    Thread.ofPlatform()
        .name("troupe-node-" + name)
        .daemon(false)
        .start(OwnThreads.marked(() -> stopWhenAsked(onFailure)));
  }

  void fail(String why, @Nullable Throwable cause) {
    reserve = null;
    if (ThreadHosts.isForWantOfMemory(cause)) {
      failForWantOfMemory();
    } else {
      asked.complete(failure(why, cause));
    }
  }

  /** Like {@link #fail}, when a thread is dead or stuck, so that a part may never close. */
  void breakDown(String why) {
    brokenDown = true;
    fail(why, null);
  }

  /** If the node is stopping for another failure, the JVM does not wait for that. */
  void failForWantOfMemory() {
    brokenDown = true;
    reserve = null;
    if (!asked.complete(outOfMemory) && !wasAskedToStop()) {
      haltUnlessHandled();
    }
  }

  private void haltUnlessHandled() {
    if (handler instanceof JvmExit exit) {
      exit.atOnce(outOfMemory.orElseThrow());
    }
  }

  /**
   * Stops once {@code drains} are over. A framework's shutdown hook may come before this node's own
   * has begun to drain, so while the JVM exits it is left to that one to stop the node.
   */
  void close(CompletableFuture<?> drains) {
    await(
        hook != null && isJvmExiting() ? asked : CompletableFuture.anyOf(drains, asked),
        PATIENCE,
        "Draining");
    stop();
  }

  private static boolean isJvmExiting() {
    try {
      Runtime.getRuntime().removeShutdownHook(Thread.ofVirtual().unstarted(() -> {}));
      return false;
    } catch (IllegalStateException _) {
      return true;
    }
  }

  void stop() {
    asked.complete(Optional.empty());
    await(stopped.exceptionally(_ -> null), PATIENCE, "Stopping node " + name);
  }

  boolean isEnding() {
    return asked.isDone();
  }

  /** Whether it is ending, and not because it has failed. */
  boolean wasAskedToStop() {
    return asked.isDone() && asked.join().isEmpty();
  }

  CompletableFuture<Void> whenStopped() {
    return stopped.copy();
  }

  /** Waits for a step of stopping. If it fails or takes too long, the next must follow anyway. */
  static void await(CompletableFuture<?> step, Duration timeout, String what) {
    Caller.aboutToBlock();
    try {
      step.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (TimeoutException _) {
      SideLog.write(
          () -> LOG.warn("{} took more than {} s; going on without it", what, timeout.toSeconds()));
    } catch (ExecutionException failure) {
      SideLog.write(() -> LOG.warn("{} failed: {}", what, String.valueOf(failure.getCause())));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private Optional<NodeFailedException> failure(String why, @Nullable Throwable cause) {
    return Optional.of(new NodeFailedException("Node " + name + " failed: " + why, cause));
  }

  private void stopAfter(Runnable preparation) {
    try {
      if (!isEnding()) {
        preparation.run();
      }
    } finally {
      stop();
    }
  }

  private void stopWhenAsked(Consumer<NodeFailedException> onFailure) {
    Optional<NodeFailedException> failure = asked.join();
    // Even with a full heap, the handler must be reached.
    try {
      if (failure.isPresent()) {
        NodeFailedException why = failure.get();
        SideLog.write(() -> LOG.error("{}. It is stopping.", why.getMessage(), why.getCause()));
      }
    } finally {
      try {
        if (failure.equals(outOfMemory)) {
          haltUnlessHandled();
        }
        if (brokenDown) {
          tryToCloseParts();
        } else {
          closeParts();
        }
        if (hook != null) {
          removeHook(hook);
        }
      } finally {
        report(failure, onFailure);
      }
    }
  }

  /** The failure is reported in time even if a part waits for a lock that will never be free. */
  private void tryToCloseParts() {
    await(onAnotherThread(this::closeParts), PATIENCE_AFTER_BREAKDOWN, "Stopping node " + name);
  }

  private void report(
      Optional<NodeFailedException> failure, Consumer<NodeFailedException> onFailure) {
    if (failure.isEmpty()) {
      stopped.complete(null);
      return;
    }
    try {
      stopped.completeExceptionally(failure.get());
    } finally {
      onFailure.accept(failure.get());
    }
  }

  private static void removeHook(Thread hook) {
    try {
      Runtime.getRuntime().removeShutdownHook(hook);
    } catch (IllegalStateException _) {
      // The JVM is exiting, and the hook is what asked.
    }
  }
}
