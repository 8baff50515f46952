package dev.troupe.cluster.remote;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.cluster.remote.HeldFrame.Barrier;
import dev.troupe.cluster.remote.HeldFrame.Message;
import dev.troupe.cluster.remote.HeldFrame.Signal;
import dev.troupe.cluster.stream.Timing;
import dev.troupe.process.runtime.FanOut;
import dev.troupe.process.schedule.Rank;
import dev.troupe.process.spi.Addressing;
import dev.troupe.process.time.Alarm;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The messages of one session that workers must decode, and the frames that may not overtake them.
 * The network's thread answers pings and carries leases, so it decodes no message that is large or
 * whose records have code that might take long. Usually nothing is held, and frames pass this by.
 *
 * <p>Invariant: each local process gets its messages and signals in the order of the stream, and a
 * process's death is signalled after all that arrived before it. A slow constructor therefore holds
 * up only the receivers of its message.
 *
 * <p>The exception keeps P2: a signal waits for {@link Timing#BEHIND_DECODING} at most. Then the
 * held messages that its sender sent before it are dropped, each loss is signalled, and it goes
 * ahead.
 *
 * <p>Only decoding happens outside this object's lock. The peer's lock may be taken inside it.
 */
final class HeldFrames {
  /** What the session does for it. */
  interface Owner {
    /** Called on a worker. It may run the application's code, and does not throw. */
    Decoded decode(byte[] encoded);

    /** Signals to both ends that a message between two processes was lost. */
    void signalLossAtBothEnds(long receiver, long sender);

    /** Tells the other node whether its heavy senders must slow down. */
    void setBehind(boolean behind);
  }

  /** For a step that has no deadline of its own. It is as long as a move may take by default. */
  static final long LONGEST_PATIENCE_NANOS = 30_000_000_000L;

  /** For all sessions of a node together: room for the largest message, and as much again. */
  static final long MAX_BYTES = 2L * Codec.MAX_BYTES;

  /** A session that holds less than this is not what fills the node. */
  private static final long SMALL_SHARE_BYTES = 1 << 20;

  /** Above this the senders are slowed down, until half of it is left. */
  private static final long BEHIND_BYTES = 4 << 20;

  private static final long CHECK_NANOS = 100_000_000;

  /** Messages between two processes are decoded in batches, to take the lock less often. */
  private static final int BATCH = 256;

  /** A worker delivers what it has decoded at least this often, and then lets others run. */
  private static final long TURN_NANOS = 1_000_000;

  private record Pair(long receiver, long sender) {}

  private final RemotePeers peers;
  private final Owner owner;
  private final UnreadableMessages problems;
  private final Map<Long, Deque<HeldFrame>> queues = new LinkedHashMap<>();

  /** All that stands in any queue, oldest first. */
  private final HeldFrame.Chain queued = new HeldFrame.Chain();

  private final HeldSenders senders = new HeldSenders();
  private final Deque<Signal> deaths = new ArrayDeque<>();
  private final Deque<Signal> byDeadline = new ArrayDeque<>();
  private final Deque<Message> unstarted = new ArrayDeque<>();
  private long serial;
  private long heldBytes;
  private long reportedBytes;
  private boolean behind;
  private boolean checking;
  private boolean runningOverdue;
  private @Nullable Runnable whenEmpty;
  private volatile boolean empty = true;

  HeldFrames(RemotePeers peers, Owner owner, UnreadableMessages problems) {
    this.peers = peers;
    this.owner = owner;
    this.problems = problems;
  }

  /** Only the network's thread adds, so for that thread a true answer stays true. */
  boolean isEmpty() {
    return empty;
  }

  /**
   * Delivers a message to each receiver once it is decoded, and has nothing ahead of it there.
   *
   * @param receivers this array is taken over
   * @param encoded null if it is {@code decoded} already
   */
  void add(
      Addressing addressing,
      long sender,
      long[] receivers,
      byte @Nullable [] encoded,
      @Nullable Decoded decoded) {
    int processes = 0;
    for (long receiver : receivers) {
      long caller = peers.engine.callerOf(receiver);
      if (caller == receiver) {
        receivers[processes++] = receiver;
      } else {
        add(new Message(addressing, sender, new long[] {caller}, receiver, encoded, decoded));
      }
    }
    if (processes > 0) {
      long[] rest = processes == receivers.length ? receivers : Arrays.copyOf(receivers, processes);
      add(new Message(addressing, sender, rest, Message.NO_CALL, encoded, decoded));
    }
  }

  private void add(Message message) {
    boolean mustStart;
    synchronized (this) {
      if (heldBytes > SMALL_SHARE_BYTES && peers.heldBytes.get() > MAX_BYTES) {
        drop((_, _) -> true).forEach(this::advance);
      }
      heldBytes += message.heldBytes;
      for (long receiver : message.receivers) {
        enqueue(receiver, message);
      }
      deliverWhereFirst(message);
      settle();
      mustStart = !unstarted.isEmpty();
    }
    if (mustStart) {
      startDecoding();
    }
  }

  /**
   * Runs a signal's step after what is held for its receiver.
   *
   * @param sender whose messages must not follow the signal, or {@link HeldFrame#NOBODY}
   * @param receiver or {@link Signal#EVERYBODY}
   */
  synchronized void addSignal(long sender, long receiver, Runnable step) {
    if (receiver == Signal.EVERYBODY ? queued.isEmpty() : !queues.containsKey(receiver)) {
      step.run();
      return;
    }
    var signal =
        new Signal(sender, receiver, peers.engine.nanoTime() + Timing.BEHIND_DECODING, step);
    if (receiver == Signal.EVERYBODY) {
      signal.serial = ++serial;
      deaths.add(signal);
    } else {
      enqueue(receiver, signal);
    }
    byDeadline.add(signal);
    checkLater();
  }

  /**
   * Runs a step once all that is held for a receiver now has been delivered or dropped. Nothing is
   * dropped for its sake, so whoever waits for it needs a deadline. Any thread.
   */
  void afterMessagesFor(long receiver, Runnable step) {
    if (!empty) {
      synchronized (this) {
        if (queues.containsKey(receiver)) {
          enqueue(receiver, new Barrier(step));
          return;
        }
      }
    }
    step.run();
  }

  /**
   * Runs a step once none of a dead sender's messages is held. Those that are still here after
   * {@link #LONGEST_PATIENCE_NANOS} are dropped, and their loss is signalled.
   */
  synchronized void afterMessagesFrom(long sender, Runnable step) {
    Alarm deadline = after(LONGEST_PATIENCE_NANOS, () -> dropMessagesFrom(sender));
    Runnable inTime =
        () -> {
          deadline.cancel();
          step.run();
        };
    if (!senders.await(sender, inTime)) {
      inTime.run();
    }
  }

  private void dropMessagesFrom(long sender) {
    synchronized (this) {
      drop((_, message) -> message.sender == sender).forEach(this::advance);
      settle();
    }
    startDecoding();
  }

  /** For a signal's step: whether it is overdue, and runs ahead of its receiver's messages. */
  synchronized boolean isStuck(long receiver) {
    return runningOverdue && queues.containsKey(receiver);
  }

  /** The stream has ended. Runs {@code end} once nothing is held, or after a short while. */
  synchronized void close(Runnable end) {
    whenEmpty = end;
    settle();
    if (whenEmpty != null) {
      after(Timing.LAST_DECODING, this::abandon);
    }
  }

  /** Ends the wait of {@link #close} now. The session's end signals all that is dropped here. */
  synchronized void abandon() {
    List<HeldFrame> dropped = queues.values().stream().flatMap(Deque::stream).toList();
    senders.onAllGone();
    queues.clear();
    queued.clear();
    deaths.clear();
    byDeadline.clear();
    heldBytes = 0;
    settle();
    for (HeldFrame frame : dropped) {
      if (frame instanceof Barrier barrier) {
        barrier.step.run();
      }
    }
  }

  private void enqueue(long receiver, HeldFrame frame) {
    if (frame.places++ == 0) {
      frame.serial = ++serial;
      queued.add(frame);
      if (frame instanceof Message) {
        senders.onHeld(frame.sender);
      }
    }
    queues.computeIfAbsent(receiver, _ -> new ArrayDeque<>(2)).add(frame);
  }

  private void onDequeued(HeldFrame frame) {
    if (--frame.places == 0) {
      queued.remove(frame);
      if (frame instanceof Message message) {
        heldBytes -= message.heldBytes;
        senders.onGone(message.sender);
      }
    }
  }

  /** One fan-out serves all the receivers for which nothing is ahead of the message. */
  private void deliverWhereFirst(Message message) {
    if (message.receivers.length > 1
        && message.decoded instanceof Decoded(Object content, int weight)
        && content != null) {
      int outer = Rank.exchange(message.rank);
      var fanOut = new FanOut<>(peers.engine, content, weight);
      for (long receiver : message.receivers) {
        if (queues.get(receiver) instanceof Deque<HeldFrame> queue && queue.peek() == message) {
          onDequeued(queue.remove());
          fanOut.to(peers.local(receiver));
        }
      }
      fanOut.finish();
      Rank.exchange(outer);
    }
    for (long receiver : message.receivers) {
      advance(receiver);
    }
  }

  /** Empties a receiver's queue as far as the first message that has yet to be decoded. */
  private void advance(long receiver) {
    Deque<HeldFrame> queue = queues.get(receiver);
    while (queue != null && !queue.isEmpty()) {
      if (queue.peek() instanceof Message message && message.decoded == null) {
        if (message.claim()) {
          unstarted.add(message);
        }
        return;
      }
      HeldFrame frame = queue.remove();
      onDequeued(frame);
      switch (frame) {
        case Signal signal -> run(signal);
        case Barrier barrier -> barrier.step.run();
        case Message message
            when message.decoded instanceof Decoded(Object content, int weight)
                && content != null ->
            Rank.run(
                message.rank,
                () ->
                    peers
                        .local(message.addressee(receiver))
                        .deliverAs(message.addressing, message.sender, content, weight));
        case Message unreadable ->
            owner.signalLossAtBothEnds(unreadable.addressee(receiver), unreadable.sender);
      }
    }
    queues.remove(receiver);
  }

  private static void run(Signal signal) {
    if (!signal.isDone) {
      signal.isDone = true;
      signal.step.run();
    }
  }

  /** Ends every change: signals the deaths that nothing is ahead of any more. */
  private void settle() {
    senders.runDueSteps();
    while (!deaths.isEmpty() && queued.oldestSerial() > deaths.getFirst().serial) {
      run(deaths.remove());
    }
    while (!byDeadline.isEmpty() && byDeadline.getFirst().isDone) {
      byDeadline.remove();
    }
    if (behind ? heldBytes < BEHIND_BYTES / 2 : heldBytes > BEHIND_BYTES) {
      behind = !behind;
      owner.setBehind(behind);
    }
    if (heldBytes != reportedBytes) {
      peers.heldBytes.addAndGet(heldBytes - reportedBytes);
      reportedBytes = heldBytes;
    }
    if (empty != queued.isEmpty()) {
      empty = !empty;
    }
    if (empty && whenEmpty instanceof Runnable end) {
      whenEmpty = null;
      end.run();
    }
  }

  private void startDecoding() {
    while (nextUnstarted() instanceof Message first) {
      peers.engine.execute(() -> decodeFrom(first));
    }
  }

  private synchronized @Nullable Message nextUnstarted() {
    // A closed engine would run the task on the calling thread.
    return peers.engine.isClosed() ? null : unstarted.poll();
  }

  /** Decodes a message and those behind it, to spare each a round of the run queue. */
  private void decodeFrom(Message first) {
    long end = peers.engine.nanoTime() + TURN_NANOS;
    boolean hasTime = true;
    for (List<Message> batch = List.of(first); !batch.isEmpty(); ) {
      List<Decoded> results = new ArrayList<>(batch.size());
      while (hasTime && results.size() < batch.size()) {
        results.add(owner.decode(batch.get(results.size()).encoded));
        hasTime = end - peers.engine.nanoTime() > 0;
      }
      batch = onDecoded(batch, results, hasTime);
    }
    startDecoding();
  }

  /** Delivers the first messages of a batch, gives up the others, and returns the next batch. */
  private synchronized List<Message> onDecoded(
      List<Message> batch, List<Decoded> results, boolean goOn) {
    for (int index = 0; index < batch.size(); index++) {
      batch.get(index).release(index < results.size() ? results.get(index) : null);
    }
    deliverWhereFirst(batch.getFirst());
    settle();
    if (!goOn || unstarted.size() != 1) {
      return List.of();
    }
    Message first = unstarted.remove();
    List<Message> next = new ArrayList<>(List.of(first));
    if (first.receivers.length == 1
        && queues.get(first.receivers[0]) instanceof Deque<HeldFrame> queue) {
      queue.stream()
          .skip(1)
          .limit(BATCH)
          .takeWhile(
              frame ->
                  frame instanceof Message it
                      && it.receivers.length == 1
                      && it.sender == first.sender)
          .map(Message.class::cast)
          .filter(Message::claim)
          .forEachOrdered(next::add);
    }
    return next;
  }

  private void checkLater() {
    if (!checking && !byDeadline.isEmpty()) {
      checking = true;
      long wait = byDeadline.getFirst().deadline - peers.engine.nanoTime();
      after(Math.max(wait, CHECK_NANOS), this::runOverdueSignals);
    }
  }

  private void runOverdueSignals() {
    synchronized (this) {
      List<Signal> overdue = new ArrayList<>();
      Map<Pair, Long> newest = new HashMap<>();
      long now = peers.engine.nanoTime();
      while (!byDeadline.isEmpty() && byDeadline.getFirst().deadline - now <= 0) {
        Signal signal = byDeadline.remove();
        if (!signal.isDone) {
          overdue.add(signal);
          newest.put(new Pair(signal.receiver, signal.sender), signal.serial);
        }
      }
      List<Long> receivers =
          drop(
              (receiver, message) ->
                  message.serial < newest.getOrDefault(new Pair(receiver, message.sender), 0L)
                      || message.serial
                          < newest.getOrDefault(new Pair(Signal.EVERYBODY, message.sender), 0L));
      runningOverdue = true;
      overdue.forEach(HeldFrames::run);
      runningOverdue = false;
      deaths.removeIf(death -> death.isDone);
      receivers.forEach(this::advance);
      settle();
      checking = false;
      checkLater();
    }
    startDecoding();
  }

  /** Drops some messages and signals their loss. Returns the receivers to {@link #advance}. */
  private List<Long> drop(BiPredicate<Long, Message> isDropped) {
    Set<Pair> losses = new LinkedHashSet<>();
    queues.forEach(
        (receiver, queue) -> {
          for (int left = queue.size(); left > 0; left--) {
            HeldFrame frame = queue.remove();
            if (frame instanceof Message message && isDropped.test(receiver, message)) {
              losses.add(new Pair(message.addressee(receiver), message.sender));
              onDequeued(message);
            } else if (frame instanceof Signal signal && signal.isDone) {
              onDequeued(signal);
            } else {
              queue.add(frame);
            }
          }
        });
    if (!losses.isEmpty()) {
      problems.onLost("decoding takes too long; look for a slow constructor, equals or hashCode");
    }
    losses.forEach(loss -> owner.signalLossAtBothEnds(loss.receiver, loss.sender));
    return List.copyOf(queues.keySet());
  }

  private Alarm after(long nanos, Runnable task) {
    return peers.engine.clock().after(nanos, () -> peers.engine.execute(task));
  }
}
