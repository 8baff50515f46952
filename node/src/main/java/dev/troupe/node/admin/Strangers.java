package dev.troupe.node.admin;

import io.netty.channel.Channel;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * The connections that have not shown the operator's token. Their number is bounded, and the oldest
 * makes room for the newest, so holding connections open keeps no probe out. Those that have sent a
 * request are counted apart, so that mute ones cannot displace a probe that awaits its answer.
 *
 * <p>For the endpoint's thread.
 */
final class Strangers {
  private final int maxOfEachKind;
  private final SequencedSet<Channel> mute = new LinkedHashSet<>();
  private final SequencedSet<Channel> awaitingReply = new LinkedHashSet<>();

  Strangers(int maxOfEachKind) {
    this.maxOfEachKind = maxOfEachKind;
  }

  void onConnected(Channel channel) {
    add(mute, channel);
  }

  void onRequest(Channel channel) {
    mute.remove(channel);
    add(awaitingReply, channel);
  }

  void forget(Channel channel) {
    mute.remove(channel);
    awaitingReply.remove(channel);
  }

  private void add(SequencedSet<Channel> kind, Channel channel) {
    kind.add(channel);
    if (kind.size() > maxOfEachKind) {
      kind.removeFirst().close();
    }
  }
}
