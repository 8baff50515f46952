package dev.troupe.names.route;

import dev.troupe.names.NameUnavailableException;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.runtime.AnyPid;
import dev.troupe.process.runtime.Attachment;
import dev.troupe.process.runtime.Destination;
import dev.troupe.process.runtime.Sequencer;
import dev.troupe.process.schedule.Wait;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A process or thread that has messages in lobbies. While it has, all its sends pass through here.
 *
 * <p>Invariant: no process gets one of its sends after a later one. {@link Parked} sees to that,
 * and would drop a message sooner than deliver it late. So that it need not, a send that may be for
 * the holder of a parked message is queued here, until that message has left or the receiver's node
 * has said that it is not the holder. The queue is in order of sending. A new send goes past it
 * only if it is to a pid that nothing in the queue can be for.
 *
 * <p>The sender itself runs on meanwhile. Its death, too, waits for its last sends, unless it is
 * killed: then they are dropped, since nothing may follow the news of its death.
 */
final class Sender implements Attachment, Sequencer {
  /** Longer than a message can wait in a lobby, and so than the queue can stand still. */
  private static final long HOLD_BACK = Duration.ofSeconds(15).toNanos();

  final Author author;

  private final Router router;
  private final Parked parked;
  private final ArrayDeque<Send> queue = new ArrayDeque<>(0);
  private final NameCounts queuedNames = new NameCounts();
  private final Map<Pid<?>, Integer> queuedPids = new HashMap<>(2);
  private long sends;
  private long queuedSince;

  /** A fan-out is checked and charged once, not for each receiver. */
  private @Nullable Object lastQueued;

  private @Nullable Wait heldBack;
  private boolean inStep;
  private boolean dead;
  private volatile @Nullable LastSends ending;

  /** Nothing is waiting any more. The author gets a new sender when it needs one. */
  private volatile boolean retired;

  private Sender(Router router, Author author) {
    this.router = router;
    this.author = author;
    parked = new Parked(router, new HolderChecks(router, this));
  }

  /** Sends by a name whose holder is not cached, for a caller that has no sender. */
  static void begin(Router router, Mail mail, Object message, int bytes) {
    var sender = new Sender(router, Author.current(router.engine));
    sender.dead = !sender.author.attach(router.engine, sender);
    sender.step(() -> sender.sendByName(mail, message, bytes));
  }

  @Override
  public @Nullable Sequencer sequencer() {
    return retired ? null : this;
  }

  @Override
  public synchronized <M> boolean takes(Destination<M> target, M message, int bytes) {
    if (retired || target.engine() != router.engine) {
      return false;
    }
    if (Mail.behind(target) instanceof Mail mail) {
      step(() -> sendByName(mail, message, bytes));
      return true;
    }
    if (!(target.bind() instanceof AnyPid<M> receiver) || goesNow(receiver.process())) {
      return false;
    }
    boolean isRemote = !receiver.node().equals(router.engine.id());
    boolean repeated = isRemote && message == lastQueued;
    if (isRemote && !repeated) {
      receiver.requireSendable(message);
      lastQueued = message;
    }
    Runnable delivery = () -> receiver.deliverFrom(author.number(), message, bytes);
    step(() -> enqueue(new Send.ToPid(sends, receiver.process(), repeated ? 0 : bytes, delivery)));
    return true;
  }

  @Override
  public synchronized boolean takesSignal(AnyPid<?> target, Runnable signal) {
    boolean toItself = author.equals(new Author.AProcess(target));
    if (retired || toItself || target.engine() != router.engine || goesNow(target)) {
      return false;
    }
    step(() -> enqueue(new Send.ToPid(sends, target, 0, signal)));
    return true;
  }

  @Override
  public void pace() {
    Wait emptied;
    synchronized (this) {
      if (queue.isEmpty() || (queue.size() < Lobby.HIGH_MARK && !router.isCongested())) {
        return;
      }
      emptied = new Wait();
      heldBack = emptied;
    }
    router.engine.await(emptied, HOLD_BACK);
  }

  @Override
  public synchronized boolean hasQueuedFor(Destination<?> target) {
    return target instanceof Route<?> route
        ? queuedNames.contains(route.name())
        : target.bind() instanceof AnyPid<?> pid && queuedPids.containsKey(pid.process());
  }

  @Override
  public synchronized long queuedSince() {
    return queuedSince;
  }

  @Override
  public synchronized boolean takesEnd(Runnable finish) {
    if (retired) {
      return false;
    }
    step(() -> ending = new LastSends(router, this, parked, finish));
    return true;
  }

  @Override
  public boolean isEnding() {
    return ending != null;
  }

  @Override
  public void release(Pid<?> pid, Reason reason) {
    step(() -> dead = !(ending instanceof LastSends last && last.isOver()));
  }

  /** The number of its newest send. Hold the lock. */
  long newestSend() {
    return sends;
  }

  /** Under the lock, so that a burial waits for a delivery that has begun. */
  void onHolderFound(SendByName send, AnyPid<Object> holder) {
    step(
        () -> {
          if (dead) {
            send.mail.fail(Reason.KILLED);
          } else if (parked.isOvertaken(send, holder)) {
            send.drop(Reason.NO_PROCESS); // It has got the name only since the send.
          } else {
            send.deliverTo(holder);
          }
          unpark(send);
        });
  }

  void onNoHolder(SendByName send, Reason reason) {
    step(
        () -> {
          send.drop(reason);
          unpark(send);
        });
  }

  /** Every change is made through this, so that whatever it sets free goes on. Steps may nest. */
  synchronized void step(Runnable change) {
    if (inStep) {
      change.run();
      return;
    }
    inStep = true;
    try {
      change.run();
    } finally {
      try {
        advance();
      } finally {
        inStep = false;
      }
    }
  }

  private void sendByName(Mail mail, Object message, int bytes) {
    var send = new SendByName(this, ++sends, mail, message, bytes);
    if (!queue.isEmpty() || parked.mayShareHolderWith(send.name)) {
      enqueue(send);
      return;
    }
    try {
      // Whenever the holder is known, a message that cannot be encoded fails in its sender.
      if (!send.route.deliverIfCached(mail, message, bytes)) {
        park(send);
      }
    } catch (NameUnavailableException full) {
      mail.refuse(full);
    }
  }

  /** Gives a send to a pid its number, and tells whether it may go ahead of all that waits. */
  private boolean goesNow(AnyPid<?> receiver) {
    sends++;
    return !queuedPids.containsKey(receiver)
        && queuedNames.mayBeHeldBy(receiver, router).findAny().isEmpty()
        && parked.letsPass(receiver, sends, queuedNames.hasRegistered());
  }

  private void enqueue(Send send) {
    if (queue.isEmpty()) {
      queuedSince = router.engine.nanoTime();
    }
    queue.add(send);
    router.charge(send);
    switch (send) {
      case Send.ToPid toPid -> queuedPids.merge(toPid.receiver(), 1, Integer::sum);
      case SendByName byName -> {
        // The holders of several names are looked for side by side.
        if (queuedNames.add(byName.name) && byName.route.binding() == null) {
          inquire(byName);
        }
      }
    }
  }

  private void advance() {
    while (!queue.isEmpty() && leaves(queue.getFirst())) {
      Send gone = queue.remove();
      router.discharge(gone);
      switch (gone) {
        case Send.ToPid toPid ->
            queuedPids.computeIfPresent(toPid.receiver(), (_, left) -> left > 1 ? left - 1 : null);
        case SendByName byName -> queuedNames.remove(byName.name);
      }
    }
    parked.forgetPassesBefore(queue.isEmpty() ? Long.MAX_VALUE : queue.getFirst().number());
    if (!queue.isEmpty()) {
      return;
    }
    if (heldBack != null) {
      heldBack.open();
      heldBack = null;
    }
    if (ending instanceof LastSends last && !dead) {
      last.advance();
    }
    // A process that is ending keeps its sender, which is how others can tell.
    if (parked.isEmpty() && !retired && ending == null) {
      retired = true;
      author.detach(router.engine, this);
    }
  }

  /** Sends the first of the queue on its way, or drops it. Returns false if it must wait. */
  private boolean leaves(Send first) {
    return switch (first) {
      case Send.ToPid toPid -> dead || leaves(toPid);
      case SendByName byName -> leaves(byName);
    };
  }

  /** Without a stream it is lost, as it would have been at once, and every watch has fired. */
  private boolean leaves(Send.ToPid send) {
    if (parked.letsFirstPass(send.receiver(), send.number())) {
      send.delivery().run();
      return true;
    }
    return !send.receiver().isReachable();
  }

  private boolean leaves(SendByName send) {
    if (dead) {
      send.mail.fail(Reason.KILLED);
    } else if (send.failure instanceof Reason reason) {
      send.drop(reason);
    } else if (parked.mayShareHolderWith(send.name)) {
      return passesParked(send);
    } else {
      try {
        park(send);
      } catch (NameUnavailableException full) {
        send.drop(full.reason());
      }
    }
    return true;
  }

  /** A send by another name needs a known holder, and then goes as a send to that pid would. */
  private boolean passesParked(SendByName send) {
    Binding binding = send.route.binding();
    if (binding == null || !binding.enter()) {
      inquire(send);
      return false;
    }
    try {
      if (parked.isOvertaken(send, binding.holder)) {
        send.drop(Reason.NO_PROCESS);
      } else if (parked.letsFirstPass(binding.holder, send.number())) {
        send.deliverTo(binding.holder);
      } else {
        return false;
      }
      return true;
    } finally {
      binding.leave();
    }
  }

  private void inquire(SendByName send) {
    if (!send.inquiring) {
      send.inquiring = true;
      send.route.dispatch(
          new Inquiry(
              send.deadline(),
              _ -> router.engine.execute(() -> step(() -> send.inquiring = false)),
              reason -> step(() -> send.failure = reason)));
    }
  }

  private void park(SendByName send) {
    parked.add(send);
    router.charge(send);
    try {
      send.route.dispatch(send);
    } catch (NameUnavailableException full) {
      unpark(send);
      throw full;
    }
  }

  private void unpark(SendByName send) {
    parked.remove(send);
    router.discharge(send);
  }
}
