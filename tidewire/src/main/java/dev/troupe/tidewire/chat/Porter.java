package dev.troupe.tidewire.chat;

import dev.troupe.cluster.Cluster;
import dev.troupe.names.KeepAlive;
import dev.troupe.names.Kept;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Moves {@link Strays} to this node. A user apart from its sessions costs a frame for each post
 * that it gets, and after a fault that is true of all users of the nodes that it hit. It is never
 * urgent, so this goes slowly, and only while the cluster is whole and this node has time.
 */
record Porter(Cluster cluster, KeepAlive<UserMessage> users, Admission admission, Strays strays)
    implements Behavior<Porter.Round> {
  /** Long enough for a recovery to end, and for a client that only looks in to leave. */
  static final Duration REST = Duration.ofSeconds(15);

  private static final Duration PATIENCE = Duration.ofSeconds(5);
  private static final Duration BETWEEN_ROUNDS = Duration.ofMillis(20);
  private static final Duration BETWEEN_IDLE_ROUNDS = Duration.ofSeconds(1);
  private static final int PER_ROUND = 16;

  record Round() {}

  @Override
  public void onStart(Context<Round> self) {
    self.sendAfter(BETWEEN_IDLE_ROUNDS, new Round());
  }

  @Override
  public void onMessage(Context<Round> self, Round round) {
    long now = self.processes().nanoTime();
    if (!isWhole() || admission.isShedding(now)) {
      strays.onTrouble(now);
    }
    String here = self.pid().node().name();
    CompletableFuture<?>[] moves =
        Stream.generate(() -> strays.takeDue(now))
            .limit(PER_ROUND)
            .takeWhile(Objects::nonNull)
            .map(user -> move(users.get(user), here))
            .toArray(CompletableFuture<?>[]::new);
    self.onComplete(
        CompletableFuture.allOf(moves),
        _ -> self.sendAfter(moves.length > 0 ? BETWEEN_ROUNDS : BETWEEN_IDLE_ROUNDS, round),
        _ -> {
          strays.onTrouble(self.processes().nanoTime());
          self.sendAfter(BETWEEN_IDLE_ROUNDS, round);
        });
  }

  private boolean isWhole() {
    return cluster.view().stream()
        .anyMatch(view -> cluster.reachable().size() + 1 >= view.members().size());
  }

  /** Moves a user here, unless it has a session elsewhere. */
  static CompletableFuture<Boolean> move(Kept<UserMessage> user, String here) {
    return user.<Boolean>ask(UserMessage.BelongsHere::new, PATIENCE)
        .thenCompose(
            belongs -> belongs ? user.moveTo(here) : CompletableFuture.completedFuture(false));
  }
}
