package dev.troupe.state.peer;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.process.NodeId;
import dev.troupe.state.message.WriteUrgency;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Gathers items for each node into messages, which leave when they are full, or else once the steps
 * that are already waiting have run. So batching adds no delay on an idle node.
 */
public final class BatchingOutbox<T> {
  private static final int FULL = 256;

  private static final class Batch<T> {
    final List<T> items = new ArrayList<>();
    int weight;
  }

  private final Host<?> host;
  private final BiConsumer<NodeId, List<T>> send;
  private final Map<NodeId, Batch<T>> batches = new LinkedHashMap<>();
  private final BatchTimer timer;
  private boolean flushDue;

  /** {@code send} must not call back into the outbox. */
  public BatchingOutbox(Host<?> host, BiConsumer<NodeId, List<T>> send) {
    this.host = host;
    this.send = send;
    timer = new BatchTimer(host, this::flush);
  }

  /** Adds an item, whose weight is 1 for about every 500 bytes. */
  public void add(NodeId to, T item, int weight) {
    add(to, item, weight, WriteUrgency.NOW);
  }

  /** Adds an item that may wait for others. It keeps its place in the order. */
  public void add(NodeId to, T item, int weight, WriteUrgency urgency) {
    if (isLeftWaiting(to, item, weight) && !flushDue && timer.add(urgency)) {
      flushDue = true;
      host.execute(this::flush);
    }
  }

  private boolean isLeftWaiting(NodeId to, T item, int weight) {
    Batch<T> batch = batches.computeIfAbsent(to, _ -> new Batch<>());
    batch.items.add(item);
    batch.weight += weight;
    if (batch.weight < FULL) {
      return true;
    }
    batches.remove(to);
    send.accept(to, List.copyOf(batch.items));
    return false;
  }

  /** Sends everything now. */
  public void flush() {
    flushDue = false;
    timer.onBatch();
    batches.forEach((to, batch) -> send.accept(to, List.copyOf(batch.items)));
    batches.clear();
  }

  /** Drops what was meant for a stream that has ended, so that it does not go on the next. */
  public void discard(NodeId to) {
    batches.remove(to);
  }
}
