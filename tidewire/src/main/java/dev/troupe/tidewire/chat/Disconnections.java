package dev.troupe.tidewire.chat;

import dev.troupe.cluster.Factory;
import dev.troupe.cluster.NodeEvent;
import dev.troupe.node.Node;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/**
 * Has every node close a user's connections. The user's presence would say which nodes to ask, but
 * it lacks sessions that are new or beyond a cut. Thread-safe.
 */
final class Disconnections {
  private static final Factory<String, Boolean> CLOSER =
      new Factory<>("chat/disconnect", String.class, Boolean.class);
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  /**
   * By then a node that is cut off has sent its clients away, whether or not it is still a member.
   */
  private static final long TO_EMPTY = Session.LONGEST_INTERRUPTION.plusSeconds(10).toNanos();

  /** It does its work as it starts, so a start that has succeeded is the answer. */
  private record Closer(String user, List<Consumer<String>> listeners)
      implements Behavior<Boolean> {
    @Override
    public void onStart(Context<Boolean> self) {
      listeners.forEach(listener -> listener.accept(user));
      self.pid().send(true);
    }

    @Override
    public void onMessage(Context<Boolean> self, Boolean end) {
      self.stop();
    }
  }

  private final Node node;
  private final List<Consumer<String>> listeners = new CopyOnWriteArrayList<>();

  private final Map<NodeId, Long> silentSince = new ConcurrentHashMap<>();

  Disconnections(Node node) {
    this.node = node;
  }

  void serve() {
    node.cluster().define(CLOSER, user -> new Closer(user, listeners));
    Behavior<NodeEvent> watcher =
        (_, event) -> {
          forgetTheEmpty();
          if (event instanceof NodeEvent.Down down && !down.hasEnded()) {
            silentSince.put(event.node().id(), node.nanoTime());
          } else {
            silentSince.remove(event.node().id());
          }
        };
    node.cluster().subscribe(node.spawn(watcher), event -> event);
  }

  boolean hasANodeFallenSilent() {
    forgetTheEmpty();
    return !silentSince.isEmpty();
  }

  private void forgetTheEmpty() {
    silentSince.values().removeIf(since -> node.nanoTime() - since > TO_EMPTY);
  }

  void listen(Consumer<String> listener) {
    listeners.add(listener);
  }

  /** Completes with the names of the nodes that have not confirmed it. */
  CompletableFuture<List<String>> disconnect(String user) {
    var silent = new ConcurrentSkipListSet<>(List.of(node.id().name()));
    node.cluster().view().ifPresent(view -> silent.addAll(view.members().keySet()));
    return CompletableFuture.allOf(
            List.copyOf(silent).stream()
                .map(
                    name ->
                        node.cluster()
                            .launch(name, CLOSER, user, PATIENCE)
                            .thenRun(() -> silent.remove(name)))
                .toArray(CompletableFuture<?>[]::new))
        .handle(
            (_, _) -> {
              forgetTheEmpty();
              silentSince.keySet().forEach(other -> silent.add(other.name()));
              return List.copyOf(silent);
            });
  }
}
