package dev.troupe.state.write;

import dev.troupe.process.Bytes;
import dev.troupe.state.WriteOutcome;
import dev.troupe.state.WrongTypeException;
import dev.troupe.state.crdt.Places;
import dev.troupe.state.message.QueryAnswer;
import org.jspecify.annotations.Nullable;

/**
 * How a mutation ended.
 *
 * @param retry unless it was acknowledged: what to submit so that it takes effect at most once
 */
public record MutationEnding(WriteOutcome outcome, @Nullable Mutation retry) {
  static final MutationEnding ACKNOWLEDGED =
      new MutationEnding(new WriteOutcome.Acknowledged(), null);

  /** A mutation was not begun. If it was a retry, part of it may have taken effect before. */
  public static MutationEnding declined(Mutation mutation, WriteOutcome.Why why, String detail) {
    boolean begun =
        mutation instanceof Mutation.Resend
            || (mutation instanceof Mutation.Remove remove && remove.from().length() > 0);
    return new MutationEnding(
        begun ? new WriteOutcome.Unknown(detail) : new WriteOutcome.Refused(why, detail), mutation);
  }

  /** The run of an entity that made a mutation is over, so that can never be tried again. */
  public static MutationEnding superseded(Mutation mutation, String entity) {
    String detail =
        "the run of '%s' that made it has ended, and a later one may have written since. Only the"
                .formatted(entity)
            + " entity's current run can make it again";
    return new MutationEnding(
        declined(mutation, WriteOutcome.Why.SUPERSEDED, detail).outcome, null);
  }

  static WriteOutcome.Refused wrongType(String key, Bytes place, String held) {
    return new WriteOutcome.Refused(
        WriteOutcome.Why.WRONG_TYPE, WrongTypeException.describe(key, Places.type(place), held));
  }

  /** Why a write is declined whose observation is not complete. */
  static String doubt(Mutation mutation, QueryAnswer seen) {
    if (seen.standing() == QueryAnswer.Standing.BUSY) {
      return ("nodes in reach were too slow, or had no room, to say what '%s' holds. Look for a slow"
              + " link or disk, or read and set fewer large values at once")
          .formatted(mutation.key());
    }
    String doubt = "no home of '" + mutation.key() + "' could say for sure what there is to remove";
    return seen.caughtUp()
        ? doubt
            + ": some of this node's writes are only on disks out of reach. If all three of those"
            + " are lost for good, restart this node"
        : doubt;
  }
}
