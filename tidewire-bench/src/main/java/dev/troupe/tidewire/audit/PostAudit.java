package dev.troupe.tidewire.audit;

import dev.troupe.tidewire.audit.Findings.Count;
import dev.troupe.tidewire.audit.KnownPosts.Known;
import dev.troupe.tidewire.ledger.Entry.Answer;
import dev.troupe.tidewire.ledger.Entry.Post;
import dev.troupe.tidewire.ledger.Entry.Seat;
import dev.troupe.tidewire.ledger.Entry.Setback;
import dev.troupe.tidewire.workload.Impact;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The hop from client to room: each post is taken once and in order, or its poster is told. */
record PostAudit(
    Impact impact,
    Explanations explanations,
    MembershipAudit members,
    StoredAudit stored,
    Findings findings) {
  /** The longest that a poster waits for an answer. A fault in that time may spoil it. */
  private static final double ANSWERED_WITHIN = 4;

  private static final long A_MOMENT = 1_000_000;

  void check(History room, KnownPosts known) {
    findings.add(Count.ACCEPTED, room.accepted().stream().filter(post -> post.due() >= 0).count());
    for (Post post : room.posts) {
      boolean wentWell = post.answer() == Answer.ACCEPTED && post.setback().first() == Answer.NONE;
      if (post.answer() == Answer.TOO_LATE) {
        findings.violation("A post was refused as too late, though rooms keep every key", post);
      }
      if (!wentWell && isAStrangers(post)) {
        continue;
      }
      if (post.due() >= 0 && isABystanders(post)) {
        findings.addBystandersPost((int) (post.due() / 1e6), post.answer() == Answer.ACCEPTED);
      }
      if (!wentWell) {
        count(post);
        demandExplanation(post);
      }
    }
    checkOrder(room.accepted());
    checkEveryPositionHasAPost(room, stored.withoutTheStored(known.onlySeen()));
  }

  /** Whether its trouble came from a race with the poster's own leave or join. */
  private boolean isAStrangers(Post post) {
    if (post.answer() == Answer.NOT_IN_ROOM) {
      return members.mayBeAStrangers(post);
    }
    Membership poster = members.membership(post.user());
    // A user's other clients hear of a join a moment after the one that asked for it.
    long until = post.answer() == Answer.ACCEPTED ? post.answered() : post.due();
    return post.setback().first() == Answer.UNAVAILABLE
        && !poster.isSurelyInside(post.due() - A_MOMENT, until);
  }

  private void count(Post post) {
    if (post.due() < 0) {
      return;
    }
    Seat seat = post.seat();
    int refused = post.setback().first().isRefusal() ? 1 : 0;
    int failed = hasFailed(post) ? 1 : 0;
    findings.add(Count.REFUSED, refused);
    findings.add(Count.UNCONFIRMED, post.setback().first() == Answer.UNCONFIRMED ? 1 : 0);
    findings.add(Count.FAILED, failed);
    findings.add(Count.SLOW_POSTERS_REFUSED, seat.slow() ? refused : 0);
    if (isABystanders(post)) {
      findings.add(Count.BYSTANDERS_REFUSED, refused);
      findings.add(Count.BYSTANDERS_FAILED, failed);
    }
  }

  /** A post whose author was outside the room all along must not be accepted. */
  private boolean hasFailed(Post post) {
    return post.answer() != Answer.ACCEPTED && !members.isSurelyAStrangers(post);
  }

  private boolean isABystanders(Post post) {
    Seat seat = post.seat();
    return !impact.touchesPath(seat.node(), post.room(), seat.node(), post.due(), post.answered())
        && !impact.touchesReceiver(
            post.user(), seat.slow(), seat.node(), post.due(), post.answered());
  }

  private void demandExplanation(Post post) {
    Setback setback = post.setback();
    boolean mended = post.answer() == Answer.ACCEPTED;
    if (mended && post.due() < 0 && setback.first() == Answer.OVERLOADED) {
      return; // The warm-up is for code that is still too slow.
    }
    double due = post.due() / 1e6;
    if (!explains(post, due) && !explains(post, due + ANSWERED_WITHIN)) {
      findings.violation(
          "No event or overload explains a %s post".formatted(mended ? "retried" : "failed"), post);
    }
  }

  private boolean explains(Post post, double time) {
    return post.setback().first() == Answer.OVERLOADED
        ? explanations.explainsBacklog(post.seat(), time)
        : explanations.explains(post, post.seat(), time, post.setback().cause());
  }

  /**
   * A post that had to wait, or to be sent again, may be overtaken by its connection's later ones.
   */
  private void checkOrder(List<Post> inOrder) {
    record Poster(long epoch, int user, Seat seat, int connection) {}
    Map<Poster, Post> latest = new HashMap<>();
    Post previous = null;
    for (Post post : inOrder) {
      if (!post.setback().delayed()) {
        Post earlier =
            latest.put(new Poster(post.epoch(), post.user(), post.seat(), post.connection()), post);
        if (earlier != null && earlier.due() > post.due()) {
          findings.add(Count.REORDERED, 1);
          findings.violation("P1: a post overtook an earlier one of its client", earlier);
        }
      }
      if (previous != null
          && previous.epoch() == post.epoch()
          && previous.offset() == post.offset()) {
        findings.violation("Two posts were given the same position", post);
      }
      previous = post;
    }
  }

  /**
   * A position that clients saw, and that no poster was told, must be that of an attempt in doubt.
   * Within one epoch a key is published once, so its post must not have been accepted there too.
   * This only counts them. Those that were read back are judged one by one, by {@link StoredAudit}.
   */
  private void checkEveryPositionHasAPost(History room, List<Known> onlySeen) {
    Map<Long, Long> byEpoch =
        onlySeen.stream().collect(Collectors.groupingBy(Known::epoch, Collectors.counting()));
    byEpoch.forEach(
        (epoch, seen) -> {
          long possible =
              room.posts.stream()
                  .filter(post -> post.setback().inDoubt())
                  .filter(post -> post.answer() != Answer.ACCEPTED || post.epoch() != epoch)
                  .count();
          if (seen > possible) {
            stored.suspect();
            if (!explanations.ledgersAreWhole()) {
              return; // Only the room's history can tell. The report says so.
            }
            findings.add(Count.DUPLICATED, seen - possible);
            findings.violation(
                "P1: clients got more posts than were made",
                "room %d, %s".formatted(room.stretches.getFirst().room(), onlySeen.getFirst()));
          }
        });
  }
}
