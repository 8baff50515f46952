package dev.troupe.tidewire.chat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Sheds load where it enters a node. That keeps the queues short, and short queues keep the node
 * fast. It has two signs of overload, and a hiccup trips neither:
 *
 * <ul>
 *   <li><em>Every</em> post has waited too long for its session, for a while. Then late posts are
 *       refused until none has come for as long.
 *   <li>Too many posts await their room's answer. That shows the queues in the network and on other
 *       nodes, which no session can see. A post counts for a second at most, so that neither a dead
 *       room nor a dead session holds on to its place.
 * </ul>
 *
 * <p>All sessions and rooms share one. It takes no lock: a race misjudges a few posts.
 */
final class Admission {
  /** About a sixth of a second of a node's best rate. */
  static final int MOST_OPEN = 16_384;

  /** A long post counts as several, or the open ones would congest the streams between nodes. */
  static final int CHARACTERS_A_PLACE = 512;

  private static final long LATE = Duration.ofMillis(20).toNanos();
  private static final long A_WHILE = Duration.ofMillis(500).toNanos();
  private static final long STALE = Duration.ofSeconds(1).toNanos();

  /** On a quiet node, two late posts far apart prove nothing. */
  private static final int EVIDENCE = 100;

  /** The open posts of this while and of the one before. */
  private record Open(long since, AtomicInteger recent, AtomicInteger older) {
    int count() {
      return recent.get() + older.get();
    }
  }

  private volatile Open open;
  private volatile int lateInARow;
  private volatile long lateSince;
  private volatile boolean shedding;
  private volatile long lastRefusal;

  Admission(long now) {
    open = new Open(now, new AtomicInteger(), new AtomicInteger());
  }

  /** Null if the post is refused. Otherwise run the result when it has been answered. */
  @Nullable Runnable admit(Request.Post post, long now) {
    Open posts = openAt(now);
    if (isTooLate(post.madeAt(), now) || posts.count() >= MOST_OPEN) {
      return null;
    }
    int places = 1 + post.text().length() / CHARACTERS_A_PLACE;
    posts.recent.addAndGet(places);
    return () -> posts.recent.addAndGet(-places);
  }

  /** Whether queues are building up, though perhaps only for a moment. */
  boolean isStrained(long now) {
    return openAt(now).count() > MOST_OPEN / 8 || (shedding && now - lastRefusal < A_WHILE);
  }

  private boolean isTooLate(long madeAt, long now) {
    if (now - madeAt <= LATE) {
      if (lateInARow != 0) {
        lateInARow = 0;
      }
      return false;
    }
    int earlier = lateInARow;
    if (earlier == 0) {
      lateSince = now;
    }
    lateInARow = Math.min(EVIDENCE, earlier + 1);
    shedding =
        (shedding && now - lastRefusal < A_WHILE)
            || (earlier == EVIDENCE && now - lateSince > A_WHILE);
    if (shedding) {
      lastRefusal = now;
    }
    return shedding || now - madeAt >= STALE;
  }

  private Open openAt(long now) {
    Open latest = open;
    long age = now - latest.since;
    if (age >= A_WHILE) {
      var older = age < 2 * A_WHILE ? latest.recent : new AtomicInteger();
      latest = new Open(now, new AtomicInteger(), older);
      open = latest;
    }
    return latest;
  }
}
