package dev.troupe.names.route;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** What a {@link Lobby} hands to a holder that is finishing its work. */
final class LeavingHolder {
  private LeavingHolder() {}

  /**
   * Chooses only the messages of senders that may be holding the holder up. The others would give
   * it new work, and wait for its successor. What it has no room for waits for its next offer.
   */
  static Predicate<Parcel> choose(List<Parcel> parcels, Ration ration) {
    Map<Sender, Boolean> chosen = new HashMap<>();
    for (Parcel parcel : parcels) {
      if (parcel.sender() instanceof Sender sender) {
        chosen.computeIfAbsent(sender, Sender::holdsUpOthers);
      }
    }
    return parcel ->
        !(parcel instanceof SendByName send)
            || (chosen.getOrDefault(send.sender(), false) && ration.admitsInTurn(send));
  }
}
