package dev.troupe.cluster.stream;

import java.util.Collection;

/**
 * Keeps the times that it takes to notice two cuts from adding up.
 *
 * <p>Say that node A passes on to C what it gets from B. The link from B to A is cut, and just
 * before A would have told C so, the link from A to C. Then C would learn of it only after two
 * waits of 3 s. So A warns all its peers as soon as B has been silent for a while, and a peer that
 * falls silent after a warning is <i>overdue</i> in half the usual time. No stream ends because of
 * that.
 *
 * <p>Invariant: whenever the second cut comes, within 5 s of the first C has had A's news, has lost
 * A, or has found A overdue. If the warning does not get through, the second cut came so early that
 * the usual wait is enough.
 */
final class CutWarnings {
  private long warnUntil;
  private long warnedAt;

  CutWarnings(long now) {
    warnUntil = now;
    warnedAt = now - Timing.PING;
  }

  void tick(Collection<OpenStream> streams, long now) {
    for (OpenStream stream : streams) {
      stream.checkOverdue(now);
      if (stream.unansweredFor(now) > Timing.WARNING) {
        warnUntil = now + Timing.PASSING_ON;
      }
    }
    if (warnUntil - now > 0 && now - warnedAt >= Timing.PING) {
      warnedAt = now;
      streams.forEach(OpenStream::warn);
    }
  }
}
