package dev.troupe.state.write;

import dev.troupe.state.WriteOutcome;
import dev.troupe.state.WriteOutcome.Why;
import dev.troupe.state.author.Author;
import dev.troupe.state.crdt.Stamp;
import dev.troupe.state.time.StateTiming;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One try at a mutation, from the moment that it is made until the work on it is over. Its caller
 * is told the outcome once: when the work is over, or at the deadline if that comes first.
 *
 * <p>Invariant: no delta is made after the caller has been told, so a refusal is always true.
 *
 * <p>Invariant: an entity's delta is made, and sent for a retry, only while its node holds the
 * entity's name. So nothing that a removal has observed can have been written by a later run of
 * that entity on another node.
 */
final class Attempt {
  /** How far it has come. */
  enum Stage {
    /** It waits for this node's earlier writes to the same thing. */
    BEHIND_EARLIER_WRITES,
    AWAITING_TOKEN,
    /** It waits for room among the writes that are running. */
    DUE,
    /** It waits for its entity's {@link Notes} to be loaded, or for room in them. */
    AWAITING_NOTES,
    RUNNING
  }

  /** What {@link WriteAdmission} does when an attempt moves on. */
  interface Listener {
    /** One part of a large removal is acknowledged, and the next begins. */
    void onNextPart(Attempt attempt);

    /** The work on it is over. */
    void onFinished(Attempt attempt);
  }

  final Mutation mutation;
  final @Nullable Author author;

  /** Whether, if it is presence, it may wait for others of its shard. */
  boolean mayGather;

  ProgramOrder.@Nullable Turn turn;
  Stage stage = Stage.BEHIND_EARLIER_WRITES;

  /** The time from which its deadline runs. */
  long madeAt;

  long dueAt;
  Noted noted = Noted.NONE;

  /** What was written to its key after it began, and so may be neither observed nor noted. */
  Trail meanwhile = new Trail();

  /** Tells the {@link Notes} that a noted delta's delivery has ended, and whether by a refusal. */
  Consumer<Boolean> onDelivered = _ -> {};

  private final Listener listener;
  private final Consumer<MutationEnding> caller;

  /** What a retry must submit. */
  private Mutation remaining;

  private long token;
  private boolean told;

  Attempt(
      Mutation mutation,
      @Nullable Author author,
      long madeAt,
      Listener listener,
      Consumer<MutationEnding> caller) {
    this.mutation = mutation;
    this.author = author;
    this.madeAt = madeAt;
    this.listener = listener;
    this.caller = caller;
    remaining = mutation;
  }

  /** When the caller is told the outcome at the latest. */
  long deadline() {
    return madeAt + StateTiming.WRITE_ENDS_WITHIN.toNanos();
  }

  /** Whether the caller has been told the outcome. */
  boolean isTold() {
    return told;
  }

  /** The stamp for its rows as of the last {@link #mayWrite}, if an entity made it. */
  Optional<Stamp> stamp() {
    return Optional.ofNullable(author).map(entity -> Stamp.of(entity.name(), token));
  }

  /** Whether a delta may be made now. If not, this attempt is finished. */
  boolean mayWrite() {
    if (author != null) {
      token = author.token(); // First, since it counts only if the name is held afterwards.
      if (token == 0 || !author.holdsName()) {
        supersede();
        return false;
      }
    }
    if (told) {
      listener.onFinished(this);
    }
    return !told;
  }

  /** Its entity has lost its name. */
  void supersede() {
    finish(MutationEnding.superseded(remaining, Objects.requireNonNull(author).name()));
  }

  /** A delta is on its way, so from now on only that same delta may be retried. */
  void onSent(Mutation.Resend retry) {
    remaining = retry;
  }

  /** All that was sent is acknowledged, and {@code rest} remains to be done. */
  void continueWith(Mutation.Remove rest) {
    remaining = rest;
    if (!told) {
      listener.onNextPart(this);
    }
  }

  /** Finishes without doing any more. */
  void decline(Why why, String detail) {
    finish(MutationEnding.declined(remaining, why, detail));
  }

  /** Tells the caller that time is up. A delta that is on its way goes on. */
  void giveUp(Why why, String detail) {
    tell(MutationEnding.declined(remaining, why, detail));
  }

  /** Whether some of it may be on a disk, but has not been acknowledged. */
  boolean isSent() {
    return remaining instanceof Mutation.Resend;
  }

  /** The work on it is over. */
  void finish(MutationEnding ending) {
    tell(ending);
    listener.onFinished(this);
  }

  /** Its delta has been delivered, or could not be. */
  void finish(WriteOutcome outcome) {
    finish(
        switch (outcome) {
          case WriteOutcome.Acknowledged _ -> MutationEnding.ACKNOWLEDGED;
          case WriteOutcome.Refused _ -> new MutationEnding(outcome, mutation);
          case WriteOutcome.Unknown _ -> new MutationEnding(outcome, remaining);
        });
  }

  private void tell(MutationEnding ending) {
    if (!told) {
      told = true;
      caller.accept(ending);
    }
  }
}
