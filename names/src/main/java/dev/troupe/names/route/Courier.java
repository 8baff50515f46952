package dev.troupe.names.route;

import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Collects the last sends that a closing node gives it ({@link Relay}), sends them by their name,
 * and ends. They are then its own last sends, and wait in this node's lobby for the holder's room.
 */
public final class Courier implements Behavior<Object> {
  /** No fault holds a message up for over 5 s, so after this no more will come. */
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private final Route<Object> route;
  private final List<Object> messages = new ArrayList<>();

  public Courier(Router router, String receiver) {
    route = router.routeTo(receiver);
  }

  @Override
  public void onStart(Context<Object> self) {
    self.idleTimeout(PATIENCE);
  }

  /** Its own pid, which no application has, says that all have come. */
  @Override
  public void onMessage(Context<Object> self, Object message) {
    if (self.pid().equals(message)) {
      deliver(self);
    } else {
      messages.add(message);
      self.idleTimeout(PATIENCE);
    }
  }

  @Override
  public void onIdle(Context<Object> self) {
    deliver(self);
  }

  private void deliver(Context<Object> self) {
    for (Object message : messages) {
      if (route.binding() instanceof Binding cached) {
        cached.recall(() -> {}); // Only a lobby sends no faster than the holder has room.
      }
      route.send(message);
    }
    self.stop();
  }
}
