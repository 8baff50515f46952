package dev.troupe.state.replica;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.state.peer.Alarm;
import dev.troupe.state.store.Store;
import java.time.Duration;

/** Keeps room in memory for a burst of writes or a heal, by moving the oldest rows to the table. */
public final class Settler {
  private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);
  private static final int WEIGHT = 512;

  private final Line line;
  private final Alarm nextLook;

  /** It waits its turn among the clients. */
  public Settler(Host<?> host, StoreQueue queue) {
    line = queue.clients();
    nextLook = new Alarm(host, BETWEEN_LOOKS, this::settle);
  }

  /** Sets the first look. */
  public void start() {
    nextLook.set();
  }

  private void settle() {
    line.change(WEIGHT, Store::settle, this::settled, nextLook::set);
  }

  private void settled(boolean isStillCrowded) {
    if (isStillCrowded) {
      settle();
    } else {
      nextLook.set();
    }
  }
}
