package dev.troupe.tidewire.audit;

import dev.troupe.tidewire.audit.AcceptedPosts.Missed;
import dev.troupe.tidewire.audit.Findings.Count;
import dev.troupe.tidewire.ledger.Cause;
import dev.troupe.tidewire.ledger.Entry.Change;
import dev.troupe.tidewire.ledger.Entry.Outage;
import dev.troupe.tidewire.ledger.Entry.Stray;
import dev.troupe.tidewire.ledger.Entry.Stretch;
import java.util.stream.LongStream;

/** The two ends of each stretch: whatever it lacks there was not owed, or was signalled in time. */
record DeliveryAudit(long skew, Explanations explanations, Findings findings) {
  static final String LATE_SIGNAL = "P2: a signal took more than 5 s";

  /** A post is owed to sessions that stay this long, and a loss is signalled within it. */
  private static final long FIVE_SECONDS = 5_000_000;

  void check(History room, AcceptedPosts accepted) {
    for (Stretch stretch : room.stretches) {
      check(room, accepted, stretch);
    }
    for (Outage outage : room.outages) {
      check(accepted, outage);
    }
    for (Stray stray : room.strays) {
      if (room.changes(stray.user()).isEmpty()) {
        findings.violation("A post reached a user who was never in its room", stray);
      }
    }
  }

  private void check(History room, AcceptedPosts accepted, Stretch stretch) {
    long from = stretch.from() + skew;
    long owedUntil = owedUntil(room, stretch);
    if (stretch.first() != 0) {
      lose(accepted.before(stretch, from, owedUntil), stretch);
    }
    if (!stretch.ended().isSignal()) {
      lose(accepted.after(stretch, from, owedUntil), stretch);
      return;
    }
    findings.add(Count.SIGNALLED, accepted.after(stretch, from, stretch.to()).count());
    if (accepted.after(stretch, from, owedUntil).count() > 0
        && !stretch.seat().slow()
        && !explanations.isOverloaded(stretch.to() / 1e6)) {
      findings.violation(LATE_SIGNAL, stretch);
    }
  }

  private void check(AcceptedPosts accepted, Outage outage) {
    findings.add(Count.SIGNALLED, accepted.dueBetween(outage.from(), outage.to()).count());
    if (outage.cause().isSignal()
        && !explanations.explains(outage, outage.seat(), outage.from() / 1e6, outage.cause())) {
      findings.violation("No event or overload explains the signal " + outage.cause(), outage);
    }
    if (outage.ended() == Cause.FINISHED) {
      findings.violation("A room was still not live for a session when the run ended", outage);
    }
  }

  private long owedUntil(History room, Stretch stretch) {
    if (stretch.ended() == Cause.FINISHED) {
      return Long.MAX_VALUE;
    }
    long end = stretch.ended() == Cause.LEFT ? askedToLeave(room, stretch) : stretch.to();
    long awake = Math.round(explanations.lastAwake(stretch.seat().node(), end / 1e6) * 1e6);
    return awake - FIVE_SECONDS - skew;
  }

  /** A slow session hears of a leave long after it, when later ones may have been asked for. */
  private long askedToLeave(History room, Stretch stretch) {
    LongStream leaves =
        room.changes(stretch.user()).stream()
            .filter(change -> !change.join() && change.asked() <= stretch.to() + skew)
            .mapToLong(Change::asked);
    return (stretch.seat().slow() ? leaves.min() : leaves.max()).orElse(stretch.to());
  }

  private void lose(Missed missed, Stretch stretch) {
    if (missed.count() > 0) {
      findings.add(Count.LOST, missed.count());
      findings.violation(
          "P1: posts were neither delivered nor signalled",
          "%d from %d µs on, in %s".formatted(missed.count(), missed.oldest(), stretch));
    }
  }
}
