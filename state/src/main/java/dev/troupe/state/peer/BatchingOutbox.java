package dev.troupe.state.peer;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.process.NodeId;
import dev.troupe.state.message.WriteUrgency;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Gathers items for each node into messages, which leave when they are full, or else once the steps
 * that are already waiting have run. So batching adds no delay on an idle node. An item that may
 * linger does so until one for the same node cannot, or for 40 ms at most.
 */
public final class BatchingOutbox<T> {
  private static final int FULL = 256;
  private static final Duration LINGER = Duration.ofMillis(40);

  private static final class Batch<T> {
    final List<T> items = new ArrayList<>();
    int weight;
    boolean mayLinger = true;
  }

  private final Host<?> host;
  private final BiConsumer<NodeId, List<T>> send;
  private final Map<NodeId, Batch<T>> batches = new LinkedHashMap<>();
  private final BatchTimer timer;
  private final OnDemandTimer lingering;
  private boolean flushDue;

  /** {@code send} must not call back into the outbox. */
  public BatchingOutbox(Host<?> host, BiConsumer<NodeId, List<T>> send) {
    this.host = host;
    this.send = send;
    timer = new BatchTimer(host, this::flushUrgent);
    lingering = new OnDemandTimer(host, LINGER, this::flush);
  }

  /** Adds an item, whose weight is 1 for about every 500 bytes. */
  public void add(NodeId to, T item, int weight) {
    add(to, item, weight, WriteUrgency.NOW);
  }

  /** Adds an item that may wait for others. It keeps its place in the order. */
  public void add(NodeId to, T item, int weight, WriteUrgency urgency) {
    Batch<T> batch = batches.computeIfAbsent(to, _ -> new Batch<>());
    batch.items.add(item);
    batch.weight += weight;
    batch.mayLinger &= urgency == WriteUrgency.LINGERING;
    if (batch.weight >= FULL) {
      batches.remove(to);
      send.accept(to, List.copyOf(batch.items));
    } else if (urgency == WriteUrgency.LINGERING) {
      lingering.set();
    } else if (!flushDue && timer.add(urgency)) {
      flushDue = true;
      host.execute(this::flushUrgent);
    }
  }

  /** Sends everything now. */
  public void flush() {
    batches.values().forEach(batch -> batch.mayLinger = false);
    flushUrgent();
  }

  private void flushUrgent() {
    flushDue = false;
    timer.onBatch();
    batches.forEach(
        (to, batch) -> {
          if (!batch.mayLinger) {
            send.accept(to, List.copyOf(batch.items));
          }
        });
    batches.values().removeIf(batch -> !batch.mayLinger);
  }

  /** Drops what was meant for a stream that has ended, so that it does not go on the next. */
  public void discard(NodeId to) {
    batches.remove(to);
  }
}
