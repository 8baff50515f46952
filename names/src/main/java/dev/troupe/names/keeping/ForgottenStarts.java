package dev.troupe.names.keeping;

import dev.troupe.names.rpc.NamesRpc;
import dev.troupe.names.wire.NamesQuestion;
import dev.troupe.names.wire.NamesQuestion.StampedStart;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Checks the starts on which a process would run again although the seats have forgotten it.
 *
 * <p>Invariant: none passes that an owed or acknowledged removal covers. The name has been won, so
 * its last holder's removal is one or the other by now. An owed one may be acknowledged at any
 * moment, so the nodes are asked first, and the ledger after them.
 */
final class ForgottenStarts {
  private static final int CHECKS_AT_ONCE = 4 * NamesQuestion.MOST_NAMES;

  private record Check(StampedStart start, Consumer<Boolean> then) {}

  private final NamesRpc rpc;
  private final OwedRemovals owed;
  private final EntityLedger ledger;

  /** Each is for a name that this node has won, which bounds them. */
  private final Queue<Check> waiting = new ArrayDeque<>();

  private int running;
  private int openQuestions;

  ForgottenStarts(NamesRpc rpc, OwedRemovals owed, EntityLedger ledger) {
    this.rpc = rpc;
    this.owed = owed;
    this.ledger = ledger;
  }

  /** Tells, in a later step, whether the start is known to stand. */
  void check(String name, long stamp, Consumer<Boolean> then) {
    waiting.add(new Check(new StampedStart(name, stamp), then));
    askNodes();
  }

  /** A question goes to every node, so the starts that come meanwhile share the next. */
  private void askNodes() {
    int least = openQuestions == 0 ? 1 : NamesQuestion.MOST_NAMES;
    if (waiting.size() < least || running + NamesQuestion.MOST_NAMES > CHECKS_AT_ONCE) {
      return;
    }
    List<Check> batch = new ArrayList<>();
    while (batch.size() < NamesQuestion.MOST_NAMES && !waiting.isEmpty()) {
      batch.add(waiting.remove());
    }
    running += batch.size();
    openQuestions++;
    owed.ofAllNodes(
        new NamesQuestion.WhichEnded(batch.stream().map(Check::start).toList()),
        ended -> {
          openQuestions--;
          for (Check check : batch) {
            if (ended.isEmpty() || ended.get().contains(check.start().name())) {
              finish(check, false);
            } else {
              askLedger(check);
            }
          }
          askNodes();
        });
  }

  private void askLedger(Check check) {
    String name = check.start().name();
    ledger
        .stillHasStart(rpc.view().shardOf(name), name, check.start().stamp())
        .whenComplete((stands, failure) -> finish(check, failure == null && stands));
  }

  private void finish(Check check, boolean stands) {
    rpc.soon(
        () -> {
          running--;
          check.then().accept(stands);
          askNodes();
        });
  }
}
