package dev.troupe.log.holder;

import dev.troupe.cluster.protocol.Host;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.IntSupplier;

/**
 * Gives {@linkplain RecordRound rounds of records} their turns. A dead node's users all ask at
 * once, and at the seats the commits of every log would wait behind them. Here they wait where they
 * can still be cancelled.
 */
final class RecordLine {
  private static final int MOST_BYTES = 1 << 20;

  /** So that a crowd which has given up does not make one step long. */
  private static final int PER_STEP = 1024;

  private final Host<?> host;
  private final IntSupplier atOnce;

  /** The askers bound it. */
  private final Queue<RecordRound> waiting = new ArrayDeque<>();

  private int running;
  private long bytes;
  private boolean isDue;

  private RecordLine(Host<?> host, IntSupplier atOnce) {
    this.atOnce = atOnce;
    this.host = host;
  }

  /** No commit waits behind these. A crowd must get through, also if a slow seat takes a second. */
  static RecordLine ofReads(Host<?> host) {
    return new RecordLine(host, () -> 8192);
  }

  /** What waits at each seat stays the same in a large cluster, whose rounds take longer. */
  static RecordLine ofWrites(Host<?> host, IntSupplier nodes) {
    return new RecordLine(host, () -> 64 * Math.max(8, nodes.getAsInt()));
  }

  void add(RecordRound round) {
    waiting.add(round);
    beginSoon();
  }

  void onTurnOver(RecordRound round) {
    running--;
    bytes -= round.sentBytes();
    beginSoon();
  }

  private boolean mayBegin() {
    return !waiting.isEmpty() && running < atOnce.getAsInt() && bytes < MOST_BYTES;
  }

  private void beginSoon() {
    if (!isDue && mayBegin()) {
      isDue = true;
      host.execute(this::beginMore);
    }
  }

  private void beginMore() {
    for (int i = 0; i < PER_STEP && mayBegin(); i++) {
      RecordRound next = waiting.remove();
      if (next.begin()) {
        running++;
        bytes += next.sentBytes();
      }
    }
    isDue = false;
    beginSoon();
  }
}
