package dev.troupe.names.route;

import dev.troupe.process.Reason;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What a stop waits for, since each of these would start the process again if it were overtaken:
 * its caller's messages, and this node's monitors that have yet to find the holder.
 */
final class EarlierUses {
  /**
   * Stands in a lobby behind the monitors, and leaves it with them. It also outwaits the search for
   * those that have expired, which may have asked for a start already.
   */
  private record Marker(long deadline, CompletableFuture<?> gone) implements Parcel {
    @Override
    public boolean isWanted() {
      return false;
    }

    @Override
    public void hand(Binding binding) {
      gone.complete(null);
    }

    @Override
    public void fail(Reason reason) {
      gone.complete(null);
    }
  }

  private EarlierUses() {}

  /** Completes once none of them can start the process. {@code own} is the caller's sender. */
  static CompletableFuture<?> whenOver(Route<?> route, @Nullable Sender own) {
    List<CompletableFuture<?>> waits = new ArrayList<>(0);
    if (own != null) {
      waits.add(whenSent(own, route));
    }
    if (route.routes.slot(route.id()) instanceof Lobby lobby) {
      List<Parcel> parcels = lobby.all();
      waits.add(whenMonitorsAreGone(route, lobby, parcels));
      if (Author.current(route.engine()) instanceof Author.Anonymous) {
        // Any message without a known author may be this caller's.
        for (Parcel parcel : parcels) {
          if (parcel.sender() instanceof Sender it && it.author instanceof Author.Anonymous) {
            waits.add(whenSent(it, route));
          }
        }
      }
    }
    return CompletableFuture.allOf(waits.toArray(CompletableFuture<?>[]::new));
  }

  private static CompletableFuture<?> whenSent(Sender sender, Route<?> route) {
    synchronized (sender) {
      return sender.order.whenGone(route.name());
    }
  }

  /** Stops share a marker, so that one does not keep a search going after the other. */
  private static CompletableFuture<?> whenMonitorsAreGone(
      Route<?> route, Lobby lobby, List<Parcel> parcels) {
    Parcel last =
        parcels.reversed().stream().filter(it -> !it.isMessage()).findFirst().orElse(null);
    if (last instanceof Marker shared) {
      return shared.gone();
    }
    var marker = new Marker(route.deadline(), new CompletableFuture<>());
    boolean waits = (last != null || parcels.isEmpty()) && lobby.getInTurn(() -> lobby.add(marker));
    return waits ? marker.gone() : CompletableFuture.completedFuture(null);
  }
}
