package dev.troupe.cluster.stream;

import static dev.troupe.cluster.stream.WireFormat.LANES;

import dev.troupe.cluster.protocol.Lane;
import dev.troupe.cluster.stream.StreamEnding.Cause;
import dev.troupe.cluster.view.Member;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One stream, from its opening to its end, over whichever connection carries it at the time.
 *
 * <p>Nothing is lost or repeated when the connection changes, because bytes stay in their outbox
 * until acknowledged and carry their position. The peer counts as answering only when it echoes a
 * newer stamp, so a cut in either direction is seen at both ends.
 *
 * <p>The methods of {@link Stream} are for any thread, the others for the network's.
 */
final class OpenStream implements Stream {
  /** The node's side of things. */
  interface Owner {
    /** Brings the node back under its budget. Any thread. */
    void shed();

    /** The same for the frames that are half received. */
    void shedIncoming();

    void onEnded(OpenStream stream, StreamEnding ending);
  }

  /** More than this is acknowledged at once, so that the peer's window never runs dry. */
  private static final long UNACKNOWLEDGED_BYTES = Progress.SMALLEST_WINDOW_BYTES / 2;

  private final Member peer;
  private final long number;
  private final Network network;
  private final Budget budget;
  private final Owner owner;
  private final StreamOutbox[] outboxes = new StreamOutbox[LANES.size()];
  private final Progress[] progress = new Progress[LANES.size()];
  private final Waiters[] waiters = new Waiters[LANES.size()];
  private final StreamInbox[] inboxes = new StreamInbox[LANES.size()];
  private final LaneCredit[] credits = new LaneCredit[LANES.size()];
  private final @Nullable Receiver[] receivers = new Receiver[Channel.values().length];
  private final AtomicReference<@Nullable StreamEnding> ending = new AtomicReference<>();
  private final Pacer pacer;
  private final Pings pings;
  private final RoundTrips roundTrips;

  /** While this is set, frames may wait. The tick that clears it sends them. */
  private volatile boolean flushedInLastTick;

  private Carrier carrier;
  private Lane delivering = Lane.LIVE;
  private boolean established;
  private boolean finished;
  private long stamp;
  private long peersStamp;
  private long peersEcho;
  private long unacknowledgedBytes;
  private long sentAt;
  private long heardAt;
  private long heardAtLastTick;
  private long tickedAt;
  private volatile long silence;
  private long answeredAt;
  private long warnedAt;
  private boolean isWarned;

  OpenStream(
      Member peer,
      long number,
      Carrier carrier,
      Network network,
      Budget budget,
      BeatHolds holds,
      Owner owner) {
    this.peer = peer;
    this.number = number;
    this.carrier = carrier;
    this.network = network;
    this.budget = budget;
    this.owner = owner;
    pacer = new Pacer(network, holds, this::bytesPassed, this::flushIfNeeded);
    answeredAt = network.nanoTime();
    pings = new Pings(answeredAt);
    for (Lane lane : LANES) {
      int index = lane.ordinal();
      outboxes[index] = new StreamOutbox(budget);
      progress[index] = new Progress(lane, outboxes[index], answeredAt);
      waiters[index] = new Waiters(() -> isCongested(lane));
      inboxes[index] = new StreamInbox(this::deliver, owner::shedIncoming);
      credits[index] = new LaneCredit(lane, inboxes[index]);
    }
    roundTrips =
        new RoundTrips(outboxes[Lane.LIVE.ordinal()], inboxes[Lane.LIVE.ordinal()], answeredAt);
  }

  @Override
  public Member peer() {
    return peer;
  }

  @Override
  public boolean send(Lane lane, Channel channel, byte[] bytes, int offset, int length) {
    boolean queued = queue(lane, channel, bytes, offset, length);
    if (queued) {
      pacer.request();
    }
    return queued;
  }

  @Override
  public boolean sendUnhurried(Lane lane, Channel channel, byte[] bytes, int offset, int length) {
    boolean queued = queue(lane, channel, bytes, offset, length);
    if (queued && !flushedInLastTick) {
      pacer.request();
    }
    return queued;
  }

  private boolean queue(Lane lane, Channel channel, byte[] bytes, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, bytes.length);
    if (length > MAX_FRAME_BYTES) {
      throw new IllegalArgumentException(
          "a message of %d bytes is too long to send; the limit is %d"
              .formatted(length, MAX_FRAME_BYTES));
    }
    if (backlog() > budget.peerBytes()) {
      abort(
          new StreamEnding(
              Cause.OVERFLOW, "more than " + budget.peerBytes() + " bytes were waiting"));
    }
    if (!isOpen() || !outboxes[lane.ordinal()].append(channel.ordinal(), bytes, offset, length)) {
      return false;
    }
    if (budget.isExceeded()) {
      owner.shed();
    }
    return true;
  }

  @Override
  public long backlog(Lane lane) {
    return isOpen() ? outboxes[lane.ordinal()].backlog() : 0;
  }

  long backlog() {
    long sum = 0;
    for (StreamOutbox outbox : outboxes) {
      sum += outbox.backlog();
    }
    return sum;
  }

  @Override
  public long lag() {
    return network.nanoTime() - roundTrips.caughtUpAt();
  }

  @Override
  public long unaccountedFor() {
    return network.nanoTime() - roundTrips.lastCaughtUpAt();
  }

  long gathering() {
    return Arrays.stream(inboxes).mapToLong(StreamInbox::gathering).sum();
  }

  @Override
  public boolean isCongested(Lane lane) {
    return backlog(lane) > Math.min(budget.mark(), progress[lane.ordinal()].mark());
  }

  @Override
  public void whenClear(Lane lane, Runnable task) {
    waiters[lane.ordinal()].add(task);
  }

  @Override
  public void holdPeerWhile(Predicate<Lane> isFull) {
    credits[delivering.ordinal()].holdWhile(isFull);
  }

  @Override
  public long roomInNode() {
    return budget.room();
  }

  @Override
  public boolean isOpen() {
    return ending.get() == null;
  }

  @Override
  public void end(String reason) {
    abort(new StreamEnding(Cause.REQUESTED, reason));
  }

  /** Ends the stream from any thread. */
  void abort(StreamEnding why) {
    if (refuseSends(why)) {
      network.execute(() -> finish(why));
    }
  }

  private boolean refuseSends(StreamEnding why) {
    boolean first = ending.compareAndSet(null, why);
    for (StreamOutbox outbox : outboxes) {
      outbox.close();
    }
    return first;
  }

  /** Ends the stream now, for the first reason that anybody gave. */
  void finish(StreamEnding why) {
    if (finished) {
      return;
    }
    finished = true;
    pacer.stop();
    refuseSends(why);
    StreamEnding first = Objects.requireNonNull(ending.get());
    carrier.closeWith(new StreamControl.End(first.detail(), first.cause() == Cause.STOPPING));
    for (Lane lane : LANES) {
      outboxes[lane.ordinal()].discard();
      inboxes[lane.ordinal()].discard();
    }
    owner.onEnded(this, first);
    releaseWaiters();
  }

  void onEndedByPeer(String reason) {
    onEndedByPeer(new StreamControl.End(reason));
  }

  void onEndedByPeer(StreamControl.End end) {
    carrier.close();
    Cause cause = end.isStopping() ? Cause.PEER_STOPPING : Cause.BY_PEER;
    finish(new StreamEnding(cause, "the other end says: " + end.reason()));
  }

  /** Moves to a connection, and sends again whatever is not acknowledged. */
  void attach(Carrier next) {
    if (next != carrier) {
      carrier.close();
    }
    carrier = next;
    next.carry(this);
    heardAt = network.nanoTime();
    for (StreamOutbox outbox : outboxes) {
      outbox.rewind();
    }
    flush();
  }

  void setReceiver(Channel channel, Receiver receiver) {
    receivers[channel.ordinal()] = receiver;
  }

  @Nullable Receiver receiver(Channel channel) {
    return receivers[channel.ordinal()];
  }

  void onHeard() {
    heardAt = network.nanoTime();
    // After a long pause, answers that waited in the socket must not revive the stream.
    endIfUnanswered(heardAt);
  }

  /** The peer says nothing on a stream until its own channels have been given that stream. */
  private void establish() {
    if (!established && isOpen()) {
      established = true;
      Arrays.stream(receivers).filter(Objects::nonNull).forEach(Receiver::onEstablished);
    }
  }

  void onStatus(StreamControl.Status status) {
    establish();
    peersStamp = Math.max(peersStamp, status.stamp());
    roundTrips.onStatus(status);
    if (status.echo() > stamp) {
      throw new MalformedException("it answered a ping that was never sent");
    }
    if (status.echo() > peersEcho) {
      peersEcho = status.echo();
      pings.onEcho(peersEcho, heardAt);
      roundTrips.onEcho(pings.inReachAt());
      answeredAt = heardAt;
    }
    for (int lane = 0; lane < outboxes.length; lane++) {
      boolean mayHaveBeenFull = outboxes[lane].backlog() >= Progress.SMALLEST_WINDOW_BYTES;
      long acknowledged = outboxes[lane].acknowledge(status.received()[lane]);
      if (acknowledged > 0) {
        progress[lane].onAcknowledged(acknowledged);
        answeredAt = heardAt;
        waiters[lane].releaseIfClear();
        if (mayHaveBeenFull && outboxes[lane].canTake(window(lane))) {
          pacer.request();
        }
      }
    }
  }

  void onSegment(Lane lane, long position, byte[] bytes, int offset, int length) {
    establish();
    delivering = lane;
    boolean delivered = false;
    try {
      inboxes[lane.ordinal()].accept(position, bytes, offset, length);
      endFrames();
      delivered = true;
    } catch (RuntimeException failure) {
      String detail = Objects.requireNonNullElse(failure.getMessage(), failure.toString());
      finish(new StreamEnding(Cause.UNDECODABLE, "a frame could not be decoded: " + detail));
    } finally {
      if (!delivered) {
        // Also after an Error: the lane's position is unknown, so it must never be resumed.
        finish(new StreamEnding(Cause.UNDECODABLE, "a frame could not be delivered"));
      }
    }
    unacknowledgedBytes += length;
    if (unacknowledgedBytes >= UNACKNOWLEDGED_BYTES) {
      pacer.request();
    }
  }

  private void endFrames() {
    for (Receiver receiver : receivers) {
      if (receiver != null && !finished) {
        receiver.onFramesEnd();
      }
    }
  }

  private void deliver(int channel, byte[] bytes, int offset, int length) {
    Receiver receiver = channel < receivers.length ? receivers[channel] : null;
    if (receiver == null) {
      throw new MalformedException("nothing here serves channel " + channel);
    }
    if (isOpen()) {
      receiver.onFrame(bytes, offset, length);
    }
  }

  private long bytesPassed() {
    long sum = 0;
    for (int lane = 0; lane < outboxes.length; lane++) {
      sum += outboxes[lane].written() + inboxes[lane].received();
    }
    return sum;
  }

  private void flushIfNeeded() {
    if (isOpen() && (unacknowledgedBytes >= UNACKNOWLEDGED_BYTES || hasBytesToSend())) {
      flush();
    }
  }

  private boolean hasBytesToSend() {
    for (int lane = 0; lane < outboxes.length; lane++) {
      if (outboxes[lane].canTake(window(lane))) {
        return true;
      }
    }
    return false;
  }

  /**
   * A peer that is behind serves the lanes in proportion to their windows. After a heal it is, and
   * repair's own window would stay the smallest.
   */
  private long window(int lane) {
    long own = progress[lane].window();
    return lane == Lane.REPAIR.ordinal()
        ? Math.max(own, progress[Lane.LIVE.ordinal()].window())
        : own;
  }

  private void flush() {
    if (carrier.isClosed()) {
      return;
    }
    long[] received = new long[inboxes.length];
    for (int lane = 0; lane < received.length; lane++) {
      received[lane] = credits[lane].grant();
    }
    long newestLiveFrame = outboxes[Lane.LIVE.ordinal()].newestFrame();
    boolean isProbe = isHeldUpByItsWindow();
    if (isProbe) {
      progress[Lane.LIVE.ordinal()].onRanDry(pings.quickest());
    }
    carrier.write(new StreamControl.Status(++stamp, peersStamp, received, newestLiveFrame));
    for (Lane lane : LANES) {
      outboxes[lane.ordinal()].take(
          window(lane.ordinal()),
          (position, bytes, offset, length) ->
              carrier.writeSegment(lane, position, bytes, offset, length));
    }
    carrier.flush();
    unacknowledgedBytes = 0;
    sentAt = network.nanoTime();
    pings.onSent(stamp, sentAt);
    if (isProbe) {
      pings.onProbe(stamp, sentAt);
    }
  }

  /** Whether more live frames wait than may leave, although the link has run dry. */
  private boolean isHeldUpByItsWindow() {
    int live = Lane.LIVE.ordinal();
    return outboxes[live].backlog() > window(live)
        && Arrays.stream(outboxes).mapToLong(StreamOutbox::underWay).sum() < UNACKNOWLEDGED_BYTES;
  }

  /** Takes how many streams the node has, and their beat. */
  void tick(long now, int streams, long beat) {
    endIfUnanswered(now);
    for (Lane lane : LANES) {
      endIfStuck(lane, now);
    }
    roundTrips.tick(now);
    if (roundTrips.isLate(now)) {
      finish(
          new StreamEnding(Cause.STUCK, "an answer would take over 4.5 s; the link is too slow"));
    } else if (roundTrips.isPeerLate(now)) {
      finish(new StreamEnding(Cause.STUCK, "the peer's messages waited 4 s behind others"));
    }
    if (!isOpen()) {
      return;
    }
    countSilence(now);
    pacer.tick(now, stamp, streams, beat);
    flushedInLastTick = now - sentAt < Timing.TICK;
    boolean owesCredit = false;
    for (LaneCredit credit : credits) {
      owesCredit |= credit.tick();
    }
    if (owesCredit || now - sentAt >= Timing.PING || (!flushedInLastTick && hasBytesToSend())) {
      flush();
    }
    // The mark moves with what other streams hold.
    releaseWaiters();
  }

  boolean isOnBeat() {
    return pacer.isOnBeat();
  }

  long unansweredFor(long now) {
    return now - answeredAt;
  }

  void warn() {
    if (isOpen() && !carrier.isClosed()) {
      carrier.write(new StreamControl.Warning());
      flush();
    }
  }

  void onWarning() {
    isWarned = true;
    warnedAt = heardAt;
  }

  /** Warnings are repeated, so one holds only if the peer has said little since. */
  void checkOverdue(long now) {
    isWarned &= heardAt - warnedAt < Timing.SILENCE;
    if (isWarned && now - heardAt > Timing.OVERDUE && isOpen()) {
      isWarned = false;
      Arrays.stream(receivers).filter(Objects::nonNull).forEach(Receiver::onOverdue);
    }
  }

  @Override
  public boolean isSilent() {
    return silence >= Timing.SILENCE;
  }

  @Override
  public boolean isFallingSilent() {
    return silence >= Timing.LONG_SILENCE / 2;
  }

  /** A tick that is late counts in full, but this node's own stall does not. */
  private void countSilence(long now) {
    long before = silence;
    long passed = Math.clamp(now - tickedAt, Timing.TICK, Timing.STALL);
    long after = heardAt == heardAtLastTick ? before + passed : 0;
    silence = after;
    heardAtLastTick = heardAt;
    tickedAt = now;
    if (before < Timing.LONG_SILENCE && after >= Timing.LONG_SILENCE) {
      Arrays.stream(receivers).filter(Objects::nonNull).forEach(Receiver::onLongSilence);
    }
  }

  private void endIfUnanswered(long now) {
    if (now - answeredAt > Timing.PATIENCE) {
      long millis = (now - answeredAt) / Timing.MILLISECOND;
      finish(new StreamEnding(Cause.SILENT, "no answer for " + millis + " ms"));
    } else if (pings.isStale(now)) {
      finish(new StreamEnding(Cause.SILENT, "no ping of the last 4.5 s was answered"));
    }
  }

  private void endIfStuck(Lane lane, long now) {
    Progress watched = progress[lane.ordinal()];
    watched.tick(now, pings.quickest());
    if (watched.isStuck(now) && !isHealthy(now)) {
      finish(new StreamEnding(Cause.SILENT, "nothing was acknowledged for 3 s"));
    } else if (watched.isStuck(now)) {
      finish(new StreamEnding(Cause.STUCK, "lane " + lane + " made no progress for 3 s"));
    } else if (watched.isLate(now)) {
      finish(
          new StreamEnding(Cause.STUCK, "messages waited 4 s behind others; the link is too slow"));
    }
  }

  private void releaseWaiters() {
    for (Waiters lane : waiters) {
      lane.releaseIfClear();
    }
  }

  /** Whether there is no reason to look for another connection. */
  boolean isHealthy(long now) {
    return isOpen() && !carrier.isClosed() && now - heardAt < Timing.SILENCE;
  }

  /** Whether its connection has closed. One that is merely silent may yet be heard again. */
  boolean isDisconnected() {
    return carrier.isClosed();
  }

  /** See {@link StreamControl.Hello}. */
  long peersFounding() {
    return carrier.peersFounding();
  }

  boolean isDetoured() {
    return carrier.connection().isDetour();
  }

  Carrier carrier() {
    return carrier;
  }

  boolean wasDialedFromHere() {
    return carrier.isDialed();
  }

  long heardAt() {
    return heardAt;
  }

  long number() {
    return number;
  }

  /** Any thread; the counts may lag a little. */
  StreamTraffic traffic() {
    return StreamTraffic.of(
        stamp,
        lane -> {
          StreamOutbox out = outboxes[lane.ordinal()];
          StreamInbox in = inboxes[lane.ordinal()];
          return new StreamTraffic.OfLane(out.written(), out.frames(), in.received(), in.frames());
        });
  }
}
