package dev.troupe.topics.wire;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.cluster.codec.Input;
import dev.troupe.cluster.codec.Output;
import dev.troupe.cluster.protocol.Intake;
import dev.troupe.cluster.protocol.Lane;
import dev.troupe.cluster.remote.Turns;
import dev.troupe.cluster.stream.Channel;
import dev.troupe.cluster.stream.Receiver;
import dev.troupe.cluster.stream.Stream;
import dev.troupe.cluster.stream.StreamEnding;
import dev.troupe.process.NodeId;
import dev.troupe.process.WorkClass;
import dev.troupe.process.schedule.WorkDate;
import dev.troupe.process.spi.TaskEngine;
import dev.troupe.process.time.Alarm;
import dev.troupe.topics.Position;
import dev.troupe.topics.Receipt;
import dev.troupe.topics.time.TopicTiming;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A link to another node. It lasts as long as one stream. */
final class StreamLink implements Link, Receiver {
  private static final int LIVE_SHARE_BYTES = 1 << 20;
  private static final int BULK_SHARE_BYTES = 256 << 10;

  /** About what goes with an answer's payload. */
  private static final int ENVELOPE_BYTES = 64;

  private static final int MESSAGE_TAG = 0;

  /** The usual outcome skips the codec: ticket, epoch and offset follow, in 8 bytes each. */
  private static final int ACCEPTED_TAG = 2;

  private static final int ACCEPTED_BYTES = 1 + 3 * Long.BYTES;
  private static final int MOST_OPEN_QUESTIONS = 65_536;

  private static final long BETWEEN_LOOKS_FOR_ROOM = Duration.ofMillis(20).toNanos();

  private record Open(Consumer<TopicAnswer> then, Alarm timeout, boolean isOfANextOwner) {}

  private record StreamReply(Link link, long number) implements Reply {
    @Override
    public void send(Lane lane, TopicAnswer answer) {
      link.send(lane, new TopicMessage.Answered(number, answer));
    }
  }

  private final Stream stream;
  private final TaskEngine engine;
  private final Codec codec;
  private final Listener listener;
  private final LatestTime time;
  private final PeerClocks clocks;
  private final Consumer<StreamLink> onEnd;
  private final FrameConfirmations confirmations;
  private final Input in = new Input();
  private final AtomicLong questions = new AtomicLong();
  private final Map<Long, Open> open = new ConcurrentHashMap<>();
  private final AtomicInteger openOfNextOwners = new AtomicInteger();
  private final Map<Line, Turns> lines = new EnumMap<>(Line.class);

  /** After a fault these would fill the network's one loop. A relay has a few here at most. */
  private final Intake toOwners;

  /** What all links of this node are about to queue, so that they cannot count on the same room. */
  private final AtomicLong bytesPromised;

  /** The attachments of the latest frames, each in the place that its low bits name. */
  private final long[] latest = new long[16];

  private final FrameBatch quietFrames = new FrameBatch();
  private int dateOfQuietFrames;

  private volatile long nextOwnerAnsweredAt;
  private volatile @Nullable Long endedAt;
  private volatile boolean peerIsDraining;
  private volatile boolean peerHasHeardOfDrain;
  private volatile boolean peerIsSearching;

  StreamLink(
      Stream stream,
      TaskEngine engine,
      Codec codec,
      Listener listener,
      AtomicLong bytesPromised,
      LatestTime time,
      PeerClocks clocks,
      Consumer<StreamLink> onEnd) {
    this.stream = stream;
    this.engine = engine;
    this.codec = codec;
    this.listener = listener;
    this.bytesPromised = bytesPromised;
    this.time = time;
    this.clocks = clocks;
    this.onEnd = onEnd;
    toOwners = new Intake(engine);
    confirmations = new FrameConfirmations(engine, this);
    nextOwnerAnsweredAt = engine.nanoTime();
    for (Line line : Line.values()) {
      int share = line.lane == Lane.LIVE ? LIVE_SHARE_BYTES : BULK_SHARE_BYTES;
      lines.put(
          line, new Turns(stream, line.lane, share, task -> engine.execute(WorkClass.LIVE, task)));
    }
  }

  @Override
  public NodeId node() {
    return stream.peer().id();
  }

  @Override
  public boolean send(Lane lane, TopicMessage message) {
    if (message instanceof TopicMessage.Outcome(long ticket, Receipt.Accepted accepted, _)
        && !accepted.repeat()) {
      Output out = new Output(ACCEPTED_BYTES).writeByte(ACCEPTED_TAG).writeLong(ticket);
      Position position = accepted.position();
      return send(lane, out.writeLong(position.epoch()).writeLong(position.offset()));
    }
    Output out = new Output().writeByte(MESSAGE_TAG);
    codec.encodeBriefly(message, out);
    return send(lane, out);
  }

  @Override
  public boolean offer(long attachment, Frame frame) {
    if (isCongested(Lane.LIVE)) {
      return false;
    }
    if (frame.entryLength() > SMALL_BYTES) {
      return ifRoomFor(frame.entryLength(), () -> send(attachment, frame));
    }
    send(attachment, frame);
    return true;
  }

  private void send(long attachment, Frame frame) {
    int start = frame.addressTo(attachment);
    stream.send(Lane.LIVE, Channel.TOPICS, frame.bytes(), start, frame.end() - start);
  }

  private boolean send(Lane lane, Output out) {
    return stream.send(lane, Channel.TOPICS, out.array(), 0, out.size());
  }

  @Override
  public void ask(TopicQuestion question, Consumer<TopicAnswer> then) {
    long number = questions.incrementAndGet();
    boolean isOfANextOwner = question instanceof TopicQuestion.OfAnHeir;
    long patience = isOfANextOwner ? TopicTiming.PATIENCE_OF_A_NEXT_OWNER : PATIENCE;
    int ofNextOwners = openOfNextOwners.addAndGet(isOfANextOwner ? 1 : 0);
    open.put(number, new Open(then, timeOut(number, patience), isOfANextOwner));
    boolean isOneTooMany = !isOfANextOwner && open.size() - ofNextOwners > MOST_OPEN_QUESTIONS;
    if (isOneTooMany || !send(new TopicMessage.Asked(number, question))) {
      engine.execute(() -> onAnswer(number, new TopicAnswer.Unknown()));
    }
  }

  @Override
  public void confirm(Consumer<OptionalLong> then) {
    confirmations.add(then);
  }

  @Override
  public boolean isOpen() {
    return stream.isOpen();
  }

  @Override
  public boolean isGivenUp() {
    return endedAt instanceof Long since
        && (peerIsDraining || engine.nanoTime() - since >= TO_RECOVER);
  }

  @Override
  public boolean isCongested(Lane lane) {
    return stream.isCongested(lane);
  }

  @Override
  public void whenClear(Lane lane, Runnable task) {
    stream.whenClear(lane, () -> engine.execute(task));
  }

  @Override
  public void enqueue(Line line, Turn turn) {
    Turns turns = Objects.requireNonNull(lines.get(line));
    turns.add(() -> turns.count(ENVELOPE_BYTES + turn.take()));
  }

  @Override
  public void enqueueAgain(Line line, Turn turn) {
    engine.clock().after(BETWEEN_LOOKS_FOR_ROOM, () -> engine.execute(() -> enqueue(line, turn)));
  }

  @Override
  public boolean ifRoomFor(int bytes, Runnable send) {
    if (bytes <= SMALL_BYTES) {
      send.run();
      return true;
    }
    try {
      boolean fits = bytesPromised.addAndGet(bytes) <= stream.roomInNode() || !isOpen();
      if (fits) {
        send.run();
      }
      return fits;
    } finally {
      bytesPromised.addAndGet(-bytes);
    }
  }

  @Override
  public void onFrame(byte[] bytes, int offset, int length) {
    try {
      switch (in.wrap(bytes, offset, length).readByte()) {
        case Frame.TAG -> {
          long attachment = in.readVarint() << Integer.SIZE | in.readVarint();
          char lowBits = (char) (in.readByte() << Byte.SIZE | in.readByte());
          int end = offset + length;
          onEntry(
              attachment,
              new TopicEntry(lowBits, Arrays.copyOfRange(bytes, end - in.remaining(), end)));
        }
        case ACCEPTED_TAG -> {
          long ticket = in.readLong();
          var accepted = new Receipt.Accepted(new Position(in.readLong(), in.readLong()), false);
          listener.onOutcome(this, new TopicMessage.Outcome(ticket, accepted, false));
        }
        default -> {
          onFramesEnd();
          onMessage(codec.decode(in, TopicMessage.class));
        }
      }
    } finally {
      in.release();
    }
  }

  private void onEntry(long attachment, TopicEntry entry) {
    if (!isQuiet(attachment)) {
      onFramesEnd();
      listener.onFrame(attachment, entry, dateOfFrame());
    } else {
      dateOfQuietFrames = quietFrames.size() == 0 ? dateOfFrame() : dateOfQuietFrames;
      if (quietFrames.add(attachment, entry)) {
        onFramesEnd();
      }
    }
  }

  private int dateOfFrame() {
    return WorkDate.of(engine.nanoTime(), stream.lag());
  }

  @Override
  public void onFramesEnd() {
    if (quietFrames.size() > 0) {
      listener.onFrames(quietFrames, dateOfQuietFrames);
      quietFrames.clear();
    }
  }

  /**
   * A quiet topic's subscribers are in no cache, and the network's one loop must not wait for them.
   * A busy one's are, and a burst of its frames would outrun a worker and pause its relay.
   */
  private boolean isQuiet(long attachment) {
    int place = (int) attachment & (latest.length - 1);
    boolean isNew = latest[place] != attachment;
    latest[place] = attachment;
    return isNew;
  }

  @Override
  public void onLongSilence() {
    listener.onLongSilence(this);
    confirmations.giveUp();
  }

  @Override
  public void onEnded(StreamEnding ending) {
    endedAt = engine.nanoTime();
    onEnd.accept(this);
    listener.onEnded(this);
    confirmations.giveUp();
    open.keySet()
        .forEach(number -> engine.execute(() -> onAnswer(number, new TopicAnswer.Unknown())));
  }

  long unaccountedFor() {
    return stream.unaccountedFor();
  }

  boolean isFallingSilent() {
    return stream.isFallingSilent();
  }

  boolean peerHasHeardOfDrain() {
    return peerHasHeardOfDrain;
  }

  boolean peerIsSearching() {
    return peerIsSearching;
  }

  private void onMessage(TopicMessage message) {
    switch (message) {
      case TopicMessage.Paused paused ->
          listener.onToRelay(new TopicMessage.Paused(paused.attachment(), stream.lag()));
      case TopicMessage.ToRelay toRelay -> listener.onToRelay(toRelay);
      case TopicMessage.ToOwner toOwner -> toOwners.add(() -> listener.onToOwner(this, toOwner));
      case TopicMessage.Outcome outcome -> listener.onOutcome(this, outcome);
      case TopicMessage.Copied copied -> listener.onCopied(copied);
      case TopicMessage.Draining(boolean isDraining) -> {
        peerIsDraining = isDraining;
        send(new TopicMessage.DrainHeard(isDraining));
      }
      case TopicMessage.DrainHeard(boolean isDraining) -> peerHasHeardOfDrain = isDraining;
      case TopicMessage.Searching(boolean isSearching) -> peerIsSearching = isSearching;
      case TopicMessage.Ping(long round) -> listener.onPing(this, round);
      case TopicMessage.Pong pong when FrameConfirmations.isAnswer(pong) ->
          confirmations.onPong(pong);
      case TopicMessage.Pong pong -> listener.onPong(this, pong);
      case TopicMessage.Time(long micros) -> time.onHeard(micros);
      case TopicMessage.SteadyTime(long nanos) ->
          clocks.onHeard(node(), nanos, engine.nanoTime() - stream.lag());
      case TopicMessage.Asked(long number, TopicQuestion question) ->
          listener.onQuestion(question, new StreamReply(this, number));
      case TopicMessage.Answered(long number, TopicAnswer answer) -> {
        if (open.get(number) instanceof Open asked && asked.isOfANextOwner()) {
          nextOwnerAnsweredAt = engine.nanoTime();
        }
        onAnswer(number, answer);
      }
    }
  }

  private Alarm timeOut(long number, long patience) {
    return engine.clock().after(patience, () -> engine.execute(() -> onTimeout(number)));
  }

  private void onTimeout(long number) {
    long left = nextOwnerAnsweredAt + TopicTiming.PATIENCE_OF_A_NEXT_OWNER - engine.nanoTime();
    if (left > 0 && open.get(number) instanceof Open asked && asked.isOfANextOwner()) {
      open.replace(number, new Open(asked.then(), timeOut(number, left), true));
    } else {
      onAnswer(number, new TopicAnswer.Unknown());
    }
  }

  private void onAnswer(long number, TopicAnswer answer) {
    Open asked = open.remove(number);
    if (asked != null) {
      openOfNextOwners.addAndGet(asked.isOfANextOwner() ? -1 : 0);
      asked.timeout().cancel();
      asked.then().accept(answer);
    }
  }
}
