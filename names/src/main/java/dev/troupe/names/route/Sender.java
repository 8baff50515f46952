package dev.troupe.names.route;

import dev.troupe.names.NameUnavailableException;
import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.runtime.AnyPid;
import dev.troupe.process.runtime.Destination;
import dev.troupe.process.runtime.Sequencer;
import dev.troupe.process.runtime.Watch;
import dev.troupe.process.schedule.Wait;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A process or thread that has sends waiting. While it has, all its sends pass through here.
 *
 * <p>A send waits either in a lobby, for its name's holder, or here, because {@link SendOrder} says
 * that it might overtake an older one. The sender itself runs on meanwhile. If it ends by itself,
 * its sends go on, and {@link DeathSignals} keeps the news behind them. If it is killed, they are
 * dropped, since nothing may follow that news.
 */
final class Sender implements Sequencer {
  /** Longer than a message waits in a lobby without a reprieve, and so than any waits behind it. */
  private static final long HOLD_BACK = Duration.ofSeconds(15).toNanos();

  /** A shorter wait makes no more of a burst than any thread does that has waited for a core. */
  private static final long NOTICEABLE_WAIT = Duration.ofMillis(10).toNanos();

  final Author author;
  final SendOrder order;

  private final Router router;
  private final LossSignals losses;
  private final @Nullable Trail trail;
  private long sends;
  private int inLobbies;

  /** When a send last had to wait here while none did. */
  private long queuedSince;

  /** A fan-out is checked and charged once, not for each receiver. */
  private @Nullable Object lastQueued;

  private @Nullable Wait heldBack;
  private boolean inStep;

  /** Its sends have been given up, and only those in lobbies are still here. */
  private volatile boolean abandoned;

  /** Null unless its process has ended by itself. */
  private @Nullable DeathSignals deathSignals;

  /** Null unless that was a kept process. */
  private @Nullable LastSends lastSends;

  /** Nothing is waiting any more. The author gets a new sender when it needs one. */
  private volatile boolean retired;

  private Sender(Router router, Author author) {
    this.router = router;
    this.author = author;
    trail = Trail.ofCaller(router.engine);
    order = new SendOrder(router, this);
    losses = new LossSignals(router, this, this::forgetDropped);
  }

  /** Sends by a name whose holder is not cached, for a caller that has no sender. */
  static void begin(Router router, Mail mail, Object message, int bytes, boolean offered) {
    Sender sender = attachToCaller(router);
    sender.step(() -> sender.sendByName(mail, message, bytes, offered));
  }

  /** For a caller that has no sender, its sends by each name wait until that future completes. */
  static void beginBehind(Router router, List<Place> places) {
    Sender sender = attachToCaller(router);
    sender.step(() -> places.forEach(sender::holdPlace));
  }

  private static Sender attachToCaller(Router router) {
    var sender = new Sender(router, Author.current(router.engine));
    sender.abandoned = !sender.author.attach(router.engine, sender);
    return sender;
  }

  @Override
  public @Nullable Sequencer sequencer() {
    return retired ? null : this;
  }

  @Override
  public synchronized <M> boolean takes(
      Destination<M> target, M message, int bytes, boolean offered) {
    if (retired || target.engine() != router.engine) {
      return false;
    }
    if (Mail.behind(target) instanceof Mail mail) {
      step(() -> sendByName(mail, message, bytes, offered));
      return true;
    }
    if (!(target.bind() instanceof AnyPid<M> receiver)
        || order.letsGo(++sends, null, receiver.process(), null)) {
      return false;
    }
    boolean isRemote = !receiver.node().equals(router.engine.id());
    boolean repeated = isRemote && message == lastQueued;
    if (isRemote && !repeated) {
      receiver.requireSendable(message);
      lastQueued = message;
    }
    Runnable delivery = () -> receiver.deliverFrom(author.number(), message, bytes);
    long lateAt = lateAt(offered);
    int charge = repeated ? 0 : bytes;
    step(() -> add(new Send.ToPid(sends, receiver.process(), charge, bytes, lateAt, delivery)));
    if (!receiver.equals(receiver.process())) {
      order.hurryNamesOf(receiver.process()); // It is a reply.
    }
    return true;
  }

  @Override
  public synchronized boolean takesSignal(AnyPid<?> target, Runnable signal) {
    if (retired
        || author.equals(new Author.AProcess(target))
        || target.engine() != router.engine
        || order.letsGo(++sends, null, target, null)) {
      return false;
    }
    step(() -> add(new Send.ToPid(sends, target, 0, 0, lateAt(false), signal)));
    return true;
  }

  @Override
  public void pace() {
    Wait emptied;
    synchronized (this) {
      if (!holdsCallerBack()) {
        return;
      }
      emptied = new Wait();
      heldBack = emptied;
    }
    router.engine.await(emptied, HOLD_BACK);
  }

  @Override
  public synchronized boolean holdsCallerBack() {
    boolean isBehind = router.isCongested() || order.outrunsLink();
    return queued() >= Lobby.HIGH_MARK || (queued() > 0 && isBehind);
  }

  @Override
  public synchronized boolean hasQueuedFor(Destination<?> target) {
    return target instanceof Route<?> route
        ? route.binding() != null && order.waitsFor(route.name())
        : target.bind() instanceof AnyPid<?> pid && order.waitsFor(pid.process());
  }

  @Override
  public synchronized long queuedSince() {
    return queuedSince;
  }

  @Override
  public synchronized boolean takesEnd() {
    order.onSenderEnded();
    if (!retired && author instanceof Author.AProcess(Pid<?> dead)) {
      deathSignals = new DeathSignals(router, this, order, dead);
      router.deadSenders.incrementAndGet();
      deathSignals.addLast(router.deadSenders::decrementAndGet);
    }
    return !retired;
  }

  @Override
  public void signalEnd(NodeId node, Reason reason, List<Watch> watches) {
    step(() -> Objects.requireNonNull(deathSignals).add(node, reason, watches));
  }

  @Override
  public void afterAllSends(Runnable then) {
    step(() -> Objects.requireNonNull(deathSignals).addLast(then));
  }

  /** See {@link Router#afterLastSends}. */
  void afterSendsToRunningHolders(String own, Runnable ifSlow, Runnable then) {
    step(() -> lastSends = new LastSends(router, this, order, deathSignals, own, ifSlow, then));
  }

  synchronized @Nullable LastSends lastSends() {
    return lastSends;
  }

  @Override
  public synchronized void dropLastSends() {
    if (deathSignals != null) {
      deathSignals.onGivingUp();
      abandon();
    }
  }

  /** This takes the lock, so a burial waits for a delivery that has begun. */
  @Override
  public synchronized void release(Pid<?> pid, Reason reason) {
    if (deathSignals == null) {
      abandon();
    }
  }

  /**
   * Whether a process that is finishing its work may be waiting for this sender's parked messages:
   * other sends, such as a reply or the news of its death, are queued behind them, or the sender is
   * finishing too.
   */
  synchronized boolean holdsUpOthers() {
    return queued() > 0 || isFinishing() || (deathSignals != null && deathSignals.areWaiting());
  }

  /** Whether it is a process that has ended, by itself or not. */
  synchronized boolean hasEnded() {
    return deathSignals != null || abandoned;
  }

  /** Whether its sends will all be dropped, since it was killed. It takes no lock. */
  boolean wasKilled() {
    return abandoned && deathSignals == null;
  }

  /** Whether it is a process that is finishing its work, so as to stop. It takes no lock. */
  boolean isFinishing() {
    return author instanceof Author.AProcess(Pid<?> pid) && router.engine.isFinishing(pid);
  }

  /** That was the last waiting send for its name or pid. Hold the lock. */
  void onLastOfQueue(Send send) {
    if (deathSignals != null) {
      deathSignals.onLastOfQueue(send);
    }
  }

  /** The other nodes where a watch on or by its process may have yet to fire. Hold the lock. */
  List<NodeId> nodesTiedTo(Pid<?> process) {
    return deathSignals != null
        ? deathSignals.otherNodesWaiting()
        : router.engine.nodesTiedTo(process);
  }

  /** Whether later sends may yet be delivered. Hold the lock. */
  boolean goesOn() {
    return !abandoned;
  }

  /** The number of its newest send. Hold the lock. */
  long newestSend() {
    return sends;
  }

  /** The holder may have been recalled already, and then waits only for what is reserved now. */
  void onHolderFound(SendByName send, Binding binding) {
    step(
        () -> {
          leaveLobby(send);
          SendQueue queue = order.queueOf(send);
          if (abandoned && !(lastSends != null && lastSends.isNotAwaited(send.name))) {
            discard(send);
          }
          while (queue.isFirstOutOfLobby() && goes(queue, binding.holder, send)) {}
          if (queue.isFirstOutOfLobby()) {
            queue.reserve(binding);
          }
        });
  }

  /** Unless the replicas have said that there is none, the name may have a holder all the same. */
  void onNoHolder(SendByName send, Reason reason) {
    step(
        () -> {
          if (reason == Reason.SHUTDOWN && deathSignals != null) {
            deathSignals.onDroppedByClosing();
          }
          if (reason == Reason.KILLED) {
            leaveLobby(send);
            discard(send);
          } else if (send.drop(reason)
              && reason != Reason.NO_PROCESS
              && reason != Reason.SHUTDOWN // This node is closed, and can ask nobody.
              && author instanceof Author.AProcess(Pid<?> pid)) {
            losses.add(pid, send);
          } else {
            forgetDropped(send);
          }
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

  private void abandon() {
    step(
        () -> {
          abandoned = true;
          order.all().stream().filter(send -> !send.isInLobby()).forEach(this::discard);
        });
  }

  /** An offer must never overflow a mailbox, so for that no wait is too short. */
  private long lateAt(boolean offered) {
    return router.engine.nanoTime() + (offered ? 0 : NOTICEABLE_WAIT);
  }

  private void sendByName(Mail mail, Object message, int bytes, boolean offered) {
    var send = new SendByName(this, ++sends, mail, message, bytes, lateAt(offered), offered);
    Binding binding = send.route.binding();
    if (binding == null || !binding.enter()) {
      add(send);
      enterLobby(
          send,
          full -> {
            forgetDropped(send);
            mail.refuse(full);
          });
      return;
    }
    try {
      // With the holder known, a message that cannot be encoded fails in its sender.
      if (!order.waitsFor(send.name) && order.letsGo(sends, send.name, binding.holder, null)) {
        extendTrail(binding.holder);
        mail.deliver(binding.holder, author.number(), message, bytes);
      } else {
        binding.holder.requireSendable(message);
        add(send);
      }
    } finally {
      binding.leave();
    }
  }

  /** It counts as a send in a lobby, but is in none and is never delivered. */
  void holdPlace(Place place) {
    var mail = new Mail.Plain(router.routeTo(place.receiver()));
    var marker = new SendByName(this, ++sends, mail, place, 0, 0, false);
    add(marker);
    marker.inLobby = true;
    inLobbies++;
    var _ = place.gone().thenRun(() -> step(() -> forgetDropped(marker)));
  }

  private void add(Send send) {
    if (queued() == 0) {
      queuedSince = router.engine.nanoTime();
    }
    order.add(send);
  }

  /** How many sends wait here, and not in a lobby. */
  private int queued() {
    return order.size() - inLobbies;
  }

  private void advance() {
    for (SendQueue queue; (queue = order.nextDue()) != null; ) {
      if (!queue.isFirstOutOfLobby()) {
        queue.release();
        continue;
      }
      switch (queue.first()) {
        case Send.ToPid toPid -> tryFirst(queue, toPid);
        case SendByName byName -> tryFirst(queue, byName);
      }
    }
    if (deathSignals != null) {
      deathSignals.advance(abandoned || order.size() == 0);
    }
    if (lastSends != null) {
      lastSends.onStep(queued() > 0, abandoned);
    }
    if (queued() > 0) {
      return;
    }
    if (heldBack != null) {
      heldBack.open();
      heldBack = null;
    }
    if (order.size() == 0 && !retired && deathSignals == null) {
      retired = true;
      author.detach(router.engine, this);
    }
  }

  /** Without a stream it is lost, as it would have been at once, and every watch has fired. */
  private void tryFirst(SendQueue queue, Send.ToPid send) {
    if (!send.receiver().isReachable()) {
      order.remove(send);
    } else if (order.letsGo(send.number(), null, send.receiver(), queue)) {
      queue.announceBurst(send.receiver(), router.engine.nanoTime());
      order.remove(send);
      send.delivery().run();
    }
  }

  private void tryFirst(SendQueue queue, SendByName send) {
    if (queue.reserved() instanceof Binding reserved) {
      goes(queue, reserved.holder, null);
      return;
    }
    Binding binding = send.route.binding();
    if (binding != null && binding.enter()) {
      try {
        goes(queue, binding.holder, null);
      } finally {
        binding.leave();
      }
      return;
    }
    for (Send each : queue.all()) {
      if (each instanceof SendByName byName && order.isWaiting(each) && !byName.inLobby) {
        enterLobby(byName, full -> onNoHolder(byName, full.reason()));
      }
    }
  }

  /**
   * Delivers or drops the first send by a name, unless it must wait for an older one.
   *
   * @param admitted a send for which a lobby has just found room
   */
  private boolean goes(SendQueue queue, AnyPid<Object> holder, @Nullable Send admitted) {
    var send = (SendByName) queue.first();
    if (order.isOvertaken(send, holder)) {
      send.drop(Reason.NO_PROCESS); // It has got the name only since the send.
    } else if (order.letsGo(send.number(), send.name, holder, queue)) {
      if (!send.equals(admitted)) {
        queue.announceBurst(holder, router.engine.nanoTime());
      }
      extendTrail(holder);
      send.deliverTo(holder);
    } else {
      return false;
    }
    order.remove(send);
    return true;
  }

  private void extendTrail(Pid<?> holder) {
    if (trail != null && !holder.node().equals(router.engine.id())) {
      trail.extendTo(holder.node());
    }
  }

  private void enterLobby(SendByName send, Consumer<NameUnavailableException> ifFull) {
    send.inLobby = true;
    inLobbies++;
    try {
      send.route.dispatch(send);
    } catch (NameUnavailableException full) {
      ifFull.accept(full);
    }
  }

  private void forgetDropped(SendByName send) {
    leaveLobby(send);
    order.remove(send);
  }

  private void leaveLobby(SendByName send) {
    send.inLobby = false;
    inLobbies--;
  }

  private void discard(Send send) {
    order.remove(send);
    if (send instanceof SendByName byName) {
      byName.mail.fail(Reason.KILLED);
      if (deathSignals != null) {
        router.onDropped(byName.route, Reason.NO_CONNECTION);
      }
    }
  }
}
