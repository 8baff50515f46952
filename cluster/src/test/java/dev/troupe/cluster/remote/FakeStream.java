package dev.troupe.cluster.remote;

import dev.troupe.cluster.protocol.Lane;
import dev.troupe.cluster.stream.Channel;
import dev.troupe.cluster.stream.Receiver;
import dev.troupe.cluster.stream.Stream;
import dev.troupe.cluster.stream.StreamEnding;
import dev.troupe.cluster.view.Member;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One end of a stream, whose frames move only when the test's thread moves them. */
final class FakeStream implements Stream {
  final Receiver receiver;

  private final Member peer;
  private final Deque<byte[]> frames = new ArrayDeque<>();
  private final List<Runnable> waiting = new ArrayList<>();
  private boolean open = true;
  private boolean told;
  private boolean congested;
  private int sent;

  FakeStream(TestNode owner, Member peer) {
    this.peer = peer;
    this.receiver = owner.open(this);
  }

  /** Moves one frame to the other end, and says whether there was one. */
  boolean moveTo(FakeStream other) {
    byte[] frame = take();
    if (frame != null && other.isOpen()) {
      other.receiver.onFrame(frame, 0, frame.length);
    }
    return frame != null;
  }

  /** Ends this end, as its network's thread would. */
  void finish() {
    end("cut");
    setCongested(false);
    if (!told) {
      told = true;
      receiver.onEnded(new StreamEnding(StreamEnding.Cause.SILENT, "cut"));
    }
  }

  synchronized int framesSent() {
    return sent;
  }

  synchronized void setCongested(boolean congested) {
    this.congested = congested;
    if (!congested) {
      waiting.forEach(Runnable::run);
      waiting.clear();
    }
  }

  synchronized byte @Nullable [] take() {
    return frames.poll();
  }

  @Override
  public Member peer() {
    return peer;
  }

  @Override
  public synchronized boolean send(
      Lane lane, Channel channel, byte[] bytes, int offset, int length) {
    sent++;
    return open && frames.add(Arrays.copyOfRange(bytes, offset, offset + length));
  }

  @Override
  public long backlog(Lane lane) {
    return 0;
  }

  @Override
  public synchronized boolean isCongested(Lane lane) {
    return congested;
  }

  @Override
  public synchronized void whenClear(Lane lane, Runnable task) {
    waiting.add(task);
    setCongested(congested);
  }

  @Override
  public synchronized boolean isOpen() {
    return open;
  }

  @Override
  public synchronized void end(String reason) {
    open = false;
    frames.clear();
  }
}
