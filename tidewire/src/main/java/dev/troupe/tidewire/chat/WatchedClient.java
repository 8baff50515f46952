package dev.troupe.tidewire.chat;

import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.topics.Event;
import dev.troupe.topics.Position;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;

/** A client that shows to the {@link Blockages} whether its session is waiting for it. */
record WatchedClient(Client client, AtomicBoolean isInCall) implements Client {
  @Override
  public void onEvent(Event<Post> event) throws Exception {
    isInCall.setRelease(true);
    client.onEvent(event);
    isInCall.setRelease(false);
  }

  @Override
  public void onNotice(Notice notice) throws Exception {
    isInCall.setRelease(true);
    client.onNotice(notice);
    isInCall.setRelease(false);
  }

  @Override
  public void awaitCapacity() {
    isInCall.setRelease(true);
    client.awaitCapacity();
    isInCall.setRelease(false);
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
}
