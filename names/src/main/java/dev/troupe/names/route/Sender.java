package dev.troupe.names.route;

import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.runtime.Attachment;
import dev.troupe.process.runtime.Destination;
import dev.troupe.process.runtime.Engine;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;

/**
 * A process that has messages in lobbies, and the rule that nothing else it does may overtake them.
 * It waits only if it goes on to send to the pid of the very holder, or ends. If it is killed, its
 * waiting messages are dropped, since nothing may follow the news of its death.
 */
final class Sender implements Attachment {
  /** Longer than a message can wait in a lobby. */
  private static final long PATIENCE = Duration.ofSeconds(25).toNanos();

  /** With more names than this, waiting for them all is cheaper than asking about each. */
  private static final int MOST_NAMES_TO_ASK_ABOUT = 16;

  private final Router router;
  private final Pid<?> pid;
  private final Map<String, Integer> waiting = new HashMap<>(2);

  /** Remote pids that hold none of the waiting names. Only the process's own thread uses it. */
  private final Set<Pid<?>> cleared = new HashSet<>(2);

  private boolean retired;
  private boolean dead;

  Sender(Router router, Pid<?> pid) {
    this.router = router;
    this.pid = pid;
  }

  /** Returns false if this has been retired, and the process needs a new one. */
  synchronized boolean onParked(String name) {
    if (!retired && waiting.merge(name, 1, Integer::sum) == 1) {
      cleared.clear();
    }
    return !retired;
  }

  /** Under the lock, so that a burial waits for a delivery that has begun. */
  synchronized boolean unlessDead(Runnable delivery) {
    if (!dead) {
      delivery.run();
    }
    return !dead;
  }

  void onLeftLobby(String name) {
    synchronized (this) {
      waiting.computeIfPresent(name, (_, count) -> count == 1 ? null : count - 1);
      notifyAll();
      if (!waiting.isEmpty()) {
        return;
      }
      retired = true;
      router.retire(pid, this);
    }
    router.engine.detach(pid, this);
  }

  @Override
  public void beforeSend(Destination<?> target) {
    if (target instanceof Pid<?> receiver) {
      beforeSendAll(List.of(receiver));
    }
  }

  @Override
  public void beforeSendAll(Collection<? extends Pid<?>> targets) {
    Set<NodeId> asked = new HashSet<>();
    for (Pid<?> target : targets) {
      if (target.node().equals(pid.node())) {
        awaitUntil(() -> !router.resolver.mayHold(target, waiting::containsKey));
      } else if (cleared.add(target) && asked.add(target.node())) {
        awaitNamesHeldOn(target.node());
      }
    }
  }

  @Override
  public void beforeEnd() {
    awaitUntil(waiting::isEmpty);
  }

  @Override
  public synchronized void release(Pid<?> pid, Reason reason) {
    dead = true;
  }

  private void awaitNamesHeldOn(NodeId node) {
    List<String> names;
    synchronized (this) {
      names = waiting.keySet().stream().limit(MOST_NAMES_TO_ASK_ABOUT + 1).toList();
    }
    if (names.size() > MOST_NAMES_TO_ASK_ABOUT) {
      awaitUntil(waiting::isEmpty);
      return;
    }
    for (String name : names) {
      if (isHeldOn(node, name)) {
        awaitUntil(() -> !waiting.containsKey(name));
      }
    }
  }

  private boolean isHeldOn(NodeId node, String name) {
    Engine.aboutToBlock();
    try {
      return router.resolver.isHeldOn(node, name).get(PATIENCE, TimeUnit.NANOSECONDS);
    } catch (InterruptedException killed) {
      Thread.currentThread().interrupt();
      return false;
    } catch (ExecutionException | TimeoutException closing) {
      return false;
    }
  }

  private synchronized void awaitUntil(BooleanSupplier condition) {
    if (condition.getAsBoolean()) {
      return;
    }
    Engine.aboutToBlock();
    long deadline = System.nanoTime() + PATIENCE;
    try {
      for (long left; !condition.getAsBoolean() && (left = deadline - System.nanoTime()) > 0; ) {
        TimeUnit.NANOSECONDS.timedWait(this, left);
      }
    } catch (InterruptedException killed) {
      Thread.currentThread().interrupt();
    }
  }
}
