package dev.troupe.names.route;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.troupe.names.wire.Keys;
import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.Undelivered;
import dev.troupe.process.runtime.Attachment;
import dev.troupe.process.runtime.Destination;
import dev.troupe.process.runtime.Engine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;

/**
 * A process or thread that has messages in lobbies, and the rule that nothing else it does may
 * overtake them. It waits only if it goes on to send to the node of their holder or by another
 * name, or ends, and only for a holder that is running: one that is yet to start has nothing to
 * overtake, and may be waiting for this very process to end. If it is killed, its waiting messages
 * are dropped, since nothing may follow the news of its death.
 */
final class Sender implements Attachment {
  /** Longer than a message can wait in a lobby, or a question go unanswered. */
  private static final long PATIENCE = Duration.ofSeconds(25).toNanos();

  private static final long BETWEEN_QUESTIONS = Duration.ofMillis(20).toNanos();

  private final Router router;
  private final Author author;
  private final Map<String, Integer> waiting = new HashMap<>(2);

  /** Remote pids that hold none of the waiting names. Only the author's own thread uses it. */
  private final Set<Pid<?>> cleared = new HashSet<>(2);

  /** How many of the waiting names are registered ones. Two kept ones never have one holder. */
  private int registered;

  private boolean retired;
  private boolean ending;
  private boolean dead;

  Sender(Router router, Author author) {
    this.router = router;
    this.author = author;
  }

  /** Returns false if this has been retired, and the process needs a new one. */
  synchronized boolean onParked(String name) {
    if (!retired && waiting.merge(name, 1, Integer::sum) == 1) {
      cleared.clear();
      registered += Keys.isKept(name) ? 0 : 1;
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
      if (waiting.computeIfPresent(name, (_, count) -> count == 1 ? null : count - 1) == null) {
        registered -= Keys.isKept(name) ? 0 : 1;
      }
      notifyAll();
      if (!waiting.isEmpty()) {
        return;
      }
      retired = true;
      router.retire(author, this);
    }
    author.detach(router.engine, this);
  }

  void onUndelivered(Undelivered undelivered) {
    if (author instanceof Author.AProcess(Pid<?> pid)) {
      router.engine.tell(pid, undelivered);
    }
  }

  @Override
  public void beforeSend(Destination<?> target) {
    if (target instanceof Pid<?> receiver) {
      beforeSendAll(List.of(receiver));
    } else if (Route.behind(target) instanceof Route<?> route && mayOvertakeBy(route.name())) {
      beforeSendBy(route);
    }
  }

  private synchronized boolean mayOvertakeBy(String name) {
    return Keys.isKept(name) ? registered > 0 : waiting.size() > (isWaiting(name) ? 1 : 0);
  }

  private void beforeSendBy(Route<?> route) {
    if (route.bind() instanceof Pid<?> holder) {
      beforeSendAll(List.of(holder));
    } else {
      String own = route.name();
      awaitDelivery(
          name -> name.equals(own) ? completedFuture(false) : router.resolver.mayBeHeld(name));
    }
  }

  @Override
  public void beforeSendAll(Collection<? extends Pid<?>> targets) {
    Set<NodeId> asked = new HashSet<>();
    for (Pid<?> target : targets) {
      NodeId node = target.node();
      boolean mayHold =
          node.equals(router.engine.id())
              ? router.resolver.mayHold(target, this::isWaiting)
              : mayHoldAny(target) && cleared.add(target);
      if (mayHold && asked.add(node)) {
        awaitDelivery(
            name ->
                targets.stream().anyMatch(other -> mayHold(other, name))
                    ? router.resolver.isHeldOn(node, name)
                    : completedFuture(false));
      }
    }
  }

  private synchronized boolean mayHoldAny(Pid<?> remote) {
    return registered > 0 || waiting.keySet().stream().anyMatch(name -> mayHold(remote, name));
  }

  /** A kept process is born with its name, so most pids can be ruled out without asking. */
  private static boolean mayHold(Pid<?> pid, String name) {
    return !Keys.isKept(name) || Engine.mayBeBornAs(pid, name);
  }

  @Override
  public void beforeEnd() {
    awaitDelivery(router.resolver::mayBeHeld);
    synchronized (this) {
      ending = !Thread.currentThread().isInterrupted();
    }
  }

  @Override
  public synchronized void release(Pid<?> pid, Reason reason) {
    dead = !ending;
  }

  private synchronized boolean isWaiting(String name) {
    return waiting.containsKey(name);
  }

  /** Blocks until each name's messages have left, or its holder is found not to matter. */
  private void awaitDelivery(Function<String, CompletableFuture<Boolean>> matters) {
    List<String> names;
    synchronized (this) {
      names = List.copyOf(waiting.keySet());
    }
    long deadline = System.nanoTime() + PATIENCE;
    try {
      while (!names.isEmpty() && System.nanoTime() - deadline < 0) {
        Engine.aboutToBlock();
        names = stillWaitingOf(thoseThat(matters, names));
      }
    } catch (InterruptedException killed) {
      Thread.currentThread().interrupt();
    } catch (ExecutionException | TimeoutException closing) {
      // The node is stopping, and the messages will not leave.
    }
  }

  private static List<String> thoseThat(
      Function<String, CompletableFuture<Boolean>> question, List<String> names)
      throws InterruptedException, ExecutionException, TimeoutException {
    List<CompletableFuture<Boolean>> answers = names.stream().map(question).toList();
    List<String> confirmed = new ArrayList<>();
    for (int i = 0; i < names.size(); i++) {
      if (answers.get(i).get(PATIENCE, TimeUnit.NANOSECONDS)) {
        confirmed.add(names.get(i));
      }
    }
    return confirmed;
  }

  private synchronized List<String> stillWaitingOf(List<String> names) throws InterruptedException {
    long until = System.nanoTime() + BETWEEN_QUESTIONS;
    for (String name : names) {
      for (long left; isWaiting(name) && (left = until - System.nanoTime()) > 0; ) {
        TimeUnit.NANOSECONDS.timedWait(this, left);
      }
    }
    return names.stream().filter(this::isWaiting).toList();
  }
}
