package dev.troupe.names.route;

import dev.troupe.process.Reason;
import java.util.concurrent.CompletableFuture;

/**
 * The place of a stop, behind all that would start the entity again if it were overtaken: its
 * caller's earlier sends, and a search that this node has begun.
 */
final class StopByName extends BufferedSend {
  private final CompletableFuture<?> turn = new CompletableFuture<>();

  private StopByName(Route<?> route) {
    super(route.engine().outboxOfCaller(), route, WEIGHTLESS, route.deadline());
  }

  /** Completes when it is the stop's turn. Its stages must be brief. */
  static CompletableFuture<?> whenDue(Route<?> route) {
    var stop = new StopByName(route);
    stop.add();
    if (!(route.routes.slot(route.id()) instanceof SendBuffer sendBuffer
        && sendBuffer.getInTurn(() -> sendBuffer.add(stop)))) {
      stop.goOn();
    }
    return stop.turn;
  }

  @Override
  boolean isWanted() {
    return false;
  }

  @Override
  void hand(Binding binding, boolean inCrowd) {
    goOn();
  }

  @Override
  void fail(Reason reason) {
    goOn();
  }

  @Override
  protected void leave() {
    turn.complete(null);
  }

  @Override
  protected void onDropped(Reason reason) {
    turn.complete(null);
  }

  private void goOn() {
    outbox()
        .update(
            () -> {
              if (isUnresolved()) {
                resolve(null, false);
              }
            });
  }
}
