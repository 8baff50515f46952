package dev.troupe.names.runtime;

import dev.troupe.names.keeping.Keeper;
import dev.troupe.names.route.Courier;
import dev.troupe.names.route.Place;
import dev.troupe.names.route.Router;
import dev.troupe.names.site.Asker;
import dev.troupe.names.wire.Answer;
import dev.troupe.names.wire.Question;
import dev.troupe.process.MailboxLimit;
import dev.troupe.process.Pid;
import dev.troupe.process.SpawnOptions;
import java.util.concurrent.CompletableFuture;

/**
 * Starts the {@link Courier}s that closing nodes ask for. Use this in a step of the protocol.
 *
 * <p>Invariant: none is given a message before the other nodes keep its place, so that the sender's
 * successor stays behind it. Together they never take this node's lobbies past half of their bound.
 */
final class Couriers {
  /** No process has this name. A closing node waits for the open writes of all names. */
  private static final String NOBODY = "";

  /** It takes each message at once, but all come in one burst. The node's own limit may be less. */
  private static final SpawnOptions OPTIONS =
      SpawnOptions.DEFAULT.withMailbox(MailboxLimit.DEFAULT);

  private final Desk desk;
  private final Router router;

  /** The weight of what couriers have been promised, and have not put into a lobby yet. */
  private long promised;

  Couriers(Desk desk, Router router) {
    this.desk = desk;
    this.router = router;
  }

  void onAsked(Asker asker, Question.Carry carry) {
    Keeper keeper = desk.protocol.keeper;
    if (desk.isClosing() || !router.hasRoomFor(promised + carry.bytes())) {
      asker.reply(Answer.Plain.NO);
      return;
    }
    var gone = new CompletableFuture<Boolean>();
    Pid<Object> courier;
    try {
      courier =
          desk.engine.spawn(
              new Courier(router, carry.receiver()),
              OPTIONS,
              (dead, _) -> onDeath(dead, carry, () -> gone.complete(true)));
    } catch (IllegalStateException closed) {
      asker.reply(Answer.Plain.NO);
      return;
    }
    promised += carry.bytes();
    keeper.writes.onMade(NOBODY);
    Runnable answer = () -> asker.reply(new Answer.Here(courier.number()));
    Runnable free =
        keeper.stragglers.announce(carry.name(), courier.number(), carry.receiver(), answer);
    Runnable end =
        () -> {
          free.run();
          keeper.writes.onEnded(NOBODY);
        };
    var _ = gone.thenRun(() -> desk.post(() -> desk.transit.afterMessagesFrom(courier, end)));
  }

  private void onDeath(Pid<?> dead, Question.Carry carry, Runnable whenGone) {
    desk.post(() -> promised -= carry.bytes());
    Router.afterLastSends(
        desk.engine,
        dead,
        carry.name(),
        () -> {},
        () -> {
          var left = Router.placesOf(desk.engine, dead).stream().map(Place::gone);
          var _ = CompletableFuture.allOf(left.toArray(CompletableFuture[]::new)).thenRun(whenGone);
        });
  }
}
