package dev.troupe.names.route;

import dev.troupe.process.runtime.AnyPid;
import dev.troupe.process.runtime.LastWords;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Takes the messages of dead senders out of a lobby, for a holder whose signal of such a death is
 * waiting for them. They wait neither for the look-up, since the holder has said who it is, nor for
 * room, since its mailbox is overdrawn for them. If that is refused they stay, and it asks again.
 *
 * <p>Those of all dead senders go together, or a kept process's could overtake its predecessor's.
 */
record Fetching(Route<?> route, Lobby lobby, LastWords.Fetch fetch) {
  void start() {
    if (!fetch.stays() && lobby.bindingTo(fetch.watcher()) == null) {
      return;
    }
    List<SendByName> sends =
        lobby.all().stream()
            .filter(SendByName.class::isInstance)
            .map(SendByName.class::cast)
            .filter(send -> send.sender().hasEnded())
            .toList();
    if (!sends.isEmpty()) {
      long bytes = sends.stream().mapToLong(SendByName::bytes).sum();
      Runnable handOver = () -> handOver(new HashSet<>(sends));
      holder().overdraw(sends.size(), bytes, () -> route.engine().execute(handOver));
    }
  }

  private void handOver(Set<Parcel> sends) {
    if (lobby.bindingTo(fetch.watcher()) instanceof Binding found) {
      lobby.hand(found, sends::contains);
    } else if (fetch.stays()) {
      var unlisted = new Binding(route.routes, route.id(), holder());
      unlisted.holder.watch(unlisted);
      lobby.hand(unlisted, sends::contains);
      unlisted.recall(() -> {});
    }
  }

  @SuppressWarnings("unchecked") // Names are untyped between nodes, as pids are.
  private AnyPid<Object> holder() {
    return (AnyPid<Object>) AnyPid.of(fetch.watcher());
  }
}
