package dev.troupe.tidewire.chat;

import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.topics.Event;
import dev.troupe.topics.Position;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A client that shows to the {@link Blockages} whether its session is waiting for it.
 *
 * @param edges how often a call has begun or ended, so it is odd during one
 */
record WatchedClient(Client client, AtomicInteger edges) implements Client {
  @Override
  public void onEvent(Event<Post> event) throws Exception {
    countEdge();
    client.onEvent(event);
    countEdge();
  }

  @Override
  public void onNotice(Notice notice) throws Exception {
    countEdge();
    client.onNotice(notice);
    countEdge();
  }

  @Override
  public void awaitCapacity() {
    countEdge();
    client.awaitCapacity();
    countEdge();
  }

  @Override
  public String user() {
    return client.user();
  }

  @Override
  public Optional<Map<String, Position>> positions() {
    return client.positions();
  }

  @Override
  public void onStart(Pid<SessionMessage> session) {
    client.onStart(session);
  }

  @Override
  public CompletableFuture<Boolean> isConnected() {
    return client.isConnected();
  }

  @Override
  public void challenge() {
    client.challenge();
  }

  @Override
  public void onDismissed() {
    client.onDismissed();
  }

  @Override
  public void onStranded() {
    client.onStranded();
  }

  @Override
  public void onClose() {
    client.onClose();
  }

  @Override
  public void onFailure(Reason reason, boolean restarting) {
    client.onFailure(reason, restarting);
  }

  /** Only the session writes it. */
  private void countEdge() {
    edges.setRelease(edges.getPlain() + 1);
  }
}
