package dev.troupe.node.admin;

import dev.troupe.node.http.Lobby;
import io.netty.channel.Channel;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * The connections that have not shown the operator's token. Mute ones are in the {@link Lobby}.
 * Those that have sent a request are counted apart, so that mute ones cannot displace a probe that
 * awaits its answer. There the oldest makes room for the newest.
 *
 * <p>For the endpoint's thread.
 */
final class Strangers {
  final Lobby mute;
  private final int maxOfEachKind;
  private final SequencedSet<Channel> awaitingReply = new LinkedHashSet<>();

  Strangers(int maxOfEachKind) {
    this.maxOfEachKind = maxOfEachKind;
    mute = new Lobby(maxOfEachKind);
  }

  void onRequest(Channel channel) {
    mute.release(channel);
    awaitingReply.add(channel);
    if (awaitingReply.size() > maxOfEachKind) {
      awaitingReply.removeFirst().close();
    }
  }

  void forget(Channel channel) {
    mute.release(channel);
    awaitingReply.remove(channel);
  }
}
