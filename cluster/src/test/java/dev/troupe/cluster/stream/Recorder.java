package dev.troupe.cluster.stream;

import dev.troupe.cluster.protocol.Lane;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/** Sends numbered frames on a node's streams, and checks every byte of those that arrive. */
public final class Recorder {
  /** The smallest frame: a lane and a number. */
  public static final int HEADER_BYTES = 1 + Long.BYTES;

  private static final byte[] NOISE = new byte[8_191];

  static {
    new SplittableRandom(1).nextBytes(NOISE);
  }

  private final Channel channel;
  private final List<End> ends = new CopyOnWriteArrayList<>();
  private final List<String> violations = new CopyOnWriteArrayList<>();

  public Recorder(Streams streams) {
    this(streams, Channel.PROCESSES);
  }

  public Recorder(Streams streams, Channel channel) {
    this.channel = channel;
    streams.serve(channel, this::open);
  }

  private End open(Stream stream) {
    if (to(stream.peer().name()).stream().anyMatch(end -> end.ending == null)) {
      violations.add("a stream to " + stream.peer().id() + " opened before the last had ended");
    }
    var end = new End(stream);
    ends.add(end);
    return end;
  }

  /** Every stream that there has been to a name, oldest first. */
  public List<End> to(String name) {
    return ends.stream().filter(end -> end.stream.peer().name().equals(name)).toList();
  }

  public boolean hasOpenStreamTo(String name) {
    return to(name).stream().anyMatch(end -> end.ending == null);
  }

  public List<End> all() {
    return ends;
  }

  public List<String> violations() {
    return violations;
  }

  private static byte contentAt(long number, int index) {
    return NOISE[(int) ((number + index) % NOISE.length)];
  }

  /** One end of one stream. */
  public final class End implements Receiver {
    private final Stream stream;
    private final AtomicLongArray sent = new AtomicLongArray(Lane.values().length);
    private final AtomicLongArray received = new AtomicLongArray(Lane.values().length);
    private volatile @Nullable StreamEnding ending;
    private volatile boolean wasOverdue;

    private End(Stream stream) {
      this.stream = stream;
    }

    public boolean send(Lane lane, int length) {
      return send(lane, length, false);
    }

    public boolean sendUnhurried(Lane lane, int length) {
      return send(lane, length, true);
    }

    private synchronized boolean send(Lane lane, int length, boolean unhurried) {
      long number = sent.get(lane.ordinal());
      var frame = ByteBuffer.allocate(length).put((byte) lane.ordinal()).putLong(number);
      while (frame.hasRemaining()) {
        frame.put(contentAt(number, frame.position()));
      }
      boolean accepted =
          unhurried
              ? stream.sendUnhurried(lane, channel, frame.array(), 0, length)
              : stream.send(lane, channel, frame.array(), 0, length);
      sent.addAndGet(lane.ordinal(), accepted ? 1 : 0);
      return accepted;
    }

    @Override
    public void onFrame(byte[] bytes, int offset, int length) {
      if (length < HEADER_BYTES) {
        throw new IllegalArgumentException("it is too short");
      }
      var frame = ByteBuffer.wrap(bytes, offset, length);
      int lane = frame.get();
      long number = frame.getLong();
      boolean intact = true;
      for (int index = HEADER_BYTES; index < length; index++) {
        intact &= bytes[offset + index] == contentAt(number, index);
      }
      if (number != received.get(lane) || !intact || ending != null) {
        violations.add(
            "frame %d came after %d others; intact: %s; ending: %s"
                .formatted(number, received.get(lane), intact, ending));
      }
      received.incrementAndGet(lane);
    }

    @Override
    public void onEnded(StreamEnding why) {
      if (ending != null || stream.isOpen()) {
        violations.add("a stream ended twice, or while it took frames: " + why);
      }
      ending = why;
    }

    @Override
    public void onOverdue() {
      wasOverdue = true;
    }

    public boolean wasOverdue() {
      return wasOverdue;
    }

    public Stream stream() {
      return stream;
    }

    public long sent(Lane lane) {
      return sent.get(lane.ordinal());
    }

    public long received(Lane lane) {
      return received.get(lane.ordinal());
    }

    public boolean hasEnded() {
      return ending != null;
    }

    public StreamEnding ending() {
      return Objects.requireNonNull(ending, "the stream has not ended");
    }
  }
}
