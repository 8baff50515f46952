package dev.troupe.topics.wire;

import dev.troupe.cluster.protocol.Lane;
import dev.troupe.cluster.stream.Stream;
import dev.troupe.process.WorkClass;
import dev.troupe.process.runtime.Engine;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The answers of one sort that wait for one lane of a stream. Each is sent in its turn, on a
 * worker, and the oldest is first. A topic has one here at most, except for lists, which are
 * bounded in bytes. Thread-safe.
 *
 * <p>Each time that the lane has been clear they get a share of it, even if other senders have
 * filled it again by then. So they neither starve nor flood the lane.
 */
final class AnswerTurns {
  private static final int MOST_A_STEP = 256;

  /** About what goes with an answer's payload. */
  private static final int ENVELOPE_BYTES = 64;

  private final Stream stream;
  private final Lane lane;
  private final Engine engine;
  private final int shareBytes;
  private final Queue<Link.Turn> waiting = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isDue = new AtomicBoolean();

  AnswerTurns(Stream stream, Lane lane, Engine engine) {
    this.stream = stream;
    this.lane = lane;
    this.engine = engine;
    shareBytes = lane == Lane.LIVE ? 1 << 20 : 256 << 10;
  }

  void add(Link.Turn turn) {
    waiting.add(turn);
    ensureDue();
  }

  private void ensureDue() {
    if (!waiting.isEmpty() && isDue.compareAndSet(false, true)) {
      stream.whenClear(lane, () -> serveSoon(shareBytes));
    }
  }

  private void serveSoon(long share) {
    engine.execute(WorkClass.LIVE, () -> serve(share));
  }

  private void serve(long share) {
    long left = share;
    try {
      Link.Turn turn;
      for (int count = 0;
          count < MOST_A_STEP && left > 0 && (turn = waiting.poll()) != null;
          count++) {
        left -= ENVELOPE_BYTES + turn.take();
      }
    } finally {
      if (left > 0 && !waiting.isEmpty()) {
        serveSoon(left);
      } else {
        isDue.set(false);
        ensureDue();
      }
    }
  }
}
