package dev.troupe.state.handle;

import dev.troupe.process.Pid;
import dev.troupe.process.message.Messages;
import dev.troupe.state.StateUnavailableException;
import dev.troupe.state.WrongTypeException;
import dev.troupe.state.fact.Places;
import dev.troupe.state.fact.Row;
import dev.troupe.state.gateway.Gateway;
import dev.troupe.state.read.Follower;
import dev.troupe.state.read.Subject;
import dev.troupe.state.read.Transition;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The members of a group that this node publishes to, followed until it has not for a while. */
final class Audience<M> implements Follower {
  private static final Duration FETCH_TIME = Duration.ofSeconds(5);
  private static final Duration IDLE_TIME = Duration.ofMinutes(1);
  private static final int MAX_WAITING = 10_000;

  private record Waiting<M>(M message, CompletableFuture<Integer> published) {}

  private enum Phase {
    NEW,
    FETCHING,
    /** What waited is being sent, and later messages must not overtake it. */
    SENDING,
    CURRENT,
    CLOSED
  }

  private final GroupHandle<M> group;
  private final Gateway gateway;
  private final Set<Pid<M>> members = new LinkedHashSet<>();
  private final Deque<Waiting<M>> waiting = new ArrayDeque<>();
  private @Nullable List<Pid<M>> receivers;
  private Phase phase = Phase.NEW;
  private boolean used;

  Audience(GroupHandle<M> group) {
    this.group = group;
    gateway = group.location.gateway();
  }

  /** Null if this audience has been closed, so that the caller needs a new one. */
  @Nullable CompletableFuture<Integer> publish(M message) {
    List<Pid<M>> now;
    synchronized (this) {
      used = true;
      if (phase != Phase.CURRENT) {
        return phase == Phase.CLOSED ? null : hold(message);
      }
      now = receivers();
    }
    gateway.processes().sendAll(now, message);
    return CompletableFuture.completedFuture(now.size());
  }

  private CompletableFuture<Integer> hold(M message) {
    // A mutable message must fail in the sender, and not later.
    Messages.weigh(message);
    if (waiting.size() >= MAX_WAITING) {
      return CompletableFuture.failedFuture(unavailable());
    }
    var published = new CompletableFuture<Integer>();
    waiting.add(new Waiting<>(message, published));
    if (phase == Phase.NEW) {
      phase = Phase.FETCHING;
      gateway.follow(this);
      gateway.after(FETCH_TIME, this::review);
    }
    return published;
  }

  @Override
  public Subject subject() {
    return group.location.subject();
  }

  @Override
  public void onStopped() {
    close(unavailable());
  }

  @Override
  public synchronized void onSnapshot(List<Row> rows) {
    if (phase == Phase.FETCHING) {
      rows.forEach(row -> members.add(group.element(row)));
      phase = Phase.SENDING;
      gateway.processes().execute(this::sendWaiting);
    }
  }

  @Override
  public synchronized void onChange(Transition transition) {
    group
        .change(group.differences(transition))
        .ifPresent(
            change -> {
              change.removed().forEach(members::remove);
              members.addAll(change.added());
              receivers = null;
            });
  }

  @Override
  public void onWrongType(String held) {
    close(new WrongTypeException(group.location.key(), Places.type(group.location.place()), held));
  }

  private void sendWaiting() {
    while (true) {
      Waiting<M> next;
      List<Pid<M>> now;
      synchronized (this) {
        next = waiting.poll();
        if (next == null) {
          phase = phase == Phase.SENDING ? Phase.CURRENT : phase;
          return;
        }
        now = receivers();
      }
      try {
        gateway.processes().sendAll(now, next.message);
        gateway.processes().execute(() -> next.published.complete(now.size()));
      } catch (RuntimeException failure) {
        gateway.processes().execute(() -> next.published.completeExceptionally(failure));
      }
    }
  }

  private List<Pid<M>> receivers() {
    if (receivers == null) {
      receivers = List.copyOf(members);
    }
    return receivers;
  }

  private synchronized void review() {
    if (phase == Phase.FETCHING || !used || gateway.isClosed()) {
      close(unavailable());
    } else if (phase != Phase.CLOSED) {
      used = false;
      gateway.after(IDLE_TIME, this::review);
    }
  }

  private synchronized void close(RuntimeException failure) {
    phase = Phase.CLOSED;
    gateway.unfollow(this);
    group.forget(this);
    for (Waiting<M> unsent : waiting) {
      gateway.processes().execute(() -> unsent.published.completeExceptionally(failure));
    }
    waiting.clear();
  }

  private StateUnavailableException unavailable() {
    return new StateUnavailableException(
        "Not published: the members of " + group + " could not be fetched in time. Try again");
  }
}
