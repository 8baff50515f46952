package dev.troupe.names.route;

import dev.troupe.names.wire.Keys;
import dev.troupe.process.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The slots of one kind, by id. There is one for each living holder that this node has used. */
public final class Routes {

  final Router router;
  final NameMonitors monitors = new NameMonitors();
  private final String kind;
  private final ConcurrentHashMap<String, Slot> slots = new ConcurrentHashMap<>();

  /** The bindings that a recall must find although they are in no slot. */
  private final ConcurrentHashMap<String, List<Binding>> listed = new ConcurrentHashMap<>();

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
      switch (slotOrNewLobby(id)) {
        case Lobby lobby when lobby.getInTurn(() -> lobby.add(parcel)) -> {
          if (lobby.isOutOfReach()) {
            parcel.excuse();
          }
          return;
        }
        case Binding binding when binding.enter() -> {
          try {
            parcel.outbox().update(() -> parcel.hand(binding, true));
          } finally {
            binding.leave();
          }
          return;
        }
        case Slot closed -> vacate(id, closed);
      }
    }
  }

  void onOffer(String id) {
    if (slotOrNewLobby(id) instanceof Lobby lobby) {
      lobby.runInTurn(lobby::onOffer);
    }
  }

  /** The key is interned, so that an application's own table of ids can share its cache lines. */
  private Slot slotOrNewLobby(String id) {
    return slots.get(id) instanceof Slot slot
        ? slot
        : slots.computeIfAbsent(id.intern(), key -> new Lobby(this, key));
  }

  /** A lobby is handing parcels to this binding. */
  void list(String id, Binding binding) {
    listed.merge(
        id, List.of(binding), (old, one) -> Stream.concat(old.stream(), one.stream()).toList());
  }

  /** It has its slot now, or has been recalled, or lost. */
  void unlist(String id, Binding binding) {
    listed.computeIfPresent(
        id,
        (_, old) -> {
          List<Binding> rest = old.stream().filter(other -> other != binding).toList();
          return rest.isEmpty() ? null : rest;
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

  List<Binding> bindingsTo(NodeId node, String id) {
    // In this order, since a binding gets its slot before it leaves the list.
    List<Binding> bindings = new ArrayList<>(listed.getOrDefault(id, List.of()));
    if (slots.get(id) instanceof Binding bound) {
      bindings.add(bound);
    }
    bindings.removeIf(binding -> !binding.holder.node().equals(node));
    return bindings;
  }

  void recall(NodeId node, String id, Runnable then) {
    List<Binding> bindings = bindingsTo(node, id);
    var open = new AtomicInteger(bindings.size() + 1);
    Runnable onStill =
        () -> {
          if (open.decrementAndGet() == 0) {
            then.run();
          }
        };
    bindings.forEach(binding -> binding.recall(onStill));
    onStill.run();
  }
}
