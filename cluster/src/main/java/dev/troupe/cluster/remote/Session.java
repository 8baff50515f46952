package dev.troupe.cluster.remote;

import dev.troupe.cluster.NodeEvent;
import dev.troupe.cluster.codec.Input;
import dev.troupe.cluster.codec.Output;
import dev.troupe.cluster.protocol.Lane;
import dev.troupe.cluster.stream.Channel;
import dev.troupe.cluster.stream.Receiver;
import dev.troupe.cluster.stream.Stream;
import dev.troupe.cluster.stream.StreamEnding;
import dev.troupe.process.InvalidMessageException;
import dev.troupe.process.NodeId;
import dev.troupe.process.Reason;
import dev.troupe.process.WorkClass;
import dev.troupe.process.message.Messages;
import dev.troupe.process.runtime.FanOut;
import dev.troupe.process.schedule.Rank;
import dev.troupe.process.spi.Addressing;
import dev.troupe.process.spi.AnyPid;
import dev.troupe.process.spi.MailboxRoom;
import dev.troupe.process.time.ProcessTiming;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** All that the processes of two nodes have to do with each other during one stream. */
final class Session implements Receiver, HeldFrames.Owner {
  private static final int BACKLOG_SHARE_BYTES = 512 << 10;

  /** The network's thread decodes a message of this size in well under a millisecond. */
  private static final int DECODED_AT_ONCE_BYTES = 32 << 10;

  private static final int UNBUDGETED_BYTES = 1 << 10;

  /**
   * What is left of P2's 5 s when {@link SessionControl.Ending} is sent, less a tenth for queues.
   */
  private static final long DUE_AFTER_ENDING =
      Duration.ofMillis(4900).minus(ProcessTiming.BEFORE_THE_WARNING).toNanos();

  /** And what is left of them when the true signal is sent, at the latest. */
  private static final long DUE_AFTER_THE_WAIT =
      Duration.ofMillis(4900).minus(ProcessTiming.AFTER_THE_END).toNanos();

  final Peer peer;
  final NodeId node;
  final long openedAt;
  final LinkTable links;
  final WatchedTable watched;
  final Credits credits;
  final SenderThrottle throttle;
  final Turns turns;
  final HeldFrames held;
  final ArrivalChecks arrivals;
  final Entrustments entrustments;

  private final RemotePeers peers;
  private final Stream stream;
  private final WatcherTable watchers;
  private final UnreadableMessages problems;

  /** The ends that the other node has warned of, and has yet to signal. */
  private final Set<SessionControl.Ending> untoldEnds = ConcurrentHashMap.newKeySet();

  // The network's thread only.
  private final Input value = new Input();
  private final Input addresses = new Input();

  Session(Peer peer, Stream stream) {
    this.peer = peer;
    this.peers = peer.peers;
    this.stream = stream;
    this.node = stream.peer().id();
    this.openedAt = peers.engine.nanoTime();
    this.links = new LinkTable(this::send);
    this.watched = new WatchedTable(this::send, this::later);
    this.watchers = new WatcherTable(this::send);
    this.credits = new Credits(this::send, this::later, peers.engine);
    this.problems = new UnreadableMessages(node, peers.codec, this::send);
    this.held = new HeldFrames(peers, this, problems);
    this.arrivals = new ArrivalChecks(this::send);
    this.entrustments = new Entrustments(this::send, peers.engine);
    this.throttle = new SenderThrottle(stream, peers.engine);
    this.turns = new Turns(stream, Lane.LIVE, BACKLOG_SHARE_BYTES, peers.engine);
  }

  void send(SessionControl control) {
    try {
      Envelope.ofThread().send(this, control);
    } catch (InvalidMessageException unsendable) {
      // Only an exit reason of many megabytes can do this, and its signal must not go missing.
      stream.end(String.valueOf(unsendable.getMessage()));
    }
  }

  void transmit(Output frame) {
    stream.send(Lane.LIVE, Channel.PROCESSES, frame.array(), 0, frame.size());
  }

  void transmitMessage(long sender, Output frame) {
    transmit(frame);
    throttle.count(sender, frame.size());
    turns.count(frame.size());
  }

  @Override
  public void onEstablished() {
    peer.establish(stream.peer());
  }

  @Override
  public void onFrame(byte[] bytes, int offset, int length) {
    int header = addresses.wrap(bytes, offset, length).readInt();
    int outer = Rank.exchange(FrameHeader.rankIn(header));
    try {
      onValue(bytes, offset + Integer.BYTES, header);
    } finally {
      Rank.exchange(outer);
    }
  }

  private void onValue(byte[] bytes, int start, int header) {
    int valueLength = FrameHeader.lengthIn(header);
    int weight = FrameHeader.weightIn(header);
    addresses.skip(valueLength);
    value.wrap(bytes, start, valueLength);
    if (addresses.remaining() == 0) {
      onControlInOrder(peers.codec.decode(value, SessionControl.class));
    } else if (FrameHeader.isEntrusted(header)) {
      entrustments.onArrival(
          held.isEmpty()
              && decode(value, true, weight) instanceof Decoded decoded
              && isTakenByThePorter(decoded));
    } else {
      long first = addresses.readVarint();
      Addressing addressing = Envelope.addressingOf(first);
      long sender = Envelope.readSender(first, addresses);
      Decoded decoded = valueLength <= DECODED_AT_ONCE_BYTES ? decode(value, true, weight) : null;
      if (decoded != null && decoded.isBarePid()) {
        holdBarePid(addressing, sender, decoded);
      } else if (decoded != null && held.isEmpty()) {
        deliver(addressing, sender, decoded);
      } else {
        byte[] copy =
            decoded != null ? null : Arrays.copyOfRange(bytes, start, start + valueLength);
        held.add(addressing, sender, readReceivers(), copy, decoded);
      }
    }
    value.release();
    addresses.release();
  }

  /** A name's holder gets a copy of its own. Usually nothing is held, and it passes at once. */
  private void holdBarePid(Addressing addressing, long sender, Decoded pid) {
    for (long receiver : readReceivers()) {
      Decoded own = peers.engine.isNamed(peers.local(receiver)) ? pid.asUnchecked() : pid;
      held.add(addressing, sender, new long[] {receiver}, null, own);
    }
  }

  private boolean isTakenByThePorter(Decoded decoded) {
    String name = peers.codec.decode(addresses, String.class);
    return decoded.message() instanceof Object message
        && peers.engine.porter().take(name, message, decoded.weight());
  }

  @Override
  public void onFramesEnd() {
    entrustments.answer();
  }

  @Override
  public void onOverdue() {
    peers.events.publishOverdue(node);
  }

  @Override
  public void onEnded(StreamEnding ending) {
    credits.close();
    entrustments.close();
    peers.engine.execute(arrivals::close);
    held.close(
        () -> {
          fireAll(ending);
          peer.onEnded(this);
        });
  }

  /** Another stream to the same node is about to open, and must come after this one's signals. */
  void finishEnding() {
    held.abandon();
  }

  private void fireAll(StreamEnding ending) {
    if (!peer.detach()) {
      return; // It has taken no link or monitor, and nobody has been told of it.
    }
    boolean hasEnded =
        ending.cause() == StreamEnding.Cause.REFUSED
            || ending.cause() == StreamEnding.Cause.PEER_STOPPING;
    Runnable down =
        () -> peers.events.publish(new NodeEvent.Down(stream.peer(), ending.detail(), hasEnded));
    var all =
        List.of(links.breakAll(), watched.fireAll(), watchers.dropAll(), List.of(down).iterator());
    WorkClass.SIGNAL.run(() -> peer.signals.add(all));
  }

  @Override
  public Decoded decode(byte[] encoded) {
    return Objects.requireNonNull(decode(new Input().wrap(encoded, 0, encoded.length), false, 0));
  }

  /** A message is decoded once, however many get it. Null if it is not plain. */
  private @Nullable Decoded decode(Input in, boolean onlyIfPlain, int knownWeight) {
    try {
      Object message =
          onlyIfPlain ? peers.codec.decodeIfPlain(in) : peers.codec.decode(in, Object.class);
      if (message == null) {
        return null;
      }
      return new Decoded(message, knownWeight > 0 ? knownWeight : Messages.weigh(message));
    } catch (RuntimeException | Error unreadable) {
      problems.onUnreadable(unreadable);
      return Decoded.UNREADABLE;
    }
  }

  private void deliver(Addressing addressing, long sender, Decoded decoded) {
    Object message = decoded.message();
    if (message == null) {
      while (addresses.remaining() > 0) {
        signalLossAtBothEnds(addresses.readVarint(), sender);
      }
      return;
    }
    if (addressing != Addressing.BY_PID) {
      peers.local(addresses.readVarint()).deliverAs(addressing, sender, message, decoded.weight());
      return;
    }
    var fanOut = new FanOut<>(peers.engine, message, decoded.weight());
    try {
      while (addresses.remaining() > 0) {
        fanOut.to(peers.local(addresses.readVarint()));
      }
    } finally {
      fanOut.finish();
    }
  }

  private long[] readReceivers() {
    long[] receivers = new long[1];
    int count = 0;
    do {
      receivers = count < receivers.length ? receivers : Arrays.copyOf(receivers, 2 * count);
      receivers[count++] = addresses.readVarint();
    } while (addresses.remaining() > 0);
    return count == receivers.length ? receivers : Arrays.copyOf(receivers, count);
  }

  @Override
  public void setBehind(boolean behind) {
    send(new SessionControl.Behind(behind));
  }

  /** Says which held messages each kind of frame must wait for. */
  private void onControlInOrder(SessionControl control) {
    if (held.isEmpty()) {
      onControl(control);
      return;
    }
    Runnable step = WorkClass.inherit(() -> onControl(control));
    switch (control) {
      case SessionControl.Down it -> held.addSignal(it.from(), HeldFrame.Signal.EVERYBODY, step);
      case SessionControl.LinkBroken it -> held.addSignal(it.from(), it.to(), step);
      case SessionControl.Exit it -> held.addSignal(it.from(), it.to(), step);
      case SessionControl.Sever it -> held.addSignal(it.from(), it.to(), step);
      case SessionControl.Lost it ->
          held.addSignal(it.from(), peers.engine.callerOf(it.to()), step);
      case SessionControl.AskArrived it -> held.afterMessagesFrom(it.from(), step);
      // These keep their place while they can, but no message is worth losing for them.
      case SessionControl.Link it -> held.addSignal(HeldFrame.NOBODY, it.to(), step);
      case SessionControl.Unlink it -> held.addSignal(HeldFrame.NOBODY, it.to(), step);
      case SessionControl.Unlinked it -> held.addSignal(HeldFrame.NOBODY, it.to(), step);
      case SessionControl.Terminate it -> held.addSignal(HeldFrame.NOBODY, it.to(), step);
      case SessionControl.AskRoom it ->
          held.addSignal(
              HeldFrame.NOBODY,
              it.to(),
              () -> send(held.isStuck(it.to()) ? noRoom(it.to()) : shareOfRoom(it.to())));
      // A watch that comes early misses nothing, and a drop finds its own place.
      case SessionControl.Watch _,
          SessionControl.Unwatch _,
          SessionControl.Dropped _,
          SessionControl.Ending _,
          SessionControl.Arrived _,
          SessionControl.Entrusted _,
          SessionControl.Room _,
          SessionControl.Overdraft _,
          SessionControl.Behind _,
          SessionControl.AskTypeName _,
          SessionControl.TypeName _ ->
          step.run();
    }
  }

  private void onControl(SessionControl control) {
    switch (control) {
      case SessionControl.Watch(long to) -> watchers.add(to, peers.local(to));
      case SessionControl.Unwatch(long to) -> watchers.remove(to);
      case SessionControl.Down(long from, Reason reason) -> {
        untoldEnds.remove(new SessionControl.Ending(from, 0));
        signal(() -> watched.onDown(remote(from), reason));
      }
      case SessionControl.Link(long from, long to) ->
          whileOpen(() -> links.onLink(peers.local(to), remote(from)));
      case SessionControl.Unlink(long from, long to, long id) ->
          whileOpen(() -> links.onUnlink(to, from, id));
      case SessionControl.Sever(long from, long to, long id) ->
          whileOpen(() -> links.onSever(to, from, id));
      case SessionControl.Unlinked(long from, long to, long id) ->
          whileOpen(() -> links.onUnlinked(to, from, id));
      case SessionControl.LinkBroken(long from, long to, Reason reason, boolean loss) -> {
        untoldEnds.remove(new SessionControl.Ending(from, to));
        whileOpen(() -> links.onBroken(to, from, reason, loss));
      }
      case SessionControl.Exit(long from, long to, Reason reason) ->
          peers.local(to).exitFrom(remote(from), reason);
      case SessionControl.Terminate(long to, Reason reason) -> peers.local(to).terminate(reason);
      case SessionControl.Lost(long from, long to) -> signalLoss(to, from);
      case SessionControl.AskTypeName question -> problems.onQuestion(question);
      case SessionControl.TypeName answer -> problems.onAnswer(answer);
      case SessionControl.AskArrived(_, long id) -> send(new SessionControl.Arrived(id));
      case SessionControl.Arrived(long id) -> arrivals.end(id);
      case SessionControl.Entrusted answer -> entrustments.onAnswer(answer);
      case SessionControl.AskRoom(long to) -> send(shareOfRoom(to));
      case SessionControl.Behind(boolean behind) -> throttle.setPeerBehind(behind);
      case SessionControl.Room room -> credits.onRoom(room);
      case SessionControl.Overdraft(long to, int messages, long bytes) ->
          peers.local(to).overdraw(messages, bytes);
      case SessionControl.Dropped dropped -> onDropped(dropped);
      case SessionControl.Ending ending -> signalInTime(ending);
    }
  }

  /** Stands in for the true signal if a cut holds that up. */
  private void signalInTime(SessionControl.Ending ending) {
    untoldEnds.add(ending);
    standInAfter(Math.max(0, DUE_AFTER_ENDING - stream.lag()), ending);
  }

  private void standInAfter(long nanos, SessionControl.Ending ending) {
    peers.engine.clock().after(nanos, () -> peers.engine.execute(() -> standIn(ending)));
  }

  /**
   * The first deadline errs on the early side, by as much as the stream lagged. Each later answer
   * shows that the true signal had not been sent by then, and so that the end came later.
   */
  private void standIn(SessionControl.Ending ending) {
    if (!untoldEnds.contains(ending)) {
      return;
    }
    long left = DUE_AFTER_THE_WAIT - stream.unaccountedFor();
    if (left > 0) {
      standInAfter(left, ending);
    } else if (ending.to() == 0) {
      onControl(new SessionControl.Down(ending.from(), Reason.NO_CONNECTION));
    } else {
      onControl(
          new SessionControl.LinkBroken(ending.from(), ending.to(), Reason.NO_CONNECTION, false));
    }
  }

  private void onDropped(SessionControl.Dropped dropped) {
    long sender = dropped.from();
    LongStream tied =
        dropped.to() != 0 ? LongStream.of(dropped.to()) : watched.ownersWatching(remote(sender));
    tied.map(peers.engine::callerOf)
        .filter(local -> peers.engine.holds(peers.local(local), dropped.name()))
        .findAny()
        .ifPresent(
            holder -> held.addSignal(sender, holder, () -> signalLossAtBothEnds(holder, sender)));
  }

  /** Takes signals from the tables under the peer's lock, and makes them outside it. */
  private void signal(Supplier<List<Runnable>> take) {
    peer.signals.add(List.of(takeWhileOpen(take).iterator()));
  }

  /** Once the stream has ended, its end signals everything. */
  private List<Runnable> takeWhileOpen(Supplier<List<Runnable>> signals) {
    return peer.lock.get(() -> peer.session() == this ? signals.get() : List.of());
  }

  @Override
  public void signalLossAtBothEnds(long local, long remote) {
    send(new SessionControl.Lost(local, remote));
    signalLoss(local, remote);
  }

  /**
   * One message between two processes was lost, so what ties those two fires as if the stream had
   * ended. Ending it in earnest would hit all other processes, again and again in a rolling
   * upgrade.
   */
  private void signalLoss(long local, long remote) {
    takeWhileOpen(
            () -> {
              links.sever(local, remote);
              return watched.onLoss(local, remote(remote));
            })
        .forEach(Runnable::run);
  }

  /** On a node with no room, a mailbox takes only what is too little to count for the budget. */
  private SessionControl.Room shareOfRoom(long number) {
    MailboxRoom room = peers.engine.roomIn(peers.local(number));
    long nodeBytes = shareOf(peers.engine.roomInBudget());
    long bytes =
        Math.min(shareOf(room.bytes()), nodeBytes == 0 ? UNBUDGETED_BYTES : Long.MAX_VALUE);
    long belowBrim = shareOf(peers.engine.roomBelowBrim());
    // This node's own senders take no credit, and may fill all the room meanwhile. So the other
    // nodes together get less than that, and the two stay below the limit.
    long messages = Math.max(Math.min(1, room.messages()), room.messages() / (otherNodes() + 1));
    return new SessionControl.Room(number, messages, bytes, nodeBytes, belowBrim, room.isIdle());
  }

  private SessionControl.Room noRoom(long number) {
    long belowBrim = shareOf(peers.engine.roomBelowBrim());
    return new SessionControl.Room(
        number, 0, 0, shareOf(peers.engine.roomInBudget()), belowBrim, false);
  }

  /** Every node may be asking, so each gets a share. */
  private long shareOf(long room) {
    return Math.ceilDiv(room, otherNodes());
  }

  private int otherNodes() {
    return Math.max(1, peers.events.reachable().size());
  }

  private AnyPid<?> remote(long number) {
    return new RemotePid<>(peer, node, number);
  }

  /** Runs a step under the peer's lock, unless the session has ended. */
  private void whileOpen(Runnable step) {
    peer.lock.run(
        () -> {
          if (peer.session() == this) {
            step.run();
          }
        });
  }

  private void later(long nanos, Runnable step) {
    peers.engine.clock().after(nanos, () -> peers.engine.execute(() -> whileOpen(step)));
  }
}
