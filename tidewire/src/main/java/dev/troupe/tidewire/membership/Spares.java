package dev.troupe.tidewire.membership;

import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.state.Page;
import dev.troupe.tidewire.stays.Revision;
import dev.troupe.tidewire.stays.Stays;
import java.time.Duration;
import java.util.Comparator;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The third copy of a change whose commit has reached only two disks. Its revision goes to shared
 * state, which takes a stand-in for a replica that is away. If those two disks are lost, the record
 * comes back older and in a new era, and its first pass there {@linkplain #replay replays} them.
 *
 * <p>This process has them dropped once the record is on three disks again.
 */
final class Spares implements Behavior<String> {
  /** Makes a user's name the key of its spare revisions. */
  static final String PREFIX = "spare-stays/";

  private static final Duration BETWEEN_SWEEPS = Duration.ofSeconds(30);
  private static final int USERS_AT_ONCE = 64;

  private final Memberships memberships;

  Spares(Memberships memberships) {
    this.memberships = memberships;
  }

  /** The record with the changes that it has lost. */
  static Stays replay(Stays stored, Set<Revision> spares) {
    return stored.after(
        spares.stream()
            .filter(it -> it.era() == stored.era() || stored.version() == 0)
            .filter(it -> it.version() > stored.version())
            .sorted(Comparator.comparingLong(Revision::version))
            .map(Revision::effect)
            .filter(Objects::nonNull)
            .toList());
  }

  @Override
  public void onStart(Context<String> self) {
    sweepLater(self);
  }

  @Override
  public void onMessage(Context<String> self, String lastKey) {
    if (memberships.isFirstOfAllNodes()) {
      self.onComplete(
          memberships.state().keys(PREFIX, lastKey, USERS_AT_ONCE),
          page -> sweep(self, page),
          _ -> sweepLater(self));
    } else {
      sweepLater(self);
    }
  }

  private void sweep(Context<String> self, Page<String> keys) {
    self.onComplete(
        CompletableFuture.allOf(
            keys.items().stream()
                .map(key -> memberships.dropSpares(key.substring(PREFIX.length())))
                .toArray(CompletableFuture<?>[]::new)),
        _ -> {
          if (keys.more() && !keys.items().isEmpty()) {
            self.pid().send(keys.items().getLast());
          } else {
            sweepLater(self);
          }
        },
        _ -> sweepLater(self));
  }

  private static void sweepLater(Context<String> self) {
    self.sendAfter(BETWEEN_SWEEPS, "");
  }
}
