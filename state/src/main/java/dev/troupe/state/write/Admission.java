package dev.troupe.state.write;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.state.WriteOutcome;
import dev.troupe.state.write.Mutation.*;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets mutations start: in program order, and only so many at a time that the replicas' queues stay
 * short. A burst waits here, where it can still be refused, and not on other nodes.
 */
public final class Admission {
  private static final int WINDOW = 2048;
  private static final Duration MAX_WAIT = Duration.ofSeconds(20);

  private record Waiting(
      Mutation mutation, ProgramOrder.@Nullable Turn turn, long since, Consumer<Ending> done) {}

  private final Host<?> host;
  private final Mutator mutator;
  private final ProgramOrder order = new ProgramOrder();
  private final Deque<Waiting> due = new ArrayDeque<>();
  private int runningWeight;
  private boolean starting;

  /** Callers bound the number of mutations. */
  public Admission(Host<?> host, Mutator mutator) {
    this.host = host;
    this.mutator = mutator;
  }

  /** Carries out a mutation, and calls {@code done} once. */
  public void submit(Mutation mutation, Consumer<Ending> done) {
    ProgramOrder.Turn turn = enter(mutation);
    var waiting = new Waiting(mutation, turn, host.nanoTime(), done);
    if (turn == null) {
      due.add(waiting);
    } else {
      turn.whenDue(() -> due.add(waiting));
    }
    startDue();
  }

  private ProgramOrder.@Nullable Turn enter(Mutation mutation) {
    return switch (mutation) {
      case Add(var key, var places) ->
          order.enter(key, places.size() == 1 ? places.getFirst() : null, true);
      case Increment(var key, var place, var _) -> order.enter(key, place, true);
      case Replace(var key, var place, var _, var _) -> order.enter(key, place, false);
      case Remove(var key, var scope, var isLeaf, var _) ->
          order.enter(key, isLeaf ? scope : null, false);
      // These observe nothing, so it is enough that they start in order.
      case Track _, Untrack _, Resend _ -> null;
    };
  }

  private void startDue() {
    if (starting) {
      return;
    }
    starting = true;
    while (runningWeight < WINDOW && !due.isEmpty()) {
      start(due.remove());
    }
    starting = false;
  }

  private void start(Waiting waiting) {
    int weight = waiting.mutation.weight();
    runningWeight += weight;
    Consumer<Ending> end =
        ending -> {
          runningWeight -= weight;
          if (waiting.turn != null) {
            order.leave(waiting.turn);
          }
          waiting.done.accept(ending);
          startDue();
        };
    if (host.nanoTime() - waiting.since > MAX_WAIT.toNanos()) {
      String detail =
          "it waited over " + MAX_WAIT.toSeconds() + " s behind this node's other writes";
      end.accept(Ending.declined(waiting.mutation, WriteOutcome.Why.OVERLOADED, detail));
    } else {
      mutator.apply(waiting.mutation, end);
    }
  }
}
