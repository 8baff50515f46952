package dev.troupe.topics.wire;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.cluster.codec.Input;
import dev.troupe.cluster.codec.Output;
import dev.troupe.cluster.protocol.Lane;
import dev.troupe.cluster.stream.Channel;
import dev.troupe.cluster.stream.Ending;
import dev.troupe.cluster.stream.Receiver;
import dev.troupe.cluster.stream.Stream;
import dev.troupe.process.NodeId;
import dev.troupe.process.runtime.Engine;
import dev.troupe.process.time.Alarm;
import dev.troupe.topics.Position;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A link to another node. It lasts as long as one stream. */
final class StreamLink implements Link, Receiver {
  private static final int MESSAGE_TAG = 0;
  private static final long PATIENCE = Duration.ofMillis(4500).toNanos();
  private static final int MOST_OPEN_QUESTIONS = 65_536;

  private record Open(Consumer<Answer> then, Alarm timeout) {}

  private final Stream stream;
  private final Engine engine;
  private final Codec codec;
  private final Listener listener;
  private final Consumer<StreamLink> onEnd;
  private final Input in = new Input();
  private final AtomicLong questions = new AtomicLong();
  private final Map<Long, Open> open = new ConcurrentHashMap<>();
  private volatile @Nullable Long endedAt;
  private volatile boolean peerIsDraining;

  StreamLink(
      Stream stream, Engine engine, Codec codec, Listener listener, Consumer<StreamLink> onEnd) {
    this.stream = stream;
    this.engine = engine;
    this.codec = codec;
    this.listener = listener;
    this.onEnd = onEnd;
  }

  @Override
  public NodeId node() {
    return stream.peer().id();
  }

  @Override
  public boolean send(Lane lane, TopicMessage message) {
    Output out = new Output().writeByte(MESSAGE_TAG);
    codec.encode(message, out);
    return send(lane, out);
  }

  @Override
  public void send(long attachment, Frame frame) {
    send(Lane.LIVE, frame.addressedTo(attachment));
  }

  private boolean send(Lane lane, Output out) {
    return stream.send(lane, Channel.TOPICS, out.array(), 0, out.size());
  }

  @Override
  public void ask(Question question, Consumer<Answer> then) {
    long number = questions.incrementAndGet();
    Runnable giveUp = () -> engine.execute(() -> onAnswer(number, new Answer.Unknown()));
    open.put(number, new Open(then, engine.clock().after(PATIENCE, giveUp)));
    if (open.size() > MOST_OPEN_QUESTIONS || !send(new TopicMessage.Asked(number, question))) {
      giveUp.run();
    }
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
  public void onFrame(byte[] bytes, int offset, int length) {
    try {
      if (in.wrap(bytes, offset, length).readByte() == Frame.TAG) {
        long attachment = in.readLong();
        var position = new Position(in.readLong(), in.readLong());
        byte[] entry = Arrays.copyOfRange(bytes, offset + Frame.HEADER_BYTES, offset + length);
        listener.onFrame(attachment, new Entry(position, entry));
      } else {
        onMessage(codec.decode(in, TopicMessage.class));
      }
    } finally {
      in.release();
    }
  }

  @Override
  public void onEnded(Ending ending) {
    endedAt = engine.nanoTime();
    onEnd.accept(this);
    listener.onEnded(this);
    open.keySet().forEach(number -> engine.execute(() -> onAnswer(number, new Answer.Unknown())));
  }

  private void onMessage(TopicMessage message) {
    switch (message) {
      case TopicMessage.ToRelay toRelay -> listener.onToRelay(toRelay);
      case TopicMessage.ToOwner toOwner -> listener.onToOwner(this, toOwner);
      case TopicMessage.Outcome outcome -> listener.onOutcome(outcome);
      case TopicMessage.Copied copied -> listener.onCopied(copied);
      case TopicMessage.Draining _ -> peerIsDraining = true;
      case TopicMessage.Asked(long number, Question question) ->
          listener.onQuestion(question, answer -> send(new TopicMessage.Answered(number, answer)));
      case TopicMessage.Answered(long number, Answer answer) -> onAnswer(number, answer);
    }
  }

  private void onAnswer(long number, Answer answer) {
    Open asked = open.remove(number);
    if (asked != null) {
      asked.timeout().cancel();
      asked.then().accept(answer);
    }
  }
}
