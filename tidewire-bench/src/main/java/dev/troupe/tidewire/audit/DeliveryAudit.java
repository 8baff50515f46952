package dev.troupe.tidewire.audit;

import dev.troupe.tidewire.audit.Findings.Count;
import dev.troupe.tidewire.audit.KnownPosts.Known;
import dev.troupe.tidewire.ledger.Cause;
import dev.troupe.tidewire.ledger.Entry.Late;
import dev.troupe.tidewire.ledger.Entry.Seat;
import dev.troupe.tidewire.ledger.Entry.Stretch;
import java.util.List;
import java.util.stream.Stream;

/**
 * Sets what one client got in one room, across all its sessions, against all posts of the room.
 *
 * <p>A post that it did not get while its user was a member is <em>missed</em>. That is
 * <em>signalled</em> if a gap covers it, and <em>lost</em> if the client was promised it and never
 * told otherwise. If posts are durable, none may be missed at all.
 */
record DeliveryAudit(
    long skew,
    boolean isDurable,
    KnownPosts posts,
    StoredAudit stored,
    Explanations explanations,
    Findings findings) {
  static final String LATE_SIGNAL = "P2: a signal took more than 5 s";

  /** A post is owed to members who stay this long, and a loss is signalled within it. */
  static final long FIVE_SECONDS = 5_000_000;

  /**
   * Checks one client.
   *
   * @param recordedFrom what it got of posts that were due before this time is not known
   */
  void check(List<Stretch> timeline, List<Fork> forks, Membership membership, long recordedFrom) {
    long[] counts = new long[Count.values().length];
    posts.forEachOutside(
        timeline,
        post -> {
          if (membership.isSurelyInside(post.due(), post.answered() + FIVE_SECONDS)) {
            Count verdict = judgeMissed(timeline, forks, post, recordedFrom);
            counts[verdict.ordinal()]++;
            if (isDurable && verdict != Count.UNAUDITED) {
              findings.violation(
                  "A client missed a durable post" + why(timeline, post), List.of(post, timeline));
              stored.traceMissed(post, timeline, verdict == Count.LOST);
            }
          }
        });
    for (Count kind : List.of(Count.LOST, Count.SIGNALLED, Count.UNPROMISED, Count.UNAUDITED)) {
      findings.add(kind, counts[kind.ordinal()]);
    }
    checkFrom(0, timeline);
    forks.forEach(fork -> checkFrom(fork.first(), fork.timeline()));
  }

  private void checkFrom(int first, List<Stretch> timeline) {
    for (int i = first; i < timeline.size(); i++) {
      Stretch stretch = timeline.get(i);
      checkEpochIsNew(timeline, i);
      if (stretch.isLive() && !stretch.seat().slow()) {
        if (endedInALateSignal(stretch)) {
          findings.violation(LATE_SIGNAL, stretch);
        }
        checkHadCaughtUp(i == 0 ? stretch : timeline.get(i - 1), stretch);
      }
    }
  }

  /** A system that says nothing during a cut, and delivers after it, has not kept P2 either. */
  void check(Late late) {
    posts
        .at(late.epoch(), late.offset())
        .filter(post -> post.answered() + FIVE_SECONDS + skew < lastAwake(late.seat(), late.at()))
        .filter(post -> explanations.isHeldUpByACut(post.answered() / 1e6, late.at() / 1e6))
        .ifPresent(
            _ -> findings.violation("P2: a cut held up a post, and was not signalled", late));
  }

  /** This excuses nothing. It tells a slow recovery from a post that is gone. */
  private static String why(List<Stretch> timeline, Known post) {
    for (Stretch stretch : timeline) {
      if (stretch.epoch() == post.epoch() && stretch.last() >= post.offset()) {
        break;
      } else if (stretch.ended() == Cause.LEFT && stretch.to() > post.due()) {
        return ", as its user left before it had caught up";
      }
    }
    return "";
  }

  private Count judgeMissed(
      List<Stretch> timeline, List<Fork> forks, Known post, long recordedFrom) {
    if (post.due() <= recordedFrom) {
      return Count.UNAUDITED;
    }
    boolean promised = false;
    boolean overdue = false;
    for (int i = 0; i < timeline.size(); i++) {
      Stretch stretch = timeline.get(i);
      promised |= promises(stretch, post);
      overdue |= isOverdue(post, stretch, forks);
      if (stretch.to() + skew < post.due()) {
        promised &= stretch.ended() != Cause.LEFT;
      } else if (stretch.ended().isGap() && i + 1 < timeline.size()) {
        if (isInHole(post, stretch, timeline.get(i + 1))) {
          return Count.SIGNALLED;
        }
      } else if (stretch.ended() == Cause.LEFT || stretch.ended() == Cause.FINISHED) {
        if (overdue || (promised && hadCaughtUp(stretch))) {
          findings.violation(
              "P1: posts were neither delivered nor signalled", List.of(post, stretch));
          return Count.LOST;
        }
        break;
      }
    }
    return Count.UNPROMISED;
  }

  private boolean promises(Stretch stretch, Known post) {
    return stretch.isLive() && stretch.from() + skew < post.due();
  }

  /** A copy says only what the client took along. The killed node knows how the stretch went on. */
  private boolean isOverdue(Known post, Stretch stretch, List<Fork> forks) {
    for (Fork fork : forks) {
      if (fork.copy().equals(stretch)) {
        return fork.own().stream().noneMatch(it -> has(it, post))
            && Stream.concat(fork.own().stream(), Stream.of(fork.openEnd()))
                .anyMatch(it -> isOverdue(post, it));
      }
    }
    return isOverdue(post, stretch);
  }

  /** A client that was told too late was told. That counts once, as a late signal. */
  private boolean isOverdue(Known post, Stretch stretch) {
    return promises(stretch, post) && hadTimeFor(post, stretch) && !endedInALateSignal(stretch);
  }

  private static boolean has(Stretch stretch, Known post) {
    return stretch.epoch() == post.epoch()
        && stretch.after() < post.offset()
        && post.offset() <= stretch.last();
  }

  /** A gap covers only what lies between the client's positions before and after it. */
  private boolean isInHole(Known post, Stretch before, Stretch after) {
    boolean isInOldEpoch = post.epoch() == before.epoch();
    boolean isInNewEpoch = post.epoch() == after.epoch();
    if (isInOldEpoch || isInNewEpoch) {
      return (!isInOldEpoch || post.offset() > before.last())
          && (!isInNewEpoch || post.offset() <= after.after());
    }
    // A whole epoch may have come and gone between the two.
    return before.epoch() != after.epoch()
        && posts.first(before.epoch()).stream().allMatch(old -> mayPrecede(old, post))
        && posts.first(after.epoch()).stream().allMatch(next -> mayPrecede(post, next));
  }

  private boolean mayPrecede(Known one, Known other) {
    return one.due() <= other.answered() + skew;
  }

  /** Whether the client went on being live for over 5 s after the post was accepted. */
  private boolean hadTimeFor(Known post, Stretch live) {
    return !live.seat().slow()
        && post.answered() + FIVE_SECONDS + skew < lastAwake(live.seat(), live.to());
  }

  /** A client that leaves while it is cut off, slow or just woken is not owed the rest. */
  private boolean hadCaughtUp(Stretch last) {
    boolean hadNoTime =
        last.ended() == Cause.LEFT
            && (last.seat().slow() || lastAwake(last.seat(), last.to()) < last.to());
    return last.isLive() && !hadNoTime;
  }

  /** A client cannot see a repeat in an epoch that it has left, so it must never go back to one. */
  private void checkEpochIsNew(List<Stretch> timeline, int index) {
    Stretch stretch = timeline.get(index);
    boolean hasLeft = false;
    for (int i = index - 1; i >= 0 && stretch.last() > stretch.after(); i--) {
      Stretch earlier = timeline.get(i);
      if (hasAskedForAllAgain(timeline, i)) {
        return;
      }
      if (earlier.epoch() != stretch.epoch() || earlier.ended() == Cause.LEFT) {
        hasLeft = true;
      } else if (!hasLeft) {
        return;
      }
      if (earlier.epoch() == stretch.epoch()
          && earlier.last() > Math.max(earlier.after(), stretch.after())
          && earlier.after() < stretch.last()) {
        findings.add(Count.DUPLICATED, 1);
        findings.violation("P1: a client got posts again", List.of(earlier, stretch));
        stored.traceRepeat(
            stretch.user(),
            stretch.epoch(),
            Math.max(earlier.after(), stretch.after()) + 1,
            Math.min(earlier.last(), stretch.last()));
        return;
      }
    }
  }

  /**
   * Whether the client lost its position with its machine here, and signed in once more before it
   * had another. By the protocol that room then begins at the user's join.
   */
  private static boolean hasAskedForAllAgain(List<Stretch> timeline, int index) {
    return timeline.get(index).began() == Cause.FORGOTTEN
        && timeline.subList(index, timeline.size()).stream()
            .takeWhile(stretch -> stretch.last() == Stretch.NO_OFFSET)
            .anyMatch(stretch -> stretch.ended() == Cause.SIGNING_IN);
  }

  private boolean endedInALateSignal(Stretch live) {
    if (!live.ended().isSignal()) {
      return false;
    }
    long oldest =
        posts.firstAfter(live.epoch(), live.last()).map(Known::sent).orElse(Long.MAX_VALUE);
    for (Known first : posts.beginnings()) {
      if (first.epoch() != live.epoch() && first.due() > live.from() + skew) {
        oldest = Math.min(oldest, first.sent());
      }
    }
    return Math.max(oldest, live.from()) < lastAwake(live.seat(), live.to()) - FIVE_SECONDS - skew;
  }

  /** Otherwise a system could end the timing of a sign-in, or of a recovery, by saying so early. */
  private void checkHadCaughtUp(Stretch before, Stretch live) {
    if (live.last() == live.after()) {
      return;
    }
    long oldest =
        explanations.isOverloaded(live.from() / 1e6)
            ? Long.MIN_VALUE
            : lastAwake(live.seat(), live.from()) - FIVE_SECONDS;
    if (before.began() == Cause.SIGNING_IN) {
      oldest = Math.max(oldest, before.from()); // No load or fault excuses an older answer.
    }
    if (posts.at(live.epoch(), live.after() + 1).orElse(null) instanceof Known next
        && next.answered() + skew < oldest) {
      findings.violation("A room was called live before the client had caught up", live);
    }
  }

  private long lastAwake(Seat seat, long time) {
    double awake = explanations.lastAwake(seat.node(), time / 1e6);
    return awake < time / 1e6 ? Math.round(awake * 1e6) : time;
  }
}
