package dev.troupe.log.holder;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.view.Group;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;

/**
 * Gives {@linkplain RecordRound rounds of records} their turns. A dead node's users all ask at
 * once, and at the seats the commits of every log would wait behind them. Here they wait where they
 * can still be cancelled.
 *
 * <p><b>Invariant: the answers that are on their way to the askers take no more than this line's
 * credit, and one round's.</b> A small request can have a huge answer, so each round tells the
 * seats how large a record it takes, and holds that much until its asker has the result. A seat
 * with a larger record tells only its size. That goes for this node's own seat too.
 */
public final class RecordLine {
  /** Larger records have a line of their own, so that they hold up no small ones. */
  static final int LARGEST_SMALL = 64 << 10;

  private static final int LEAST_ALLOWANCE = 512;

  /** The rounds that are open share this, so that in calm a small record needs no second trip. */
  private static final int SPARE_BYTES = 256 << 10;

  private static final int MOST_SENT_BYTES = 1 << 20;

  /** A seat lets no more of its answers wait for one stream. */
  private static final long MOST_LARGE_BYTES = Group.HOMES * (4L << 20);

  /** So that a crowd which has given up does not make one step long. */
  private static final int PER_STEP = 1024;

  /** What one round holds of the credit. */
  public final class Credit {
    private final long bytes;

    private Credit(long bytes) {
      this.bytes = bytes;
      held.addAndGet(bytes);
    }

    /** Call it once, on any thread. {@code steps} runs a step of the holder. */
    public void giveBack(Executor steps) {
      long left = held.addAndGet(-bytes);
      if (left < credit && left + bytes >= credit) {
        steps.execute(RecordLine.this::beginSoon);
      }
    }
  }

  private final Host<?> host;
  private final IntSupplier atOnce;
  private final long credit;
  private final AtomicLong held = new AtomicLong();

  /** The askers bound it. */
  private final Deque<RecordRound> waiting = new ArrayDeque<>();

  private int running;
  private long sentBytes;
  private int usualBytes;
  private boolean isDue;

  private RecordLine(Host<?> host, IntSupplier atOnce, long credit) {
    this.atOnce = atOnce;
    this.host = host;
    this.credit = credit;
  }

  /** No commit waits behind these. A crowd must get through, also if a slow seat takes a second. */
  static RecordLine ofReads(Host<?> host, long allCredit) {
    return new RecordLine(host, () -> 8192, allCredit / 2);
  }

  /** What waits at each seat stays the same in a large cluster, whose rounds take longer. */
  static RecordLine ofWrites(Host<?> host, IntSupplier nodes, long allCredit) {
    return new RecordLine(host, () -> 64 * Math.max(8, nodes.getAsInt()), allCredit / 4);
  }

  /** For the reads and promises of records that are known to be large. */
  static RecordLine ofLarge(Host<?> host, long allCredit) {
    return new RecordLine(host, () -> Integer.MAX_VALUE, Math.min(MOST_LARGE_BYTES, allCredit / 4));
  }

  void add(RecordRound round) {
    waiting.add(round);
    beginSoon();
  }

  /** It has waited for its turn once. */
  void addAhead(RecordRound round) {
    waiting.addFirst(round);
    beginSoon();
  }

  /** How large a record a round should take that knows nothing of its own. */
  int allowance() {
    int spare = SPARE_BYTES / (16 + running + waiting.size());
    return Math.clamp(Math.max(2 * usualBytes, spare), LEAST_ALLOWANCE, LARGEST_SMALL);
  }

  void onFound(int bytes) {
    if (bytes <= LARGEST_SMALL) {
      usualBytes += (bytes - usualBytes) / 16;
    }
  }

  /** For a record of that size from each seat that is asked, and later for its decoded form. */
  Credit hold(int recordBytes) {
    return new Credit((long) Group.HOMES * recordBytes);
  }

  void onTurnOver(RecordRound round) {
    running--;
    sentBytes -= round.sentBytes();
    beginSoon();
  }

  private boolean mayBegin() {
    return !waiting.isEmpty()
        && running < atOnce.getAsInt()
        && sentBytes < MOST_SENT_BYTES
        && held.get() < credit;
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
        sentBytes += next.sentBytes();
      }
    }
    isDue = false;
    beginSoon();
  }
}
