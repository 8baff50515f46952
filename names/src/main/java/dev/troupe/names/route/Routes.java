package dev.troupe.names.route;

import dev.troupe.names.wire.Keys;
import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;
import dev.troupe.process.spi.Addressing;
import dev.troupe.process.spi.AnyPid;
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
  private final ConcurrentHashMap<String, RouteSlot> slots = new ConcurrentHashMap<>();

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

  @Nullable RouteSlot slot(String id) {
    return slots.get(id);
  }

  /** Hands the buffered send to the cached holder, or leaves it in the name's send buffer. */
  void dispatch(String id, BufferedSend bufferedSend) {
    while (true) {
      switch (slotOrNewSendBuffer(id)) {
        case SendBuffer sendBuffer
            when sendBuffer.getInTurn(() -> sendBuffer.add(bufferedSend)) -> {
          if (sendBuffer.isOutOfReach()) {
            bufferedSend.excuse();
          }
          return;
        }
        case Binding binding when binding.enter() -> {
          try {
            bufferedSend.outbox().update(() -> bufferedSend.hand(binding, true));
          } finally {
            binding.leave();
          }
          return;
        }
        case RouteSlot closed -> vacate(id, closed);
      }
    }
  }

  /** See {@link dev.troupe.process.spi.Porter#take}. */
  boolean take(String id, Object message, int bytes) {
    RouteSlot slot = slots.get(id);
    if (slot == null) {
      bindIfHere(id);
    }
    if (!(slot instanceof Binding binding
        && binding.holder.isLocal()
        && !binding.isUnstarted()
        && binding.enter())) {
      return false;
    }
    try {
      binding.holder.deliverAs(Addressing.BY_NAME, 0, message, bytes);
      return true;
    } finally {
      binding.leave();
    }
  }

  /** Caches the holder if it runs on this node, so that entrusted messages find it. */
  @SuppressWarnings("unchecked") // Names are untyped between nodes, as pids are.
  public void bindIfHere(String id) {
    router.resolver.findHere(
        name(id),
        holder -> {
          String key = id.intern();
          var binding = new Binding(this, key, AnyPid.of((Pid<Object>) holder));
          if (slots.putIfAbsent(key, binding) == null) {
            binding.holder.watch(binding);
          }
        });
  }

  void onOffer(String id) {
    if (slotOrNewSendBuffer(id) instanceof SendBuffer sendBuffer) {
      sendBuffer.runInTurn(sendBuffer::onOffer);
    }
  }

  /** The key is interned, so that an application's own table of ids can share its cache lines. */
  private RouteSlot slotOrNewSendBuffer(String id) {
    return slots.get(id) instanceof RouteSlot slot
        ? slot
        : slots.computeIfAbsent(id.intern(), key -> new SendBuffer(this, key));
  }

  /** A send buffer is handing buffered sends to this binding. */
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
    for (RouteSlot slot : slots.values()) {
      if (slot instanceof SendBuffer sendBuffer) {
        sendBuffer.onNodeClosed();
      }
    }
  }

  void vacate(String id, RouteSlot slot) {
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
