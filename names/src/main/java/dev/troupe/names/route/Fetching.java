package dev.troupe.names.route;

import dev.troupe.process.runtime.AnyPid;
import dev.troupe.process.runtime.LastWords;
import dev.troupe.process.runtime.Urgency;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * Takes the messages of dead senders out of a lobby, for a holder whose signal of such a death is
 * waiting for them. They wait neither for the look-up, since the holder has said who it is, nor for
 * room, since its mailbox is overdrawn for them. If that is refused they stay, and it asks again.
 * They do wait for the stream: see {@link Delivery}.
 *
 * <p>Those of all dead senders go together, or a kept process's could overtake its predecessor's.
 * So one fetch serves all signals of its watcher, and the others that come meanwhile are ignored.
 * Each would list the whole lobby, and have room made for the same messages again.
 *
 * @param whileItStays runs a hand-over, unless the watcher's promise to stay may be over
 */
record Fetching(
    Route<?> route,
    Lobby lobby,
    LastWords.Fetch fetch,
    Urgency urgency,
    Consumer<Runnable> whileItStays) {
  /** A request that is refused, or whose stream ends, has no answer. */
  private static final long FOR_AN_ANSWER = Duration.ofSeconds(1).toNanos();

  private static final long BETWEEN_FETCHES = Duration.ofMillis(100).toNanos();

  void start() {
    if (!fetch.stays() && lobby.bindingTo(fetch.watcher()) == null) {
      return;
    }
    if (!lobby.fetches.admits(fetch.watcher(), urgency, route.engine().nanoTime(), FOR_AN_ANSWER)) {
      return;
    }
    List<SendByName> sends =
        lobby.all().stream()
            .filter(SendByName.class::isInstance)
            .map(SendByName.class::cast)
            .filter(send -> send.sender().hasEnded())
            .toList();
    if (sends.isEmpty()) {
      onOver();
    } else {
      long bytes = sends.stream().mapToLong(SendByName::bytes).sum();
      var delivery = new Delivery(this, sends);
      holder()
          .overdraw(sends.size(), bytes, urgency, () -> route.engine().execute(delivery::begin));
    }
  }

  /**
   * Hands over those of these that are still in the lobby. Returns false if some may have stayed.
   *
   * @param isRecent whether the watcher's promise to stay can still be relied on
   */
  boolean handOver(Set<Parcel> sends, boolean isRecent) {
    if (lobby.bindingTo(fetch.watcher()) instanceof Binding found) {
      return lobby.hand(found, sends::contains);
    }
    var handed = new AtomicBoolean();
    if (fetch.stays() && isRecent) {
      var unlisted = new Binding(route.routes, route.id(), holder());
      unlisted.holder.watch(unlisted);
      whileItStays.accept(() -> handed.set(lobby.hand(unlisted, sends::contains)));
      unlisted.recall(() -> {});
    }
    return handed.get();
  }

  /** Other fetches of this urgency are ignored for a moment more. */
  void onOver() {
    lobby.fetches.pause(fetch.watcher(), urgency, route.engine().nanoTime(), BETWEEN_FETCHES);
  }

  @SuppressWarnings("unchecked") // Names are untyped between nodes, as pids are.
  AnyPid<Object> holder() {
    return (AnyPid<Object>) AnyPid.of(fetch.watcher());
  }
}
