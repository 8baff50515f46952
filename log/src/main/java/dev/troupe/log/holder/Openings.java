package dev.troupe.log.holder;

import dev.troupe.cluster.protocol.Host;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Gives the rounds of openings their turns. A dead node's names come all at once, and at the seats
 * the commits of all other logs would wait behind them, be late, and become openings too.
 *
 * <p><b>Invariant:</b> the rounds that seats work on weigh little more than {@link #MOST_BYTES},
 * however many wait, and an opening that has begun goes before those that have not. About 30,000
 * begin in a second at most. A line that has lasted for seconds gets up to four times the bytes:
 * round trips are long on a busy cluster, and the logs that wait take no commit at all.
 */
final class Openings {
  private static final int AT_ONCE = 128;
  private static final Duration BETWEEN_BATCHES = Duration.ofMillis(4);
  private static final int MOST_BYTES = 1 << 20;

  private static final long BETWEEN_WIDENINGS = Duration.ofSeconds(2).toNanos();
  private static final int MOST_WIDENINGS = 2;

  /** With larger heads the links or the disks are the limit, and a wider line only waits longer. */
  private static final int SMALL_HEAD_BYTES = 4 << 10;

  /** What a round costs a seat apart from its head. */
  private static final int ROUND_BYTES = 256;

  /** So a few huge heads do not make the small ones open singly. */
  private static final int MOST_EXPECTED_BYTES = MOST_BYTES / 8;

  /** What the last heads weighed says nothing of those that come after so long a pause. */
  private static final long FORGETS_AFTER_NANOS = Duration.ofSeconds(1).toNanos();

  private final Host<?> host;

  /** These two have one turn for each opening at most. */
  private final Queue<Turn> promises = new ArrayDeque<>();

  private final Queue<Turn> commits = new ArrayDeque<>();
  private int begun;
  private long bytes;
  private int expectedBytes = MOST_EXPECTED_BYTES;
  private long lastEndedAt;
  private boolean isDue;
  private long lineBeganAt;

  Openings(Host<?> host) {
    this.host = host;
    lastEndedAt = host.nanoTime();
  }

  /**
   * A promise is answered with a head of unknown size, so it counts as recent heads do. A crowd
   * after a pause begins with a few, which tell.
   */
  Turn toPromise(Runnable start) {
    if (promises.isEmpty()) {
      lineBeganAt = host.nanoTime();
    }
    if (bytes == 0 && promises.isEmpty()) {
      long pause = Math.min(host.nanoTime() - lastEndedAt, FORGETS_AFTER_NANOS);
      expectedBytes =
          Math.max(expectedBytes, (int) (MOST_EXPECTED_BYTES * pause / FORGETS_AFTER_NANOS));
    }
    return add(promises, new Turn(start, 0));
  }

  Turn toCommit(int headBytes, Runnable start) {
    onHead(headBytes);
    return add(commits, new Turn(start, headBytes));
  }

  /** A head of this size was found. */
  private void onHead(int headBytes) {
    expectedBytes += (Math.min(headBytes, MOST_EXPECTED_BYTES) - expectedBytes) / 16;
  }

  private Turn add(Queue<Turn> queue, Turn turn) {
    queue.add(turn);
    beginSoon();
    return turn;
  }

  private void beginSoon() {
    if (!isDue && !(promises.isEmpty() && commits.isEmpty())) {
      isDue = true;
      host.execute(this::beginMore);
    }
  }

  private void beginMore() {
    isDue = false;
    long lasted =
        promises.isEmpty() || expectedBytes > SMALL_HEAD_BYTES ? 0 : host.nanoTime() - lineBeganAt;
    int most = MOST_BYTES << Math.min(MOST_WIDENINGS, lasted / BETWEEN_WIDENINGS);
    while (bytes < most && commits.poll() instanceof Turn next) {
      next.begin(0);
    }
    while (bytes < most && begun < AT_ONCE && promises.poll() instanceof Turn next) {
      if (begun++ == 0) {
        host.schedule(BETWEEN_BATCHES, this::beginBatch);
      }
      next.begin(expectedBytes);
    }
  }

  private void beginBatch() {
    begun = 0;
    beginSoon();
  }

  /** One round's place in the line, and then its share of the bytes. It begins in a later step. */
  final class Turn {
    private final Runnable start;
    private final int sentBytes;
    private int share;
    private boolean isOver;

    private Turn(Runnable start, int sentBytes) {
      this.start = start;
      this.sentBytes = sentBytes;
    }

    /** It may be called again. */
    void end() {
      isOver = true;
      lastEndedAt = host.nanoTime();
      bytes -= share;
      share = 0;
      beginSoon();
    }

    private void begin(int answerBytes) {
      if (!isOver) {
        share = ROUND_BYTES + sentBytes + answerBytes;
        bytes += share;
        start.run();
      }
    }
  }
}
