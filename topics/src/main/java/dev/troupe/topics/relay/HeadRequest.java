package dev.troupe.topics.relay;

import dev.troupe.process.NodeId;
import dev.troupe.process.spi.TaskEngine;
import dev.troupe.process.time.Alarm;
import dev.troupe.topics.Position;
import dev.troupe.topics.TopicUnavailableException;
import dev.troupe.topics.Update;
import dev.troupe.topics.wire.TopicName;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * A request for the owner's head. It is a fetch after a position that no topic has, so all requests
 * that wait at a relay share one round trip, and the page that answers them is empty. A relay that
 * has yet to attach needs no fetch, since the owner answers that with its head.
 */
public final class HeadRequest implements PageWaiter {
  /** The head, and who said so. */
  public record Reply(Position head, NodeId owner) {}

  private static final long PATIENCE = Duration.ofSeconds(4).toNanos();

  private final TaskEngine engine;
  private final CompletableFuture<Reply> reply = new CompletableFuture<>();
  private final Alarm timeout;

  /** The relay's last attempt to attach when the request came. */
  long attachment;

  HeadRequest(TaskEngine engine, TopicName topic) {
    this.engine = engine;
    timeout = engine.clock().after(PATIENCE, () -> engine.execute(() -> fail(topic, reply)));
    if (engine.isClosed()) {
      fail(topic, reply);
    }
  }

  CompletableFuture<Reply> reply() {
    return reply;
  }

  @Override
  public void onPage(FetchedPage page, RelayDelivery delivery) {
    answer(new Reply(new Position(page.after().epoch(), page.head()), page.owner()));
  }

  void answer(Reply result) {
    timeout.cancel();
    engine.execute(() -> reply.complete(result));
  }

  @Override
  public void onDelayed(Update.Delayed<Object> delayed, RelayDelivery delivery) {}

  @Override
  public boolean isGone() {
    return reply.isDone();
  }

  private static void fail(TopicName topic, CompletableFuture<Reply> reply) {
    reply.completeExceptionally(
        new TopicUnavailableException(
            "The owner of topic " + topic + " has not been reached within 4 s; try again"));
  }
}
