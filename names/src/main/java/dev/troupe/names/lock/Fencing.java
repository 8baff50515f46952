package dev.troupe.names.lock;

import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.View;
import dev.troupe.names.rpc.NamesRpc;
import dev.troupe.names.wire.NamesAnswer;
import dev.troupe.names.wire.NamesQuestion;
import dev.troupe.process.NodeId;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * Draws one fencing token: a majority each count one up, and the highest result is the token. If
 * they differ, a second round writes that to a majority. The token may be used only if the hold is
 * still valid after that, so any later holder reads it.
 *
 * <p>A replica that has restarted has forgotten the tokens, and a group that has changed twice may
 * share no majority with the one that stored them. Both take a newer view. So a token begins with
 * the number of the newest view that the holder or any of its majority has seen.
 */
public final class Fencing {
  private static final int COUNT_BITS = Long.SIZE - 1 - View.NUMBER_BITS;

  private final NamesRpc rpc;
  private final ShardHolds shard;
  private final Group group;
  private final Consumer<OptionalLong> then;
  private long highest;
  private long lowest = Long.MAX_VALUE;

  private Fencing(NamesRpc rpc, Hold hold, Consumer<OptionalLong> then) {
    this.rpc = rpc;
    shard = hold.shard;
    this.then = then;
    group = hold.shard.group();
  }

  /** Gives {@code then} a token for the hold's whole shard, or nothing if this try has failed. */
  public static void draw(NamesRpc rpc, Hold hold, Consumer<OptionalLong> then) {
    var fencing = new Fencing(rpc, hold, then);
    fencing.raise(floorOf(rpc.view()), true, fencing::write);
  }

  /** A number above every token that begins with an older view. */
  static long floorOf(View view) {
    return view.number() << COUNT_BITS;
  }

  /** A shard that has used up a view's billion tokens must not take those of the next. */
  static boolean isLastOfItsView(long token) {
    return (token + 1) >> COUNT_BITS != token >> COUNT_BITS;
  }

  private void write() {
    long token = highest;
    if (lowest == token) {
      then.accept(OptionalLong.of(token));
    } else {
      raise(token, false, () -> then.accept(OptionalLong.of(token)));
    }
  }

  private void raise(long atLeast, boolean draws, Runnable next) {
    var poll =
        new VoteCounter(
            group.seats().size(),
            group.majority(),
            reached -> {
              if (reached && group.equals(shard.group())) {
                next.run();
              } else {
                then.accept(OptionalLong.empty());
              }
            });
    for (String seat : group.seats()) {
      NodeId replica = rpc.reachable(seat);
      if (replica == null) {
        poll.count(false);
      } else {
        rpc.ask(
            replica,
            new NamesQuestion.Fence(shard.number(), atLeast, draws),
            answer -> poll.count(note(answer)));
      }
    }
  }

  private boolean note(NamesAnswer answer) {
    if (answer instanceof NamesAnswer.Token(long value)) {
      highest = Math.max(highest, value);
      lowest = Math.min(lowest, value);
      return true;
    }
    return false;
  }
}
