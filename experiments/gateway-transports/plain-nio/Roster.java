package dev.troupe.tidewire.gateway;

import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Who is connected. Strangers, who have not signed in, have a limited number of places. A newcomer
 * waits for a place, and takes that of the oldest stranger once this has had a second. So a crowd
 * of real clients all get in, one after the other, and holding connections open keeps nobody out.
 */
final class Roster {
  /** What a stranger is given to sign in while others wait for its place. */
  static final long HURRIED_SIGN_IN_NANOS = 1_000_000_000;

  /** How long a newcomer waits for a hurried stranger's place, before it hurries another. */
  private static final int HURRY_MILLIS = 10;

  private record Stranger(long since, Runnable hurry) {}

  private final long maxSockets;
  private final long maxSignedIn;
  private final SequencedMap<SocketChannel, Stranger> strangers = new LinkedHashMap<>();
  private final Map<String, Integer> connectionsOfUser = new HashMap<>();
  private int sockets;
  private int signedIn;

  /** Some of the sockets stay free of users, so that a client can be told that the node is full. */
  Roster(long maxFiles) {
    maxSockets = maxFiles - 1; // One is for the newcomer that waits.
    long forRefusals = Math.min(maxFiles / 8, Limits.SOCKETS_FOR_REFUSALS);
    maxSignedIn = Math.min(maxFiles - forRefusals, Limits.MAX_CONNECTIONS);
  }

  long maxSignedIn() {
    return maxSignedIn;
  }

  /**
   * Waits until there is a place for one more stranger.
   *
   * @param hurry is run if this one keeps others waiting in turn. It closes the socket, unless the
   *     delay is the node's own.
   */
  synchronized void admit(SocketChannel channel, Runnable hurry) throws InterruptedException {
    while (sockets >= maxSockets || strangers.size() >= Limits.MAX_STRANGERS) {
      var oldest = strangers.firstEntry();
      if (oldest != null && System.nanoTime() - oldest.getValue().since > HURRIED_SIGN_IN_NANOS) {
        Stranger slow = oldest.getValue();
        strangers.putLast(oldest.getKey(), new Stranger(System.nanoTime(), slow.hurry));
        slow.hurry.run();
      }
      wait(HURRY_MILLIS);
    }
    sockets++;
    strangers.put(channel, new Stranger(System.nanoTime(), hurry));
  }

  /** Closes a socket that was admitted, and frees its place. */
  void close(SocketChannel channel) {
    try {
      channel.close();
    } catch (IOException _) {
      // Its file is released all the same.
    }
    synchronized (this) {
      strangers.remove(channel);
      sockets--;
      notifyAll();
    }
  }

  /** Waits until all sockets are closed, or the time is up. */
  synchronized void awaitEmpty(Duration timeout) throws InterruptedException {
    long deadline = System.nanoTime() + timeout.toNanos();
    for (long left; sockets > 0 && (left = deadline - System.nanoTime()) > 0; ) {
      TimeUnit.NANOSECONDS.timedWait(this, left);
    }
  }

  synchronized boolean isFull() {
    return signedIn >= maxSignedIn;
  }

  /** Returns why the user cannot sign in, or null if it has. */
  synchronized @Nullable Farewell signIn(SocketChannel channel, String user) {
    if (isFull()) {
      return Farewell.TRY_ELSEWHERE;
    }
    if (connectionsOfUser.getOrDefault(user, 0) >= Limits.MAX_CONNECTIONS_OF_USER) {
      return Farewell.TOO_MANY_CONNECTIONS;
    }
    strangers.remove(channel);
    connectionsOfUser.merge(user, 1, Integer::sum);
    signedIn++;
    notifyAll();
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
