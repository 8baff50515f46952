package dev.troupe.names.route;

import dev.troupe.names.wire.Keys;
import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;
import dev.troupe.process.runtime.AnyPid;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The slots of one kind, by id. There is one for each living holder that this node has used. */
public final class Routes {
  private static final long BETWEEN_REVIEWS = Duration.ofSeconds(1).toNanos();

  final Router router;
  final NameMonitors monitors = new NameMonitors();
  private final String kind;
  private final ConcurrentHashMap<String, Slot> slots = new ConcurrentHashMap<>();

  /**
   * The holders that have lately been handed an offer from a lobby, or are still congested since.
   * One that is leaving is not cached, so each new lobby would take another offer for it on trust.
   */
  private final ConcurrentHashMap<String, AnyPid<?>> lastOffered = new ConcurrentHashMap<>();

  Routes(Router router, String kind) {
    this.router = router;
    this.kind = kind;
  }

  String name(String id) {
    return Keys.kept(kind, id);
  }

  String describe(String id) {
    return (kind.isEmpty() ? "the name" : kind) + " '" + id + "'";
  }

  @Nullable Slot slot(String id) {
    return slots.get(id);
  }

  /** Hands the parcel to the cached holder, or leaves it in the name's lobby. */
  void dispatch(String id, Parcel parcel) {
    while (true) {
      switch (slots.computeIfAbsent(id, _ -> new Lobby(this, id))) {
        case Lobby lobby when lobby.getInTurn(() -> lobby.add(parcel)) -> {
          return;
        }
        case Binding binding when binding.enter() -> {
          try {
            parcel.hand(binding);
          } finally {
            binding.leave();
          }
          return;
        }
        case Slot closed -> vacate(id, closed);
      }
    }
  }

  /** Whether an offered message may be sent while the holder is not cached. */
  boolean admitsOffer(String id) {
    if (lastOffered.get(id) instanceof AnyPid<?> last && last.isCongested()) {
      return false;
    }
    return slots.computeIfAbsent(id, _ -> new Lobby(this, id)) instanceof Lobby lobby
        && lobby.getInTurn(lobby::admitsOffer);
  }

  void onOfferHanded(String id, AnyPid<?> holder) {
    if (lastOffered.put(id, holder) == null) {
      reviewOfferedLater(id);
    }
  }

  private void reviewOfferedLater(String id) {
    router.after(
        BETWEEN_REVIEWS,
        () -> {
          if (lastOffered.computeIfPresent(id, (_, it) -> it.isCongested() ? it : null) != null) {
            reviewOfferedLater(id);
          }
        });
  }

  /**
   * That node keeps the lobby's messages waiting. Its monitors give the holder no work, so they go
   * to it if it still lives. Only those that are older than the question do, since the maker of a
   * later one may have heard of that holder's death.
   */
  void monitorHolderOn(NodeId node, String id, Lobby lobby) {
    Set<Parcel> waiting =
        lobby.all().stream().filter(NameMonitor.class::isInstance).collect(Collectors.toSet());
    if (waiting.isEmpty()) {
      return;
    }
    router.resolver.findHolderOn(
        node, name(id), found -> found.ifPresent(it -> handIfItLivesOn(it, id, lobby, waiting)));
  }

  /**
   * Nothing keeps this holder alive, and a watch that came too late would fire {@code NO_PROCESS}.
   * So the monitors share one that a second answer has shown to be in time, or else wait on.
   */
  @SuppressWarnings("unchecked") // Names are untyped between nodes, as pids are.
  private void handIfItLivesOn(Pid<?> holder, String id, Lobby lobby, Set<Parcel> monitors) {
    var uncached = new Binding(this, id, AnyPid.of((Pid<Object>) holder));
    uncached.holder.watch(uncached);
    router.resolver.findHolderOn(
        holder.node(),
        name(id),
        again -> {
          if (again.filter(holder::equals).isPresent()) {
            lobby.hand(uncached, monitors::contains);
          }
          uncached.holder.unwatch(uncached);
        });
  }

  void bind(String id, Binding binding) {
    slots.put(id, binding);
    if (!binding.isOpen()) {
      vacate(id, binding);
    }
  }

  void close() {
    for (Slot slot : slots.values()) {
      if (slot instanceof Lobby lobby) {
        lobby.onNodeClosed();
      }
    }
  }

  void vacate(String id, Slot slot) {
    slots.remove(id, slot);
  }

  void recall(NodeId node, String id, Runnable then) {
    if (slots.get(id) instanceof Lobby lobby && lobby.takesRecall(node, then)) {
      return;
    }
    // A second look, since a lobby may just have given way.
    if (slots.get(id) instanceof Binding binding && binding.holder.node().equals(node)) {
      binding.recall(then);
    } else {
      then.run();
    }
  }
}
