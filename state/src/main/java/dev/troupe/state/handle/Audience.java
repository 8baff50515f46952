package dev.troupe.state.handle;

import dev.troupe.process.MailboxLimit;
import dev.troupe.process.Pid;
import dev.troupe.process.message.Messages;
import dev.troupe.process.schedule.GatedLock;
import dev.troupe.state.StateUnavailableException;
import dev.troupe.state.WrongTypeException;
import dev.troupe.state.crdt.Places;
import dev.troupe.state.crdt.Row;
import dev.troupe.state.gateway.Backlogs;
import dev.troupe.state.gateway.Gateway;
import dev.troupe.state.read.Follower;
import dev.troupe.state.read.MirrorSubject;
import dev.troupe.state.read.Transition;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The members of a group that this node publishes to, followed until it has not for a while.
 *
 * <p>Any number of processes may publish, and the protocol's thread brings the changes. So
 * publishers take the lock in turn, and nothing that may wait is done under it.
 */
final class Audience<M> implements Follower {
  private static final Duration FETCH_TIME = Duration.ofSeconds(5);
  private static final Duration IDLE_TIME = Duration.ofMinutes(1);
  private static final int MAX_WAITING = 10_000;
  private static final long MAX_WAITING_BYTES = MailboxLimit.DEFAULT.bytes();

  private record Waiting<M>(Backlogs.Charge charge, CompletableFuture<List<Pid<M>>> receivers) {}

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
  private final GatedLock lock = new GatedLock();
  private final Set<Pid<M>> members = new LinkedHashSet<>();
  private final Deque<Waiting<M>> waiting = new ArrayDeque<>();
  private @Nullable List<Pid<M>> receivers;
  private Phase phase = Phase.NEW;
  private long waitingBytes;
  private boolean used;

  Audience(GroupHandle<M> group) {
    this.group = group;
    gateway = group.location.gateway();
  }

  /** Null if this audience has been closed, so that the caller needs a new one. */
  @Nullable CompletableFuture<Integer> publish(M content) {
    M message = Messages.frozen(content);
    while (true) {
      if (lock.getInTurn(this::receiversIfCurrent).orElse(null) instanceof List<Pid<M>> now) {
        gateway.processes().sendAll(now, message);
        return CompletableFuture.completedFuture(now.size());
      }
      // A mutable message must fail in the sender, and not later.
      var held =
          new Waiting<M>(gateway.backlogs().of(Messages.weigh(message)), new CompletableFuture<>());
      Phase found = lock.getInTurn(() -> hold(held));
      if (found == Phase.NEW) {
        gateway.follow(this);
        gateway.after(FETCH_TIME, this::review);
      }
      if (found == Phase.CLOSED) {
        return null;
      }
      if (held.receivers.isCompletedExceptionally()) {
        return CompletableFuture.failedFuture(held.receivers.exceptionNow());
      }
      if (found != Phase.CURRENT) {
        return gateway
            .processes()
            .sendAllLater(held.receivers, message, !gateway.hasJoined(), this::unavailable);
      }
    }
  }

  private Optional<List<Pid<M>>> receiversIfCurrent() {
    used = true;
    return phase == Phase.CURRENT ? Optional.of(receivers()) : Optional.empty();
  }

  /** Returns the phase that it found. Nobody has the future yet, so failing it runs no callback. */
  private Phase hold(Waiting<M> held) {
    Phase found = phase;
    if (found == Phase.CURRENT || found == Phase.CLOSED) {
      return found;
    }
    phase = found == Phase.NEW ? Phase.FETCHING : found;
    if (waiting.size() >= MAX_WAITING
        || waitingBytes > MAX_WAITING_BYTES
        || !gateway.backlogs().letsGrow(waitingBytes)) {
      held.receivers.completeExceptionally(unavailable());
      return found;
    }
    waiting.add(held);
    held.charge.hold();
    waitingBytes += held.charge.bytes();
    return found;
  }

  @Override
  public MirrorSubject subject() {
    return group.location.subject();
  }

  @Override
  public void onStopped() {
    close(unavailable());
  }

  /** A waiting message holds back all that its sender sends later, so it must not wait in vain. */
  @Override
  public void onOutOfReach() {
    if (lock.get(() -> phase == Phase.FETCHING)) {
      close(unavailable());
    }
  }

  @Override
  public void onSnapshot(List<Row> rows) {
    if (lock.get(() -> takeSnapshot(rows))) {
      gateway.processes().execute(this::sendWaiting);
    }
  }

  private boolean takeSnapshot(List<Row> rows) {
    if (phase != Phase.FETCHING) {
      return false;
    }
    rows.forEach(row -> members.add(group.element(row)));
    phase = Phase.SENDING;
    return true;
  }

  @Override
  public void onChange(Transition transition) {
    group
        .change(group.differences(transition))
        .ifPresent(
            change ->
                lock.run(
                    () -> {
                      change.removed().forEach(members::remove);
                      members.addAll(change.added());
                      receivers = null;
                    }));
  }

  @Override
  public void onWrongType(String held) {
    close(new WrongTypeException(group.location.key(), Places.type(group.location.place()), held));
  }

  private void sendWaiting() {
    while (lock.get(this::nextWaiting).orElse(null) instanceof Waiting<M> next) {
      next.receivers.complete(lock.get(this::receivers));
    }
  }

  private Optional<Waiting<M>> nextWaiting() {
    Waiting<M> next = waiting.poll();
    if (next == null) {
      phase = phase == Phase.SENDING ? Phase.CURRENT : phase;
    } else {
      next.charge.release();
      waitingBytes -= next.charge.bytes();
    }
    return Optional.ofNullable(next);
  }

  private List<Pid<M>> receivers() {
    if (receivers == null) {
      receivers = List.copyOf(members);
    }
    return receivers;
  }

  private void review() {
    if (lock.get(this::staysOpen)) {
      gateway.after(IDLE_TIME, this::review);
    } else {
      close(unavailable());
    }
  }

  /** If not, nothing more is taken from now on. */
  private boolean staysOpen() {
    if (phase == Phase.FETCHING || !used || gateway.isClosed()) {
      phase = Phase.CLOSED;
    }
    used = false;
    return phase != Phase.CLOSED;
  }

  private void close(RuntimeException failure) {
    List<Waiting<M>> unsent =
        lock.get(
            () -> {
              phase = Phase.CLOSED;
              List<Waiting<M>> all = List.copyOf(waiting);
              waiting.clear();
              return all;
            });
    gateway.unfollow(this);
    group.forget(this);
    for (Waiting<M> each : unsent) {
      each.charge.release();
      gateway.processes().execute(() -> each.receivers.completeExceptionally(failure));
    }
  }

  private StateUnavailableException unavailable() {
    return new StateUnavailableException(
        "Not published: the members of " + group + " could not be fetched in time. Try again");
  }
}
