package dev.troupe.tidewire.audit;

import dev.troupe.tidewire.audit.KnownPosts.Known;
import dev.troupe.tidewire.ledger.Cause;
import dev.troupe.tidewire.ledger.Entry.Stretch;
import java.util.List;

/**
 * Checks that one client reads a room only as far back as its user's join allows, and that it is
 * denied its position only if that user has left and joined again.
 *
 * <p>A session hears of a leave a little late, and reads on until then. So a post that was
 * published while the user was outside may reach a client only if it has neither been told of that
 * leave nor signed in since.
 */
record JoinAudit(long skew, KnownPosts posts, Explanations explanations, Findings findings) {
  private static final long LONG_AGO = Long.MIN_VALUE / 2;
  private static final long NEVER = Long.MAX_VALUE / 2;

  /** Checks one client from its stretch {@code first} on. All its user's changes must be known. */
  void check(List<Stretch> timeline, int first, Membership membership) {
    long signedIn = LONG_AGO;
    long heardOfRoom = LONG_AGO;
    // The client has been told of each leave before this time, by a notice or by a gap.
    long toldUpTo = LONG_AGO;
    // The same without a leave that the client only inferred from a sign-in, and then read up to.
    long noticedUpTo = LONG_AGO;
    Cause before = Cause.LEFT;
    for (int i = 0; i < timeline.size(); i++) {
      Stretch stretch = timeline.get(i);
      noticedUpTo = stretch.isLive() ? toldUpTo : noticedUpTo;
      signedIn = stretch.began() == Cause.SIGNING_IN ? stretch.from() : signedIn;
      heardOfRoom = before == Cause.LEFT ? stretch.from() : heardOfRoom;
      if (i >= first) {
        checkPosts(stretch, membership, Math.max(signedIn, toldUpTo), heardOfRoom);
      }
      before = stretch.ended();
      boolean isMovedOn = before == Cause.INVALID_POSITION || before == Cause.REJOINED;
      if (before == Cause.LEFT || isMovedOn) {
        long left = membership.nextLeave(noticedUpTo).orElse(NEVER);
        long rejoined = membership.nextJoin(left).orElse(NEVER);
        if (i >= first && isMovedOn && rejoined > stretch.to() + skew) {
          findings.violation("A position was denied to a user who had not joined again", stretch);
        }
        toldUpTo = left <= stretch.to() + skew ? rejoined : toldUpTo;
        boolean goesOn =
            i + 1 < timeline.size() && continuesAnOmittedRoom(stretch, timeline.get(i + 1));
        noticedUpTo = goesOn ? noticedUpTo : toldUpTo;
      }
    }
  }

  private static boolean continuesAnOmittedRoom(Stretch omitted, Stretch next) {
    return omitted.ended() == Cause.LEFT
        && !omitted.isLive()
        && next.epoch() == omitted.epoch()
        && next.after() == omitted.last();
  }

  /** The client must know of every leave that was acknowledged before {@code informed}. */
  private void checkPosts(Stretch stretch, Membership membership, long informed, long heardOfRoom) {
    for (long offset = stretch.after() + 1; offset <= stretch.last(); offset++) {
      Known post = posts.at(stretch.epoch(), offset).orElseThrow();
      if (membership.isSurelyInside(post.due(), stretch.to())) {
        return;
      }
      // In calm, no client hears of one membership only when it is over.
      boolean isOfALaterJoin =
          post.answered() < heardOfRoom
              && !stretch.seat().slow()
              && explanations.isCalm(post.answered() / 1e6);
      long since = isOfALaterJoin ? post.due() : Math.min(informed, post.due());
      if (membership.isSurelyOutside(since, post.answered())) {
        findings.violation("A client got a post from before its join", List.of(post, stretch));
        return;
      }
    }
  }
}
