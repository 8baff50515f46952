package dev.troupe.tidewire.audit;

import dev.troupe.tidewire.audit.Findings.Count;
import dev.troupe.tidewire.ledger.Entry.Answer;
import dev.troupe.tidewire.ledger.Entry.Post;
import dev.troupe.tidewire.ledger.Entry.Stretch;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The hop from session to room: each post is taken once and in order, or its poster is told. */
record PostAudit(Explanations explanations, MembershipAudit members, Findings findings) {
  /** The longest that a poster waits for an answer. A fault in that time may spoil it. */
  private static final double ANSWERED_WITHIN = 4;

  void check(History room, AcceptedPosts accepted) {
    findings.add(
        Count.ACCEPTED, accepted.inOrder().stream().filter(post -> post.due() >= 0).count());
    room.posts.stream()
        .filter(post -> post.answer() != Answer.ACCEPTED)
        .forEach(post -> checkFailure(post));
    checkOrder(accepted.inOrder());
    if (explanations.ledgersAreWhole()) {
      checkEveryNumberHasAPost(room, accepted);
    }
  }

  private void checkFailure(Post post) {
    boolean turnedAway = post.answer() == Answer.NOT_IN_ROOM || post.answer() == Answer.UNAVAILABLE;
    if (turnedAway && members.mayBeAStrangers(post)) {
      return; // It raced with the poster's own leave.
    }
    if (post.due() >= 0) {
      findings.add(post.answer().isRefusal() ? Count.REFUSED : Count.UNCONFIRMED, 1);
    }
    double due = post.due() / 1e6;
    if (post.answer() != Answer.OVERLOADED
        && !explanations.explains(post, post.seat(), due, post.cause())
        && !explanations.explains(post, post.seat(), due + ANSWERED_WITHIN, post.cause())) {
      findings.violation("No event or overload explains a failed post", post);
    }
  }

  private void checkOrder(List<Post> inOrder) {
    record Poster(int node, int user, int session) {}
    Map<Poster, Post> latest = new HashMap<>();
    long number = 0;
    for (Post post : inOrder) {
      Post earlier = latest.put(new Poster(post.seat().node(), post.user(), post.session()), post);
      if (earlier != null && earlier.due() > post.due()) {
        findings.add(Count.REORDERED, 1);
        findings.violation("P1: a post overtook an earlier one of its session", earlier);
      }
      if (post.number() == number) {
        findings.violation("Two posts were given the same number", post);
      }
      number = post.number();
    }
  }

  /** A number that sessions saw and no poster was told must be that of an unconfirmed post. */
  private void checkEveryNumberHasAPost(History room, AcceptedPosts accepted) {
    long spare =
        room.posts.stream()
            .filter(post -> post.answer() != Answer.ACCEPTED && !post.answer().isRefusal())
            .count();
    long covered = 0;
    room.stretches.sort(Comparator.comparingLong(Stretch::first));
    for (Stretch stretch : room.stretches) {
      long first = Math.max(stretch.first(), covered + 1);
      if (first <= stretch.last()) {
        spare -= stretch.last() - first + 1 - accepted.numbered(first, stretch.last());
        covered = stretch.last();
      }
    }
    if (spare < 0) {
      findings.add(Count.DUPLICATED, -spare);
      findings.violation(
          "P1: sessions got more posts than were made", "room " + room.stretches.getFirst().room());
    }
  }
}
