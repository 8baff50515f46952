package dev.troupe.tidewire.membership;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.troupe.node.Node;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.state.SharedSet;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * After a loss of disks, has every record that has {@link Spares} rebuilt, and then notes that in
 * shared state. Until then a record that has gone back, or is missing, can be trusted only with a
 * read of its spares that lacks none. That takes more nodes than anything else does, so it must not
 * stay necessary.
 */
final class SpareReplay implements Behavior<Boolean> {
  private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);
  private static final int CLERKS_AT_ONCE = 8;
  private static final int USERS_AT_ONCE = 32;

  private final Node node;
  private final Function<String, CompletableFuture<?>> rebuild;
  private volatile long doneThrough;

  SpareReplay(Node node, Function<String, CompletableFuture<?>> rebuild) {
    this.node = node;
    this.rebuild = rebuild;
  }

  /** It is done for the losses that were recorded up to the view of this number. Thread-safe. */
  long doneThrough() {
    return doneThrough;
  }

  @Override
  public void onStart(Context<Boolean> self) {
    self.pid().send(true);
  }

  @Override
  public void onMessage(Context<Boolean> self, Boolean due) {
    long loss =
        node.cluster().view().stream()
            .flatMap(view -> view.logs().lostIn().values().stream())
            .reduce(0L, Math::max);
    if (loss <= doneThrough) {
      self.sendAfter(BETWEEN_LOOKS, true);
      return;
    }
    self.onComplete(
        finish(node.clusterName() + "/" + loss).handle((_, failure) -> failure == null),
        isDone -> {
          doneThrough = isDone ? loss : doneThrough;
          self.sendAfter(BETWEEN_LOOKS, true);
        });
  }

  private CompletableFuture<?> finish(String loss) {
    SharedSet<String> replayed = Spares.replayedLosses(node.state());
    List<Integer> clerks = IntStream.range(0, Memberships.CLERKS).boxed().toList();
    return replayed
        .read()
        .thenCompose(
            done ->
                done.contains(loss)
                    ? completedFuture(null)
                    : Fanout.forEach(clerks, CLERKS_AT_ONCE, this::rebuildUsersOf)
                        .thenCompose(_ -> replayed.add(loss).thenApply(_ -> null)));
  }

  private CompletableFuture<Void> rebuildUsersOf(int clerk) {
    return Spares.of(node.state(), clerk)
        .readAgreed()
        .thenApply(Spares::all)
        .thenCompose(all -> Fanout.forEach(List.copyOf(all.keySet()), USERS_AT_ONCE, rebuild));
  }
}
