package dev.troupe.cluster.remote;

import dev.troupe.cluster.NodeEvent;
import dev.troupe.cluster.view.Member;
import dev.troupe.process.Monitor;
import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.message.Messages;
import dev.troupe.process.message.Opaque;
import dev.troupe.process.schedule.GatedLock;
import dev.troupe.process.spi.AnyPid;
import dev.troupe.process.spi.DeliveryEngine;
import dev.troupe.process.spi.Watch;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Which nodes are within reach, and who wants to know. Its lock keeps the events in one order. */
final class NodeEvents {
  private final class Subscription<M> extends Watch implements Monitor, Opaque {
    private final AnyPid<M> subscriber;
    private final Function<NodeEvent, ? extends M> asMessage;

    Subscription(AnyPid<M> subscriber, Function<NodeEvent, ? extends M> asMessage) {
      this.subscriber = subscriber;
      this.asMessage = asMessage;
    }

    void tell(NodeEvent event) {
      engine.deliverLazily(subscriber, () -> asMessage.apply(event), Messages.weigh(event));
    }

    @Override
    public void fire(Pid<?> pid, Reason reason) {
      subscriptions.remove(this);
    }

    @Override
    public boolean cancel() {
      subscriber.unwatch(this);
      return subscriptions.remove(this);
    }

    /** Not the identity's, so that subscribers are told in the same order in a replay. */
    @Override
    public int hashCode() {
      return subscriber.hashCode();
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return this == other;
    }
  }

  private final DeliveryEngine engine;
  private final GatedLock lock = new GatedLock();
  private final Set<Subscription<?>> subscriptions = ConcurrentHashMap.newKeySet();
  private final Map<String, Member> byName = new TreeMap<>();
  private final List<Consumer<NodeId>> overdueListeners = new CopyOnWriteArrayList<>();
  private volatile List<Member> reachable = List.of();

  NodeEvents(DeliveryEngine engine) {
    this.engine = engine;
  }

  <M> Monitor subscribe(AnyPid<M> subscriber, Function<NodeEvent, ? extends M> asMessage) {
    Subscription<M> subscription = new Subscription<>(subscriber, asMessage);
    lock.runInTurn(
        () -> {
          subscriptions.add(subscription);
          reachable.forEach(node -> subscription.tell(new NodeEvent.Up(node)));
        });
    subscriber.watch(subscription);
    return subscription;
  }

  void publish(NodeEvent event) {
    lock.run(() -> publishInOrder(event));
  }

  private void publishInOrder(NodeEvent event) {
    switch (event) {
      case NodeEvent.Up(Member node) -> byName.put(node.name(), node);
      case NodeEvent.Down(Member node, _, _) -> byName.remove(node.name());
    }
    reachable = List.copyOf(byName.values());
    subscriptions.forEach(subscription -> subscription.tell(event));
  }

  void onOverdue(Consumer<NodeId> listener) {
    overdueListeners.add(listener);
  }

  void publishOverdue(NodeId node) {
    overdueListeners.forEach(listener -> engine.execute(() -> listener.accept(node)));
  }

  List<Member> reachable() {
    return reachable;
  }
}
