package dev.troupe.state.handle;

import dev.troupe.cluster.view.View;
import dev.troupe.state.Agreed;
import dev.troupe.state.StateUnavailableException;
import dev.troupe.state.gateway.Gateway;
import dev.troupe.state.peer.Reach;
import dev.troupe.state.read.Scan;
import dev.troupe.state.store.Slice;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One {@link dev.troupe.state.Shared#readAgreed}. It reads each home, and does so again while they
 * differ. Making them agree is left to repair.
 *
 * <p>Invariant: a home has at most one read open, so a slow one is given no more work.
 */
final class AgreedRead<V> {
  private static final Duration BETWEEN_ROUNDS = Duration.ofMillis(200);
  private static final long PATIENCE = Duration.ofSeconds(4).toNanos();

  private final Gateway gateway;
  private final Reach reach;
  private final Scan scan;
  private final Function<Slice, V> toValue;
  private final long began;
  private final CompletableFuture<Agreed<V>> result = new CompletableFuture<>();
  private final Map<String, V> answers = new HashMap<>();
  private final Set<String> awaited = new HashSet<>();

  AgreedRead(Gateway gateway, Scan scan, Function<Slice, V> toValue) {
    this.gateway = gateway;
    this.scan = scan;
    this.toValue = toValue;
    reach = gateway.protocol().reach();
    began = gateway.nanoTime();
  }

  CompletableFuture<Agreed<V>> start() {
    nextRound();
    return result;
  }

  private void nextRound() {
    completeIfAgreed();
    if (gateway.isClosed() || gateway.nanoTime() - began > PATIENCE) {
      result.completeExceptionally(
          new StateUnavailableException(
              "The homes of '%s' have not agreed on its value within 4 s. Try again"
                  .formatted(scan.key())));
    }
    if (!result.isDone()) {
      homesToAsk().forEach(this::ask);
      gateway.after(BETWEEN_ROUNDS, this::nextRound);
    }
  }

  private synchronized List<String> homesToAsk() {
    return homes().stream().filter(reach::includes).filter(awaited::add).toList();
  }

  private void ask(String home) {
    var _ =
        gateway
            .read(scan, home, toValue)
            .whenComplete((value, failure) -> onAnswer(home, value, failure));
  }

  private void onAnswer(String home, V value, @Nullable Throwable failure) {
    synchronized (this) {
      awaited.remove(home);
      if (failure == null) {
        answers.put(home, value);
      }
    }
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    if (cause == null) {
      completeIfAgreed();
    } else if (!(cause instanceof StateUnavailableException)) {
      result.completeExceptionally(cause);
    }
  }

  private void completeIfAgreed() {
    if (agreement() instanceof Agreed<V> agreed) {
      result.complete(agreed);
    }
  }

  private synchronized @Nullable Agreed<V> agreement() {
    List<String> homes = homes();
    List<V> values = homes.stream().filter(answers::containsKey).map(answers::get).toList();
    if (values.isEmpty() || !values.stream().allMatch(values.getFirst()::equals)) {
      return null;
    }
    if (values.size() == homes.size()) {
      return new Agreed<>(values.getFirst(), true);
    }
    boolean allInReach = homes.stream().filter(reach::includes).allMatch(answers::containsKey);
    boolean allButASlowOne =
        2 * values.size() > homes.size() && gateway.nanoTime() - began >= BETWEEN_ROUNDS.toNanos();
    return (allInReach && !reach.hasJustHealed()) || (allButASlowOne && !reach.isConverging())
        ? new Agreed<>(values.getFirst(), false)
        : null;
  }

  private List<String> homes() {
    View view = gateway.protocol().view();
    return view.groups().isEmpty() ? List.of() : view.group(view.shardOf(scan.key())).homes();
  }
}
