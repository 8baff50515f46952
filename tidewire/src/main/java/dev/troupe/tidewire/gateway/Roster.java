package dev.troupe.tidewire.gateway;

import io.netty.channel.Channel;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Who is connected. Strangers, who have not signed in, are counted apart and the oldest makes room
 * for the newest, so holding connections open keeps nobody out.
 */
final class Roster {
  /** What a stranger is given to sign in while others wait for its socket. */
  private static final long HURRIED_SIGN_IN_NANOS = 1_000_000_000;

  private final long maxSignedIn;
  private final SequencedMap<Channel, Long> strangersSince = new LinkedHashMap<>();
  private final Map<String, Integer> connectionsOfUser = new HashMap<>();
  private int signedIn;

  /** Some of the sockets stay free of users, so that a client can be told that the node is full. */
  Roster(long maxSockets) {
    long forRefusals = Math.min(maxSockets / 8, Limits.SOCKETS_FOR_REFUSALS);
    maxSignedIn = Math.min(maxSockets - forRefusals, Limits.MAX_CONNECTIONS);
  }

  long maxSignedIn() {
    return maxSignedIn;
  }

  synchronized void arrive(Channel channel) {
    strangersSince.put(channel, System.nanoTime());
    if (strangersSince.size() > Limits.MAX_STRANGERS) {
      strangersSince.pollFirstEntry().getKey().close();
    }
  }

  /** The gateway has no socket left. */
  synchronized void dropSlowStrangers() {
    while (!strangersSince.isEmpty()
        && System.nanoTime() - strangersSince.firstEntry().getValue() > HURRIED_SIGN_IN_NANOS) {
      strangersSince.pollFirstEntry().getKey().close();
    }
  }

  synchronized void forgetStranger(Channel channel) {
    strangersSince.remove(channel);
  }

  synchronized boolean isStranger(Channel channel) {
    return strangersSince.containsKey(channel);
  }

  synchronized boolean isFull() {
    return signedIn >= maxSignedIn;
  }

  /** Returns why the user cannot sign in, or null if it has. */
  synchronized @Nullable Farewell signIn(Channel channel, String user) {
    if (isFull()) {
      return Farewell.TRY_ELSEWHERE;
    }
    if (connectionsOfUser.getOrDefault(user, 0) >= Limits.MAX_CONNECTIONS_OF_USER) {
      return Farewell.TOO_MANY_CONNECTIONS;
    }
    strangersSince.remove(channel);
    connectionsOfUser.merge(user, 1, Integer::sum);
    signedIn++;
    return null;
  }

  synchronized void signOut(String user) {
    connectionsOfUser.computeIfPresent(user, (_, count) -> count == 1 ? null : count - 1);
    signedIn--;
  }

  synchronized int signedIn() {
    return signedIn;
  }
}
