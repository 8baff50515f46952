package dev.troupe.names.keeping;

import dev.troupe.names.directory.Sighting;
import dev.troupe.names.wire.Question.Bequest;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps this node's share of a silent node's names, and claims them the moment that its leases run
 * out. That only saves time: the claims are like any others, and the {@link Warden}s ask again for
 * whatever is still an orphan.
 */
final class Heir {
  private static final long BETWEEN_LOOKS = Duration.ofMillis(20).toNanos();

  /** The last renewal may have reached only some replicas, so their leases end 0.35 s apart. */
  private static final int MOST_LOOKS = 20;

  private final Keeper keeper;
  private final Map<NodeId, List<Bequest>> byHolder = new HashMap<>();

  Heir(Keeper keeper) {
    this.keeper = keeper;
  }

  /** The first of a holder's bequests has waited least on its way, so its time counts for all. */
  void onBequest(Bequest bequest) {
    List<Bequest> all = byHolder.computeIfAbsent(bequest.holder(), _ -> new ArrayList<>());
    all.add(bequest);
    if (all.size() == 1) {
      keeper.site.after(
          Duration.ofMillis(bequest.millisLeft()),
          () -> {
            byHolder.remove(bequest.holder());
            all.forEach(each -> claimOnceLapsed(each, 1));
          });
    }
  }

  /** One name shows whether the lease has run out at a majority of the shard's seats. */
  private void claimOnceLapsed(Bequest bequest, int looks) {
    keeper.directory.guess(
        bequest.revive().names().getFirst(),
        true,
        sighting -> {
          if (sighting instanceof Sighting.Vacant
              || sighting.host().filter(host -> !host.equals(bequest.holder())).isPresent()) {
            keeper.site.soon(false, () -> keeper.revive(bequest.revive()));
          } else if (looks < MOST_LOOKS) {
            keeper.site.afterAbout(BETWEEN_LOOKS, () -> claimOnceLapsed(bequest, looks + 1));
          }
        });
  }
}
