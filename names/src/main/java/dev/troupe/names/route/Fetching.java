package dev.troupe.names.route;

import dev.troupe.process.runtime.AnyPid;
import dev.troupe.process.runtime.LastWords;
import dev.troupe.process.runtime.Urgency;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Takes the messages of dead senders out of a lobby, for a holder whose signal of such a death is
 * waiting for them. They wait neither for the look-up, since the holder has said who it is, nor for
 * room, since its mailbox is overdrawn for them. If that is refused they stay, and it asks again.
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
      lobby.fetches.pause(fetch.watcher(), urgency, route.engine().nanoTime(), BETWEEN_FETCHES);
    } else {
      long bytes = sends.stream().mapToLong(SendByName::bytes).sum();
      Runnable handOver = () -> handOver(new HashSet<>(sends));
      holder().overdraw(sends.size(), bytes, urgency, () -> route.engine().execute(handOver));
    }
  }

  private void handOver(Set<Parcel> sends) {
    if (lobby.bindingTo(fetch.watcher()) instanceof Binding found) {
      lobby.hand(found, sends::contains);
    } else if (fetch.stays()) {
      var unlisted = new Binding(route.routes, route.id(), holder());
      unlisted.holder.watch(unlisted);
      whileItStays.accept(() -> lobby.hand(unlisted, sends::contains));
      unlisted.recall(() -> {});
    }
    lobby.fetches.pause(fetch.watcher(), urgency, route.engine().nanoTime(), BETWEEN_FETCHES);
  }

  @SuppressWarnings("unchecked") // Names are untyped between nodes, as pids are.
  private AnyPid<Object> holder() {
    return (AnyPid<Object>) AnyPid.of(fetch.watcher());
  }
}
