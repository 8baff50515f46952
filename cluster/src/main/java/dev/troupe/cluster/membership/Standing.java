package dev.troupe.cluster.membership;

import dev.troupe.cluster.protocol.Handover;
import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.Versions;
import dev.troupe.cluster.view.View;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's own place in the cluster, and the views that it hands on.
 *
 * <p><b>Invariant:</b> it hands on only released views that hold its incarnation, which were
 * therefore agreed after it started. Once such a view is followed by one without it, it is out. The
 * first waits until the disk has some view, so that no member can wake up as a founder.
 *
 * <p>A node that was removed for its silence is out only after its {@link Handover}, which gets the
 * later views instead.
 */
final class Standing {
  private static final Logger LOG = LoggerFactory.getLogger(Membership.class);

  /** How long it then stays, so that the leader can take it off the list of removed nodes. */
  private static final Duration TELLING_LIMIT = Duration.ofSeconds(10);

  private final NodeId self;
  private final LongSupplier clock;
  private final long repairAfterNanos;
  private final Versions versions;
  private final ConnectedPeers peers;
  private final Handover handover;
  private final Consumer<View> views;
  private final Consumer<String> removed;
  private CompletableFuture<Void> left = new CompletableFuture<>();
  private long published;

  /** Its request to leave. It is done once that is granted, and null after a refusal. */
  private @Nullable CompletableFuture<Void> request;

  private boolean wantsToLeave;

  /** Whether a view has had it as leaving since it last meant to stay. */
  private boolean wasLetGo;

  /** Whether the last view that was handed on had it as leaving, and with no seat left. */
  private boolean wasAboutToGo;

  /** Since when it has been leaving with too few in reach to take its place. */
  private @Nullable Long strandedSince;

  private @Nullable Stage afterRemoval;
  private long removedIn;
  private long lastForHandover;
  private long deadline;
  private @Nullable NodeId turnedAwayFor;
  private long turnedAwaySince;

  Standing(
      Host<?> host,
      MembershipSettings settings,
      ConnectedPeers peers,
      Consumer<View> views,
      Handover handover,
      Consumer<String> removed) {
    self = host.self().id();
    clock = host::nanoTime;
    repairAfterNanos = settings.repairAfter().toNanos();
    versions = settings.versions();
    this.peers = peers;
    this.handover = handover;
    this.views = views;
    this.removed = removed;
  }

  Stage stage() {
    if (afterRemoval != null) {
      return afterRemoval;
    }
    if (published == 0) {
      return Stage.JOINING;
    }
    if (wantsToLeave) {
      return Stage.LEAVING;
    }
    return request != null ? Stage.PREPARING_TO_LEAVE : Stage.MEMBER;
  }

  /** Whether it is a member, or may yet become one. */
  boolean takesPart() {
    return afterRemoval == null;
  }

  /** The number of the last view that was handed on, or 0. */
  long published() {
    return published;
  }

  CompletableFuture<Void> prepareToLeave(View view) {
    if (wantsToLeave) {
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Void> asked = request != null ? request : new CompletableFuture<>();
    request = asked;
    reviewRequest(view);
    return asked;
  }

  /** Grants the request to leave once the leader has, and refuses it if the leader cannot. */
  void reviewRequest(View view) {
    failIfTooFewStay(view);
    CompletableFuture<Void> asked = request;
    if (asked == null || asked.isDone()) {
      return;
    }
    if (!takesPart()) {
      refuse(asked, new IllegalStateException(whyRemoved()));
    } else if (view.holds(self) && view.leaving().contains(self.name())) {
      asked.complete(null);
    } else if (others(view).filter(peers::reaches).count() < Group.HOMES) {
      refuse(asked, tooFew());
    }
  }

  /** The leader calls a node back if one of the three that were to stay has gone meanwhile. */
  private void failIfTooFewStay(View view) {
    boolean isLeaving = view.leaving().contains(self.name());
    wasLetGo = (wasLetGo || isLeaving) && (wantsToLeave || request != null);
    boolean isCalledBack =
        wasLetGo && !isLeaving && view.holds(self) && others(view).count() < Group.HOMES;
    if (isStrandedForLong(view) || (stage() == Stage.LEAVING && isCalledBack)) {
      CompletableFuture<Void> failed = left;
      left = new CompletableFuture<>();
      wantsToLeave = false;
      refuse(failed, tooFew());
    }
  }

  /**
   * The dead stay members while their groups or the voters have no majority. A node that reaches
   * fewer than half may itself be cut off, and its drain may be going on.
   */
  private boolean isStrandedForLong(View view) {
    if (stage() != Stage.LEAVING
        || others(view).filter(peers::reaches).count() >= Group.HOMES
        || !reachesHalfOf(view)) {
      strandedSince = null;
      return false;
    }
    if (strandedSince == null) {
      strandedSince = clock.getAsLong();
    }
    return clock.getAsLong() - strandedSince >= repairAfterNanos;
  }

  private boolean reachesHalfOf(View view) {
    long reached =
        view.members().keySet().stream()
            .filter(name -> name.equals(self.name()) || peers.reaches(name))
            .count();
    return 2 * reached >= view.members().size();
  }

  void stay() {
    if (request != null && request.isDone()) {
      request = null;
    }
  }

  CompletableFuture<Void> leave(View view) {
    boolean isAgreed = wantsToLeave || (request != null && request.isDone());
    if (!isAgreed && others(view).count() < Group.HOMES) {
      return CompletableFuture.failedFuture(tooFew());
    }
    wantsToLeave |= takesPart();
    return left;
  }

  private void refuse(CompletableFuture<Void> asked, IllegalStateException why) {
    request = null;
    asked.completeExceptionally(why);
  }

  /** The other members that mean to stay. */
  private Stream<String> others(View view) {
    return view.members().keySet().stream()
        .filter(name -> !name.equals(self.name()) && !view.leaving().contains(name));
  }

  private IllegalStateException tooFew() {
    return new IllegalStateException(
        ("%s cannot leave: fewer than %d nodes would be left to hold the data. Add one first, or"
                + " bring back those that are away")
            .formatted(self.name(), Group.HOMES));
  }

  void review(Agreements agreements) {
    View known = agreements.known().view();
    View released = agreements.released().view();
    if (afterRemoval != null) {
      continueHandover(agreements.released());
    } else if (released.number() > 0 && !versions.include(released.version())) {
      endWithoutHandover(
          "The cluster speaks version %d, and %s only %d to %d. Run the cluster's release"
              .formatted(released.version(), self, versions.oldest(), versions.newest()));
    } else if (published > 0 && !known.holds(self)) {
      onRemoval(agreements.known());
      continueHandover(agreements.released());
    } else if (released.number() > published && released.holds(self) && agreements.remembers()) {
      if (published == 0) {
        LOG.info("{} is one of {} members", self, released.members().size());
      }
      published = released.number();
      wasAboutToGo =
          released.leaving().contains(self.name())
              && released.groups().stream()
                  .noneMatch(group -> group.places().contains(self.name()));
      handover.onAwaited(
          agreements.released().removed(), Removals.mayStillRun(agreements.released()));
      views.accept(released);
    }
  }

  /**
   * A member has turned this node away, since another start holds its name. If that has replaced
   * the one whose disk this is, the disk may have writes that no member has. A holder that has just
   * lost power seems to answer for a moment, so it takes more than one refusal.
   */
  void onTurnedAway(NodeId holder, NodeId predecessor) {
    if (stage() != Stage.JOINING || holder.equals(predecessor)) {
      return;
    }
    if (!holder.equals(turnedAwayFor)) {
      turnedAwayFor = holder;
      turnedAwaySince = clock.getAsLong();
    } else if (clock.getAsLong() - turnedAwaySince >= MembershipTiming.ABSENT_AFTER.toNanos()) {
      handover.onReplaced();
      endWithoutHandover(
          "%s has the data folder of %s, which was replaced by %s, and that is running"
              .formatted(self, predecessor, holder));
    }
  }

  private void onRemoval(Agreement known) {
    Member namesake = known.view().members().get(self.name());
    if (namesake != null) {
      handover.onReplaced();
    }
    // One that was declared down is not listed either, but may still have had its seats.
    if (wantsToLeave && wasAboutToGo && !known.removed().contains(self)) {
      end("");
    } else if (namesake != null) {
      // The members keep one stream for a name, and that is the namesake's now.
      endWithoutHandover(
          self + " was replaced by a node of the same name at " + namesake.address());
    } else {
      afterRemoval = Stage.HANDING_OVER;
      removedIn = known.number();
      deadline = clock.getAsLong() + Handover.LIMIT.toNanos();
      LOG.warn("{} is no member any more, and hands over what it stores before it exits", self);
      if (!wantsToLeave) {
        handover.onRemoved(whyRemoved());
      }
    }
  }

  private void continueHandover(Agreement released) {
    boolean isLate = clock.getAsLong() - deadline > 0;
    boolean isCurrent = released.number() >= removedIn;
    if (afterRemoval == Stage.HANDED_OVER) {
      if (isLate || !released.removed().contains(self)) {
        end(whyRemoved());
      }
    } else if (afterRemoval == Stage.HANDING_OVER) {
      if (isCurrent && released.view().members().containsKey(self.name())) {
        handover.onReplaced();
        endWithoutHandover(whyRemoved());
      } else if (isLate) {
        LOG.error("{} could not hand over, and may have the only copies of some writes", self);
        endWithoutHandover(whyRemoved());
      } else if (lastForHandover > 0 && handover.isDone()) {
        LOG.info("{} has handed over all that it stores", self);
        afterRemoval = Stage.HANDED_OVER;
        deadline = clock.getAsLong() + TELLING_LIMIT.toNanos();
      } else if (isCurrent && released.number() > lastForHandover) {
        lastForHandover = released.number();
        handover.onView(released.view());
      }
    }
  }

  private String whyRemoved() {
    return self + " was removed from the cluster while out of reach; restart it to join again";
  }

  /** Whoever hears that a node has left may destroy its disk, so here the leave must fail. */
  private void endWithoutHandover(String reason) {
    wantsToLeave = false;
    left.completeExceptionally(
        new IllegalStateException(
            "%s has not handed over, and may have the only copies of some writes. Keep its data folder. %s"
                .formatted(self.name(), reason)));
    end(reason);
  }

  private void end(String reason) {
    afterRemoval = Stage.OUT;
    left.complete(null);
    if (wantsToLeave) {
      LOG.info("{} has left the cluster", self);
    } else {
      LOG.error(reason);
      removed.accept(reason);
    }
  }
}
