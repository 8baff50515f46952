package dev.troupe.tidewire.chat.presence;

import dev.troupe.cluster.Factory;
import dev.troupe.cluster.NodeEvent;
import dev.troupe.node.Node;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;
import dev.troupe.process.TypeName;
import dev.troupe.tidewire.lease.Lease;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Has every node close a user's connections. The user's presence would say which nodes to ask, but
 * it lacks sessions that are new or beyond a cut. Thread-safe.
 */
public final class Disconnections {
  /**
   * A client that has been interrupted for so long is sent elsewhere. That is half of the time
   * after which a silent node is removed by default.
   */
  public static final Duration LONGEST_INTERRUPTION = Lease.LOST_AFTER;

  private static final Factory<String, WhoIsSilent> CLOSER =
      new Factory<>("chat/disconnect", String.class, WhoIsSilent.class);
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  /**
   * By then a node that is cut off has sent its clients away, whether or not it is still a member.
   * One that is paused or starved does so before it reads another request.
   */
  private static final long TO_EMPTY = LONGEST_INTERRUPTION.plusSeconds(10).toNanos();

  /** What a node is asked when it closes the connections, as are all that are {@code asked}. */
  @TypeName("dev.troupe.tidewire.chat.Disconnections$WhoIsSilent")
  public record WhoIsSilent(List<String> asked, Pid<Silent> reply) {}

  /** The nodes that may still have clients, though they have fallen silent. */
  @TypeName("dev.troupe.tidewire.chat.Disconnections$Silent")
  public record Silent(List<String> nodes) {}

  /** It does its work as it starts. */
  private final class Closer implements Behavior<WhoIsSilent> {
    private final String user;

    Closer(String user) {
      this.user = user;
    }

    @Override
    public void onStart(Context<WhoIsSilent> self) {
      closeHere(user);
      self.idleTimeout(PATIENCE);
    }

    @Override
    public void onMessage(Context<WhoIsSilent> self, WhoIsSilent question) {
      question.reply().send(new Silent(silentNodes()));
      self.stop();
    }

    @Override
    public void onIdle(Context<WhoIsSilent> self) {
      self.stop();
    }
  }

  private final Node node;
  private final List<Consumer<String>> listeners = new CopyOnWriteArrayList<>();

  private final Map<NodeId, Long> silentSince = new ConcurrentHashMap<>();

  /** A node leaves this only once it is in {@link #silentSince}, or has ended. */
  private final Set<NodeId> inReach = ConcurrentHashMap.newKeySet();

  private final Set<String> everInReach = ConcurrentHashMap.newKeySet();
  private final long startedAt;

  public Disconnections(Node node) {
    this.node = node;
    startedAt = node.nanoTime();
  }

  public void serve() {
    node.cluster().define(CLOSER, Closer::new);
    Behavior<NodeEvent> watcher =
        (_, event) -> {
          forgetTheEmpty();
          if (event instanceof NodeEvent.Down down && !down.hasEnded()) {
            silentSince.put(event.node().id(), node.nanoTime());
          } else {
            silentSince.remove(event.node().id());
          }
          if (event instanceof NodeEvent.Up) {
            inReach.add(event.node().id());
            everInReach.add(event.node().name());
          } else {
            inReach.remove(event.node().id());
          }
        };
    node.cluster().subscribe(node.spawn(watcher), event -> event);
  }

  public boolean hasANodeFallenSilent() {
    forgetTheEmpty();
    return !silentSince.isEmpty();
  }

  private void forgetTheEmpty() {
    silentSince.values().removeIf(since -> node.nanoTime() - since > TO_EMPTY);
  }

  public void listen(Consumer<String> listener) {
    listeners.add(listener);
  }

  public void closeHere(String user) {
    listeners.forEach(listener -> listener.accept(user));
  }

  /** The nodes that may have clients, but for those of these names that are in reach. */
  public Set<String> withClientsBeside(List<String> names) {
    var found = new HashSet<String>();
    if (node.nanoTime() - startedAt <= TO_EMPTY) {
      node.cluster().view().ifPresent(view -> found.addAll(view.members().keySet()));
      found.removeAll(everInReach);
    }
    inReach.forEach(it -> found.add(it.name()));
    names.forEach(found::remove);
    found.addAll(silentNodes());
    return found;
  }

  private List<String> silentNodes() {
    forgetTheEmpty();
    return silentSince.keySet().stream().map(NodeId::name).toList();
  }

  /**
   * Completes with the names of the nodes that have not confirmed it. Of one that was removed
   * before this node started, only the others know.
   */
  public CompletableFuture<List<String>> disconnect(String user) {
    var members = new HashSet<>(List.of(node.id().name()));
    node.cluster().view().ifPresent(view -> members.addAll(view.members().keySet()));
    var silent = new ConcurrentSkipListSet<>(members);
    return CompletableFuture.allOf(
            members.stream()
                .map(
                    name ->
                        closeOn(name, user)
                            .thenAccept(
                                others -> {
                                  others.nodes().stream()
                                      .filter(it -> !members.contains(it))
                                      .forEach(silent::add);
                                  silent.remove(name);
                                }))
                .toArray(CompletableFuture<?>[]::new))
        .handle(
            (_, _) -> {
              silent.addAll(silentNodes());
              return List.copyOf(silent);
            });
  }

  public CompletableFuture<Silent> closeOn(String name, String user) {
    return node.cluster()
        .launch(name, CLOSER, user, PATIENCE)
        .thenCompose(
            closer -> closer.<Silent>ask(reply -> new WhoIsSilent(List.of(), reply), PATIENCE))
        .orTimeout(PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
  }
}
