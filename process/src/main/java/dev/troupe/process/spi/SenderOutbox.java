package dev.troupe.process.spi;

import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.Undelivered;
import dev.troupe.process.schedule.OwnThreads;
import dev.troupe.process.schedule.TaskThread;
import dev.troupe.process.schedule.Wait;
import dev.troupe.process.spi.OutboxEntry.State;
import dev.troupe.process.time.Alarm;
import dev.troupe.process.time.ProcessTiming;
import dev.troupe.process.time.SystemClock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What one sender has sent that cannot leave yet, since a receiver is still being looked for. The
 * sender runs on meanwhile, and has an outbox only for so long. Thread-safe.
 *
 * <p>Invariant: an entry is given to one pid, once, before its sender is buried, and after all
 * older entries that may be for the same process. From there it is a message by pid.
 *
 * <p>Entries pass through a line and then an {@link OutboxLane}. The line stops at an entry that
 * may be for anybody, such as one for a registered name, until that knows its receivers.
 */
public final class SenderOutbox implements Attachment {

  final TaskEngine engine;
  private final OutboxOwner owner;
  private final long highMark;

  /** The weight of all outboxes of this node. */
  private final AtomicLong nodesBytes;

  private final ArrayDeque<OutboxEntry> line = new ArrayDeque<>(1);
  private final Map<Object, OutboxLane> lanes = new LinkedHashMap<>(2);

  /** The lanes whose first entry may be free to leave. */
  private final SequencedSet<OutboxLane> due = new LinkedHashSet<>(2);

  /** The names for which the present update has dropped messages. */
  private final Set<String> lost = new LinkedHashSet<>(0);

  private final List<Wait> heldBack = new ArrayList<>(0);

  /** A fan-out is checked and weighed once, not for each receiver. */
  private @Nullable Object lastChecked;

  private @Nullable AnyPid<?> lastReceiver;
  private long serial;
  private int size;
  private int unresolved;

  /** The weight of the entries that are not excused. */
  private volatile long bytes;

  private volatile boolean isOverfull;
  private boolean isAttached;
  private long attachedAt;
  private boolean inUpdate;
  private boolean isClosed;
  private volatile boolean hasDroppedLastMessages;

  /** Null unless the process has ended, and waits to be buried. */
  private @Nullable Runnable whenEmpty;

  private @Nullable Alarm deadline;

  /** An empty outbox, which holds its owner back once it weighs {@code highMark} bytes. */
  public SenderOutbox(TaskEngine engine, OutboxOwner owner, long highMark, AtomicLong nodesBytes) {
    this.engine = engine;
    this.owner = owner;
    this.highMark = highMark;
    this.nodesBytes = nodesBytes;
  }

  /** The number of the sending process, or 0 for a thread. */
  public long sender() {
    return owner.number();
  }

  /** Whether a message to this process would have to wait here. */
  public synchronized boolean holds(AnyPid<?> receiver) {
    return !line.isEmpty()
        || (!lanes.isEmpty() && lanes.containsKey(OutboxLane.keyOf(receiver)))
        || (owner.isShared() && CallbackOrder.asideOfCaller(this) != null);
  }

  /** Whether the sender is finishing its work so as to stop. This takes no lock. */
  public boolean isFinishing() {
    return owner.isFinishing();
  }

  /** Whether more than its unresolved entries wait for those: a reply, say, or the sender's end. */
  public synchronized boolean holdsUpOthers() {
    return size > unresolved || whenEmpty != null || isFinishing();
  }

  /** Makes changes to entries, and then lets all leave that can. Updates may nest. */
  public synchronized void update(Runnable change) {
    if (inUpdate) {
      change.run();
      return;
    }
    inUpdate = true;
    try {
      change.run();
    } finally {
      try {
        advance();
      } finally {
        inUpdate = false;
      }
    }
  }

  /** Tells the sender, if that is a process, of a message that it sent in vain. */
  public void tell(Undelivered undelivered, long sentAt) {
    owner.tell(undelivered, sentAt);
  }

  /**
   * A message for the holder of this name has been dropped. If the two watch each other, that fires
   * before any later entry leaves.
   */
  public void signalLoss(String name) {
    update(() -> lost.add(name));
  }

  @Override
  public SenderOutbox outbox() {
    return this;
  }

  /** This takes the lock, so an exit cleanup waits for a delivery that has begun. */
  @Override
  public void release(Pid<?> pid, Reason reason) {
    update(
        () -> {
          isClosed = true;
          for (OutboxEntry entry : all()) {
            discard(entry);
          }
        });
  }

  /** Takes a message for a known process, unless it may leave now. */
  public synchronized <M> boolean takes(AnyPid<M> receiver, M message, int weight) {
    if (!holds(receiver)) {
      return false;
    }
    boolean isRemote = !receiver.isLocal();
    OutboxEntry entry = messageTo(receiver, message, weight);
    entry.isRepeat = isRemote && message == lastChecked && receiver != lastReceiver;
    if (isRemote && !entry.isRepeat) {
      receiver.requireSendable(message);
      lastChecked = message;
    }
    lastReceiver = receiver;
    add(entry);
    if (receiver.process() != receiver) {
      hurryFor(receiver);
    }
    return true;
  }

  /** The same for an exit signal. One to the sender itself takes effect at once. */
  public boolean takesSignal(AnyPid<?> receiver, Runnable signal) {
    boolean waits = receiver != owner && holds(receiver);
    if (waits) {
      add(new OutboxEntry.ToPid(this, receiver, 0, signal));
    }
    return waits;
  }

  /** For how many nanoseconds it has not been empty. */
  public synchronized long age() {
    return engine.nanoTime() - attachedAt;
  }

  /** After a send: holds the sender back if that has added to an outbox which was full. */
  public void pace() {
    if (!isOverfull || !mayHoldCaller()) {
      return;
    }
    var relief = new Wait();
    synchronized (this) {
      isOverfull = false;
      if (!isFull()) {
        return;
      }
      heldBack.add(relief);
    }
    engine.await(relief, ProcessTiming.LONGEST_HOLD.toNanos());
  }

  /** The process sends no more. Runs {@code then} on a worker once all entries are gone. */
  public void finish(Runnable then) {
    update(
        () -> {
          if (whenEmpty instanceof Runnable earlier) { // It was killed as it ended by itself.
            whenEmpty =
                () -> {
                  earlier.run();
                  then.run();
                };
            return;
          }
          whenEmpty = then;
          due.addAll(lanes.values());
          long endedAt = engine.nanoTime();
          after(ProcessTiming.BEFORE_THE_WARNING, () -> warnOfTheEnd(endedAt));
        });
  }

  /** Whether a message has failed to reach a name's holder since the sender ended. */
  public boolean hasDroppedLastMessages() {
    return hasDroppedLastMessages;
  }

  void drop(OutboxEntry entry, Reason reason) {
    if (whenEmpty != null && entry.isMessage() && reason != Reason.KILLED) {
      hasDroppedLastMessages = true;
    }
    remove(entry);
    entry.onDropped(reason);
  }

  void add(OutboxEntry entry) {
    update(
        () -> {
          isOverfull = entry.isMessage() && isFull();
          count(entry);
          if (owner.isShared()) {
            entry.isAside = entry.lane == null;
            entry.order = CallbackOrder.of(entry, ++serial);
          }
          if (!entry.isAside) {
            line.add(entry);
          }
          if (!isAttached) {
            attachedAt = engine.nanoTime();
            isAttached = owner.attach(this);
          }
          if (!isAttached || isClosed) {
            discard(entry);
          }
        });
  }

  @Nullable OutboxEntry firstIn(Object lane) {
    return lanes.get(lane) instanceof OutboxLane found ? found.first() : null;
  }

  void onResolved(OutboxEntry entry) {
    entry.state = State.RESOLVED;
    unresolved--;
    if (entry.isAside) {
      stepIn(entry);
    }
    markDue(entry);
  }

  /** A fan-out that had to wait in the line would hold up all others. */
  private void stepIn(OutboxEntry aside) {
    if (aside.lane != null || !CallbackOrder.holdsBack(aside)) {
      line.add(aside);
    }
  }

  void excuse(OutboxEntry entry) {
    if (entry.isWaiting() && !entry.isExcused) {
      entry.isExcused = true;
      bytes -= entry.weight();
    }
  }

  void remove(OutboxEntry entry) {
    assert entry.isWaiting() : "an entry leaves or is dropped once";
    excuse(entry);
    size--;
    unresolved -= entry.state == State.UNRESOLVED ? 1 : 0;
    entry.state = State.GONE;
    nodesBytes.addAndGet(-entry.weight());
    markDue(entry);
    if (entry.isAside) {
      for (OutboxEntry follower : entry.order().takeFollowers()) {
        if (follower.lane == null) {
          stepIn(follower);
        }
        markDue(follower);
      }
    }
  }

  /** For a fan-out that is leaving: queues its message behind an older one, if there is any. */
  public <M> boolean takesFromFanOut(
      OutboxEntry fanOut, AnyPid<M> receiver, M message, int weight) {
    OutboxLane lane = lanes.isEmpty() ? null : lanes.get(OutboxLane.keyOf(receiver));
    if (lane != null) {
      OutboxEntry part = messageTo(receiver, message, weight);
      count(part);
      part.order = fanOut.order == null ? null : fanOut.order.part(++serial);
      lane.entries.add(part);
    }
    return lane != null;
  }

  /** Under a virtual clock, a test's own thread is the one that moves the time. */
  private boolean mayHoldCaller() {
    return TaskThread.current() != null
        || (OwnThreads.mayHoldCaller() && engine.clock() instanceof SystemClock);
  }

  private boolean isFull() {
    return bytes >= highMark;
  }

  private <M> OutboxEntry messageTo(AnyPid<M> receiver, M message, int weight) {
    return new OutboxEntry.ToPid(
        this, receiver, weight, () -> receiver.deliverFrom(sender(), message, weight));
  }

  private void count(OutboxEntry entry) {
    size++;
    unresolved += entry.state == State.UNRESOLVED ? 1 : 0;
    bytes += entry.weight();
    nodesBytes.addAndGet(entry.weight());
  }

  private void markDue(OutboxEntry entry) {
    if (entry.lane != null && lanes.get(entry.lane) instanceof OutboxLane lane) {
      due.add(lane);
    }
  }

  private void discard(OutboxEntry entry) {
    if (entry.isWaiting()) {
      drop(entry, Reason.KILLED);
    }
  }

  private void after(Duration delay, Runnable step) {
    deadline = engine.clock().after(delay.toNanos(), () -> engine.execute(step));
  }

  /**
   * A fault that began from now on could be noticed too late for this process's signals. The rest
   * of the wait counts from the end, since a pause may have put this step off.
   */
  private void warnOfTheEnd(long endedAt) {
    update(
        () -> {
          if (whenEmpty != null) {
            owner.warnOfTheEnd();
            long left = endedAt + ProcessTiming.AFTER_THE_END.toNanos() - engine.nanoTime();
            after(Duration.ofNanos(Math.max(0, left)), this::giveUp);
          }
        });
  }

  /** An end that nobody waits for owes no signal, so its entries have their full time. */
  private void giveUp() {
    update(
        () -> {
          if (whenEmpty != null && owner.isEndAwaited()) {
            due.addAll(lanes.values()); // Some may only have been waiting for a stream.
            advance();
            all().forEach(entry -> entry.drop(Reason.NO_CONNECTION));
          } else if (whenEmpty != null) {
            after(ProcessTiming.BEFORE_THE_WARNING, this::giveUp);
          }
        });
  }

  private void hurryFor(AnyPid<?> reply) {
    Consumer<@Nullable OutboxEntry> hurry =
        entry -> {
          if (entry != null && entry.isUnresolved()) {
            entry.hurry();
          }
        };
    hurry.accept(line.peek());
    hurry.accept(
        lanes.get(OutboxLane.keyOf(reply)) instanceof OutboxLane lane ? lane.first() : null);
  }

  private List<OutboxEntry> all() {
    List<OutboxEntry> all = new ArrayList<>(size);
    lanes.values().forEach(lane -> all.addAll(lane.entries));
    all.addAll(line);
    return all;
  }

  private void advance() {
    while (maySend()) {
      fillLanes();
      if (!due.isEmpty()) {
        advance(due.removeFirst());
      } else if (line.peek() instanceof OutboxEntry fanOut && fanOut.state == State.RESOLVED) {
        remove(line.remove());
        fanOut.leave();
      } else {
        break;
      }
    }
    if (bytes <= highMark * 3 / 4 && !heldBack.isEmpty()) {
      heldBack.forEach(Wait::open);
      heldBack.clear();
    }
    if (size == 0) {
      onEmpty();
    }
  }

  /** Moves entries up from the line, as far as the first that has no one lane. */
  private void fillLanes() {
    while (line.peek() instanceof OutboxEntry next && (next.lane != null || !next.isWaiting())) {
      line.remove();
      if (next.lane != null && next.isWaiting()) {
        OutboxLane lane =
            lanes.computeIfAbsent(next.lane, key -> new OutboxLane(key, owner.isShared()));
        lane.entries.add(next);
        due.add(lane);
      }
    }
  }

  private void advance(OutboxLane lane) {
    while (lane.first() instanceof OutboxEntry first) {
      if (first.state != State.RESOLVED
          || CallbackOrder.holdsBack(first)
          || !fitsStream(lane, first)
          || !maySend()) {
        lane.overdrawn = 0;
        return;
      }
      if (first.receiver instanceof AnyPid<?> receiver) {
        lane.overdrawFor(first, receiver, engine.nanoTime());
      }
      remove(lane.entries.removeFirst());
      first.leave();
    }
    lanes.remove(lane.key, lane);
    due.remove(lane);
  }

  /** The signals of an end that is awaited could not wait for a stream, so nor do its entries. */
  private boolean fitsStream(OutboxLane lane, OutboxEntry entry) {
    AnyPid<?> receiver = entry.receiver;
    if (receiver == null || (whenEmpty != null && owner.isEndAwaited()) || lane.hasTurn) {
      lane.hasTurn = false;
      return true;
    }
    if (!lane.awaitsTurn && receiver.holdsBack(sender(), entry.weight())) {
      lane.awaitsTurn = true;
      receiver.onLinksTurn(() -> update(() -> onTurn(lane)));
    }
    return !lane.awaitsTurn;
  }

  private void onTurn(OutboxLane lane) {
    lane.awaitsTurn = false;
    lane.hasTurn = true;
    due.add(lane);
  }

  /** Checks the sender as each of its own sends would, and first signals what has been lost. */
  private boolean maySend() {
    if (!lost.isEmpty()) {
      owner.signalDropped(List.copyOf(lost));
    }
    lost.clear();
    return owner.mayDeliver();
  }

  private void onEmpty() {
    assert bytes == 0 && unresolved == 0 : "an empty outbox weighs nothing";
    lastChecked = null;
    line.clear();
    lanes.clear();
    due.clear();
    if (isAttached) {
      owner.detach(this);
    }
    isAttached = false;
    if (deadline != null) {
      deadline.cancel();
    }
    if (whenEmpty instanceof Runnable then) {
      whenEmpty = null;
      engine.execute(then);
    }
  }
}
