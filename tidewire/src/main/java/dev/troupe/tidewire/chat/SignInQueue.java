package dev.troupe.tidewire.chat;

import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.Processes;
import dev.troupe.process.WorkClass;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/**
 * Lets a crowd of clients sign in a few thousand at a time. Otherwise each step of a sign-in waits
 * behind the whole crowd's, so that all finish late, and their reads time out. Thread-safe.
 */
final class SignInQueue {
  /** A core signs in so many in some 50 ms, which is how long a read takes on a busy node. */
  private static final int AT_ONCE =
      Math.max(2048, 1024 * Runtime.getRuntime().availableProcessors());

  private static final int BATCH = 256;

  /** So few are no crowd, and need not give way to posts. */
  private static final int A_FEW = 16;

  /**
   * A sign-in may never end, as in a cut. So half of those that are open stop counting so often.
   */
  private static final Duration HALF_LIFE = Duration.ofMillis(250);

  private static final int TICKS_A_SECOND = (int) Duration.ofSeconds(1).dividedBy(HALF_LIFE);

  private final Queue<Runnable> waiting = new ConcurrentLinkedQueue<>();
  private final AtomicInteger open = new AtomicInteger();
  private volatile int crowdedTicks;

  /** It begins the sign-ins that have waited, since what a session begins would end with it. */
  private final Pid<Boolean> usher;

  SignInQueue(Processes node) {
    usher =
        node.spawn(
            new Behavior<Boolean>() {
              @Override
              public void onStart(Context<Boolean> self) {
                self.sendEvery(HALF_LIFE, true);
              }

              @Override
              public void onMessage(Context<Boolean> self, Boolean isTimer) {
                if (isTimer) {
                  boolean areMany = open.getAndUpdate(count -> count / 2) > BATCH;
                  crowdedTicks = areMany ? TICKS_A_SECOND : Math.max(0, crowdedTicks - 1);
                }
                admit();
              }
            });
  }

  <T> CompletableFuture<T> add(Supplier<CompletableFuture<T>> begin) {
    if (waiting.isEmpty() && open.get() < AT_ONCE) {
      return (open.getAndIncrement() < A_FEW ? WorkClass.LIVE : WorkClass.RECOVERY).call(begin);
    }
    var turn = new CompletableFuture<Boolean>();
    CompletableFuture<T> begun = turn.thenCompose(_ -> begin.get());
    enqueue(() -> turn.complete(true));
    return begun;
  }

  /** For one of a crowd, such as the forwarders that sign their sessions in again after a heal. */
  void enqueue(Runnable begin) {
    boolean isFirst = waiting.isEmpty();
    waiting.add(begin);
    if (isFirst) {
      usher.send(false);
    }
  }

  /** Whether many were signing in at once within the last second. */
  boolean isCrowded() {
    return crowdedTicks > 0 || open.get() > BATCH;
  }

  void onSignedIn() {
    if (open.updateAndGet(count -> Math.max(0, count - 1)) % BATCH == 0 && !waiting.isEmpty()) {
      usher.send(false);
    }
  }

  private void admit() {
    while (open.get() < AT_ONCE && waiting.poll() instanceof Runnable next) {
      open.incrementAndGet();
      WorkClass.RECOVERY.run(next);
    }
  }
}
