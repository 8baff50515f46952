package dev.troupe.node;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/**
 * The futures that a node gives its application for an order, such as to leave. Their stages never
 * run on the thread of a protocol, and they fail if the node stops first.
 */
final class Orders {
  private record Order(CompletableFuture<Void> work, CompletableFuture<Void> result) {}

  private final String name;
  private final Executor workers;
  private final Set<Order> open = ConcurrentHashMap.newKeySet();
  private volatile boolean hasStopped;

  Orders(String name, Executor workers, Lifetime lifetime) {
    this.name = name;
    this.workers = workers;
    var _ =
        lifetime
            .whenStopped()
            .whenComplete(
                (_, _) -> {
                  hasStopped = true;
                  open.forEach(this::end);
                });
  }

  CompletableFuture<Void> track(CompletableFuture<Void> work) {
    var order = new Order(work, new CompletableFuture<>());
    open.add(order);
    if (hasStopped) {
      end(order);
    }
    var _ = work.whenComplete((_, _) -> workers.execute(() -> end(order)));
    return order.result;
  }

  private void end(Order order) {
    open.remove(order);
    if (!order.work.isDone()) {
      order.result.completeExceptionally(
          new IllegalStateException("Node " + name + " has stopped"));
    } else {
      var _ =
          order.work.handle(
              (_, failure) ->
                  failure == null
                      ? order.result.complete(null)
                      : order.result.completeExceptionally(failure));
    }
  }
}
