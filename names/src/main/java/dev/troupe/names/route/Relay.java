package dev.troupe.names.route;

import dev.troupe.names.wire.Keys;
import dev.troupe.process.Pid;
import dev.troupe.process.runtime.AnyPid;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * On a closing node, gives the last sends that wait for one slow holder to a {@link Courier} on a
 * third node. They cannot stay here, and to force them on the holder could end its node's
 * processes.
 *
 * <p>Invariant: the courier gets all that this sender has for the name, and sends none before those
 * that went straight to the holder have arrived. No watcher is told that they have gone.
 *
 * @param whenTaken runs under the sender's lock, just before they leave
 */
record Relay(Sender sender, SendOrder order, Route<?> route, Runnable whenTaken) {
  /**
   * What the sends weigh, or 0 if they must stay: some are not plain, or the sender has others that
   * may be for the same holder.
   */
  long weight() {
    return movable().stream().mapToLong(send -> send.bytes() + Router.BYTES_PER_SEND).sum();
  }

  /** Call this without the sender's lock, since a lobby goes on to take it. */
  @SuppressWarnings("unchecked") // Names are untyped between nodes, as pids are.
  void handTo(Pid<?> pid, AnyPid<?> holder) {
    var courier = AnyPid.of((Pid<Object>) pid);
    Set<Parcel> sends = new HashSet<>(movable());
    if (!sends.isEmpty() && route.routes.slot(route.id()) instanceof Lobby lobby) {
      sender.step(whenTaken);
      var unlisted = new Binding(route.routes, route.id(), courier);
      courier.watch(unlisted);
      lobby.hand(unlisted, sends::contains);
      unlisted.recall(() -> {});
    }
    Router router = route.routes.router;
    long author = sender.author.number();
    Runnable sendOff = () -> courier.deliverFrom(author, courier, Router.BYTES_PER_SEND);
    if (holder.node().equals(router.engine.id())) {
      sendOff.run();
    } else {
      router
          .resolver
          .nobodyOn(holder.node())
          .afterArrivalsFrom(author, () -> router.engine.execute(sendOff));
    }
  }

  /** A place that is kept for a predecessor looks like a send, but is in no lobby. */
  private List<SendByName> movable() {
    Set<Parcel> parked =
        route.routes.slot(route.id()) instanceof Lobby it ? new HashSet<>(it.all()) : Set.of();
    synchronized (sender) {
      List<String> names = order.names();
      if (!sender.goesOn()
          || !order.pids().isEmpty()
          || (names.size() > 1 && !names.stream().allMatch(Keys::isKept))) {
        return List.of();
      }
      List<SendByName> own =
          order.all().stream()
              .map(SendByName.class::cast)
              .filter(send -> send.route.equals(route))
              .toList();
      boolean arePlain = own.stream().allMatch(send -> send.mail instanceof Mail.Plain);
      return arePlain && parked.containsAll(own) ? own : List.of();
    }
  }
}
