package dev.troupe.tidewire.gateway;

import io.netty.channel.Channel;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Who is connected. Strangers, who have not signed in, are counted apart and the oldest makes room
 * for the newest, so holding connections open keeps nobody out.
 */
final class Roster {
  private final SequencedSet<Channel> strangers = new LinkedHashSet<>();
  private final Map<String, Integer> connectionsOfUser = new HashMap<>();
  private int signedIn;

  synchronized void arrive(Channel channel) {
    strangers.add(channel);
    if (strangers.size() > Limits.MAX_STRANGERS) {
      strangers.removeFirst().close();
    }
  }

  synchronized void forgetStranger(Channel channel) {
    strangers.remove(channel);
  }

  synchronized boolean isStranger(Channel channel) {
    return strangers.contains(channel);
  }

  /** Returns false if the user has too many connections. */
  synchronized boolean signIn(Channel channel, String user) {
    if (connectionsOfUser.getOrDefault(user, 0) >= Limits.MAX_CONNECTIONS_OF_USER) {
      return false;
    }
    strangers.remove(channel);
    connectionsOfUser.merge(user, 1, Integer::sum);
    signedIn++;
    return true;
  }

  synchronized void signOut(String user) {
    connectionsOfUser.computeIfPresent(user, (_, count) -> count == 1 ? null : count - 1);
    signedIn--;
  }

  synchronized int signedIn() {
    return signedIn;
  }
}
