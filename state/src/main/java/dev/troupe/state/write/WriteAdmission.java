package dev.troupe.state.write;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.process.WorkClass;
import dev.troupe.state.State;
import dev.troupe.state.WriteOutcome.Why;
import dev.troupe.state.author.Author;
import dev.troupe.state.crdt.Omissions;
import dev.troupe.state.peer.OnDemandTimer;
import dev.troupe.state.time.StateTiming;
import dev.troupe.state.write.Attempt.Stage;
import dev.troupe.state.write.Mutation.*;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets mutations start: in program order, and only so many at a time that the replicas' queues stay
 * short. A burst waits here, where it can still be refused, and not on other nodes.
 *
 * <p>Presence has a line of its own, so that a crowd of processes that come back after a fault does
 * not hold up other writes.
 *
 * <p>Invariant: each mutation has its outcome within {@link State#WRITE_DEADLINE} of being made,
 * wherever it spends that time. A delta that is under way by then keeps its turn and its place in
 * the window until its delivery ends, so the deadline weakens neither the order nor the bound.
 */
public final class WriteAdmission {
  private static final int WINDOW = 2048;

  /**
   * What is in flight stands in queues ahead of other writes, so beside those presence has less.
   */
  private static final int SHARED_PRESENCE_WINDOW = 512;

  /**
   * Where answers are slow, as after the loss of a zone, that window would take minutes over a
   * crowd. So much may start in each beat all the same, which is 40,000 entries a second: more than
   * a node can sign in.
   */
  private static final int PRESENCE_A_BEAT = 8192;

  /** Enough for that rate while an answer takes 0.4 s. */
  private static final int MOST_PRESENCE = 2 * PRESENCE_A_BEAT;

  private static final Duration BETWEEN_CHECKS = Duration.ofMillis(50);

  private final Host<?> host;
  private final Mutator mutator;
  private final ProgramOrder order = new ProgramOrder();
  private final Attempt.Listener progress = new Progress();
  private final OnDemandTimer check;

  /** Those whose deadline has yet to come, the oldest first. */
  private final SequencedSet<Attempt> open = new LinkedHashSet<>();

  private final PresenceLine presence;
  private final Deque<Attempt> others = new ArrayDeque<>();
  private int runningPresence;
  private int runningOthers;
  private boolean starting;
  private long beatBeganAt;
  private int presenceInThisBeat;

  /** Callers bound the number of mutations. */
  public WriteAdmission(Host<?> host, Mutator mutator) {
    this.host = host;
    this.mutator = mutator;
    check = new OnDemandTimer(host, BETWEEN_CHECKS, this::endOverdue);
    presence = new PresenceLine(host, this::startDue);
    beatBeganAt = host.nanoTime();
  }

  private void countRunning(Attempt attempt, int sign) {
    if (attempt.mutation.isPresence()) {
      runningPresence += sign * attempt.mutation.weight();
    } else {
      runningOthers += sign * attempt.mutation.weight();
    }
  }

  private final class Progress implements Attempt.Listener {
    @Override
    public void onNextPart(Attempt attempt) {
      attempt.madeAt = host.nanoTime();
      open.addLast(attempt);
    }

    @Override
    public void onFinished(Attempt attempt) {
      open.remove(attempt);
      countRunning(attempt, -1);
      if (attempt.turn != null) {
        order.leave(attempt.turn);
      }
      startDue();
    }
  }

  /**
   * Carries out a mutation, and calls {@code done} once.
   *
   * @param author the entity that made it, if one did
   * @param madeAt by the host's clock
   */
  public void submit(
      Mutation mutation,
      @Nullable Author author,
      long madeAt,
      WorkClass madeIn,
      Consumer<MutationEnding> done) {
    var attempt = new Attempt(mutation, author, madeAt, progress, done);
    attempt.mayGather = madeIn == WorkClass.RECOVERY && mutator.knowsShards();
    open.add(attempt);
    check.set();
    attempt.turn = enter(mutation);
    if (attempt.turn == null) {
      awaitToken(attempt);
    } else {
      attempt.turn.whenDue(() -> awaitToken(attempt));
    }
    startDue();
  }

  private ProgramOrder.@Nullable Turn enter(Mutation mutation) {
    return switch (mutation) {
      case Add(var key, var places, var _, var _) ->
          order.enter(key, places.size() == 1 ? Omissions.leafOf(places.getFirst()) : null, true);
      case Increment(var key, var place, var _, var _) ->
          order.enter(key, Omissions.leafOf(place), true);
      case Replace(var key, var place, var _, var _, var _, var _) ->
          order.enter(key, Omissions.leafOf(place), false);
      case Remove(var key, var scope, var _, var isLeaf, var _, var _, var _) ->
          order.enter(key, isLeaf ? scope : null, false);
      // These observe nothing, so among themselves it is enough that they start in order.
      case Track track -> order.enter(track.key(), track.root(), true);
      case Untrack untrack -> order.enter(untrack.key(), untrack.root(), true);
      case Resend _ -> null;
    };
  }

  private void awaitToken(Attempt attempt) {
    Author author = attempt.author;
    if (author == null || author.token() != 0 || attempt.isTold() || !author.holdsName()) {
      attempt.stage = Stage.DUE;
      attempt.dueAt = host.nanoTime();
      if (attempt.mutation.isPresence()) {
        presence.add(mutator.shardOf(attempt.mutation), attempt);
      } else {
        others.add(attempt);
      }
      return;
    }
    attempt.stage = Stage.AWAITING_TOKEN;
    author.drawToken(
        () ->
            host.execute(
                () -> {
                  awaitToken(attempt);
                  startDue();
                }));
  }

  private void startDue() {
    if (starting) {
      return;
    }
    starting = true;
    while (true) {
      if (runningOthers < WINDOW && !others.isEmpty()) {
        start(others.remove());
      } else if (presence.hasDue() && hasRoomForPresence()) {
        for (Attempt attempt : presence.takeDue()) {
          presenceInThisBeat += attempt.mutation.weight();
          start(attempt);
        }
        mutator.sendPresence();
      } else {
        break;
      }
    }
    starting = false;
  }

  private boolean hasRoomForPresence() {
    long now = host.nanoTime();
    if (now - beatBeganAt >= StateTiming.PRESENCE_BEAT.toNanos()) {
      beatBeganAt = now;
      presenceInThisBeat = 0;
    }
    if (presenceInThisBeat < PRESENCE_A_BEAT) {
      return runningPresence < MOST_PRESENCE;
    }
    return runningPresence < (runningOthers > 0 ? SHARED_PRESENCE_WINDOW : WINDOW);
  }

  private void start(Attempt attempt) {
    if (!attempt.isTold()
        && host.nanoTime() - attempt.madeAt > StateTiming.WRITE_STARTS_WITHIN.toNanos()) {
      giveUp(attempt);
    }
    attempt.stage = Stage.RUNNING;
    countRunning(attempt, 1);
    if (attempt.mayWrite()) {
      mutator.begin(attempt);
    }
  }

  private void endOverdue() {
    while (!open.isEmpty() && host.nanoTime() - open.getFirst().deadline() > 0) {
      giveUp(open.removeFirst());
    }
    if (!open.isEmpty()) {
      check.set();
    }
  }

  /** Only a write that has spent most of its time waiting for the window blames the load. */
  private void giveUp(Attempt attempt) {
    boolean crowdedOut =
        attempt.stage == Stage.DUE
            && host.nanoTime() - attempt.dueAt > attempt.dueAt - attempt.madeAt;
    if (crowdedOut) {
      attempt.giveUp(
          Why.OVERLOADED,
          "it could not start in time behind this node's other writes. Make fewer at once");
    } else {
      attempt.giveUp(Why.UNAVAILABLE, delay(attempt));
    }
  }

  private static String delay(Attempt attempt) {
    return switch (attempt.stage) {
      case BEHIND_EARLIER_WRITES, DUE ->
          "this node's earlier writes to the same thing were not confirmed in time. Try again";
      case AWAITING_TOKEN ->
          "the replicas of its entity's name gave no fencing token in time. Try again";
      case AWAITING_NOTES ->
          "the notes of its entity's earlier writes were not read in time, or are full. Try again";
      case RUNNING ->
          attempt.isSent()
              ? "too few nodes confirmed it in time"
              : "the homes of its key did not say in time what it replaces. Try again";
    };
  }
}
