package dev.troupe.tidewire.gateway;

import dev.troupe.cluster.OpenFiles;
import io.netty.channel.Channel;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;

/**
 * The connections to the {@link ServerApi} that have shown the key. Only its loop uses this.
 *
 * <p>Half of the places may be kept between requests. Past that a response closes its connection,
 * which no request can race with. Only when all places are taken does an idle one give way.
 */
final class Callers {
  /** They come out of the node's reserve of open files. */
  static final int PLACES = Math.clamp(OpenFiles.ofThisJvm().reserved() / 4, 128, 1024);

  private final int places;
  private final Set<Channel> all = new HashSet<>();
  private final SequencedSet<Channel> idle = new LinkedHashSet<>();

  Callers(int places) {
    this.places = places;
  }

  int places() {
    return places;
  }

  /** A request has begun on it. Returns false if all places are taken by other requests. */
  boolean admit(Channel channel) {
    if (all.contains(channel)) {
      return true;
    }
    if (all.size() >= places) {
      idle.stream()
          .filter(it -> !ApiConnection.hasUnreadBytes(it))
          .findFirst()
          .ifPresent(Channel::close);
    }
    if (all.size() >= places) {
      return false;
    }
    all.add(channel);
    channel
        .closeFuture()
        .addListener(
            _ -> {
              all.remove(channel);
              idle.remove(channel);
            });
    return true;
  }

  /** Whether one more connection may stay open after its last response. */
  boolean mayKeepAnother() {
    return idle.size() < places / 2;
  }

  void onIdle(Channel channel) {
    if (all.contains(channel)) {
      idle.add(channel);
    }
  }

  void onBusy(Channel channel) {
    idle.remove(channel);
  }
}
