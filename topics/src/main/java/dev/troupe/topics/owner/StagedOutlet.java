package dev.troupe.topics.owner;

import dev.troupe.process.InvalidMessageException;
import dev.troupe.process.Pid;
import dev.troupe.process.spi.Caller;
import dev.troupe.process.spi.StagedEffects;
import dev.troupe.process.spi.TaskEngine;
import dev.troupe.topics.Key;
import dev.troupe.topics.Position;
import dev.troupe.topics.TopicUnavailableException;
import dev.troupe.topics.wire.Frame;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Holds back what a handler publishes until it returns, so that this shares one commit with what it
 * saves. It belongs to one run of an entity.
 */
final class StagedOutlet extends StagedEffects implements Outlet {
  private record Message(@Nullable Key key, Frame frame) {}

  private final OwnedTopic topic;
  private final TaskEngine engine;
  private final @Nullable Pid<?> entity = Caller.currentProcess();
  private final List<Message> messages = new ArrayList<>();
  private final Map<Key, Position> byKey = new HashMap<>();
  private final List<CompletableFuture<Position>> waiting = new ArrayList<>();
  private final List<Waiter> waiters = new ArrayList<>();
  private final WriteBudget writes;
  private long bytes;
  private boolean isLarge;

  /** From {@link WriteBudget#growingHandlers}. */
  private long taken;

  /** Inside the new process. */
  StagedOutlet(OwnedTopic topic, TaskEngine engine, WriteBudget writes) {
    this.writes = writes;
    this.topic = topic;
    this.engine = engine;
  }

  @Override
  public @Nullable Position find(Key key) {
    requireEntity();
    return byKey.get(key) instanceof Position staged ? staged : topic.find(key);
  }

  @Override
  public void makeRoomFor(Frame frame) {
    requireEntity();
    long needed = bytes + WriteBudget.weightOf(frame);
    if (needed > writes.ofAHandler) {
      throw new InvalidMessageException(
          "One handler of %s may publish %d MiB with this heap, since that is one write. Go on in another handler, as with continueWith"
              .formatted(topic.name(), writes.ofAHandler >> 20));
    }
    if (!isLarge && !messages.isEmpty() && needed > WriteBudget.OF_A_SMALL_HANDLER) {
      if (writes.growingHandlers.tryTake(needed - taken)) {
        taken = needed;
      } else {
        writes.largeHandlers.takeOrOverdraw(writes.ofAHandler, WriteBudget.PATIENCE);
        isLarge = true;
      }
    }
  }

  @Override
  public Position publish(@Nullable Key key, Frame frame, long now) {
    requireEntity();
    Position last = topic.lastPublished();
    request();
    messages.add(new Message(key, frame));
    bytes += WriteBudget.weightOf(frame);
    var position = new Position(last.epoch(), last.offset() + messages.size());
    if (key != null) {
      byKey.put(key, position);
    }
    return position;
  }

  @Override
  public void whenDurable(CompletableFuture<Position> future) {
    requireEntity();
    request();
    waiting.add(future);
  }

  @Override
  public void whenDurable(Waiter waiter) {
    requireEntity();
    request();
    waiters.add(waiter);
  }

  @Override
  public void release() {
    long now = engine.clock().now();
    try {
      messages.forEach(message -> topic.publish(message.key(), message.frame(), now));
      topic.commit();
      waiters.forEach(topic::whenDurable);
      waiting.forEach(topic::whenDurable);
    } finally {
      clear();
    }
  }

  @Override
  public void discard() {
    var failure =
        new TopicUnavailableException(
            "A handler of %s has failed, and so has published nothing".formatted(topic.name()));
    waiters.forEach(waiter -> waiter.onOutcome(false));
    waiting.forEach(future -> engine.execute(() -> future.completeExceptionally(failure)));
    clear();
  }

  private void clear() {
    if (taken > 0) {
      writes.growingHandlers.add(-taken);
      taken = 0;
    }
    if (isLarge) {
      writes.largeHandlers.add(-writes.ofAHandler);
    }
    isLarge = false;
    bytes = 0;
    messages.clear();
    byKey.clear();
    waiting.clear();
    waiters.clear();
  }

  private void requireEntity() {
    if (Caller.currentProcess() != entity) {
      throw new IllegalStateException(
          "Use the Publisher of %s only inside its entity's handlers".formatted(topic.name()));
    }
  }
}
