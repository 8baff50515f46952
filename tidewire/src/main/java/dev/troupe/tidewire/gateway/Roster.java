package dev.troupe.tidewire.gateway;

import io.netty.channel.Channel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Who is connected. Strangers, who have not signed in, have a limited number of places. While none
 * is free newcomers wait, and the oldest strangers go once they have had a second. So a crowd of
 * real clients all get in, one after the other, and holding connections open keeps nobody out.
 */
final class Roster {
  /**
   * What a stranger is given to sign in while others wait for its place: from connecting, and again
   * from its handshake.
   */
  private static final long HURRIED_SIGN_IN_NANOS = 1_000_000_000;

  /** So few go at a time, since places may be freed by sign-ins meanwhile. */
  private static final int DROPPED_AT_ONCE = 16;

  private static final int BYTES_FOR_MORE_TIME = 4 << 10;
  private static final int MOST_EXTENSIONS = 29;
  private static final int MOST_BYTES_OF_A_SIGN_IN = 2 << 20;

  private final long maxSockets;
  private final long maxSignedIn;
  private final SequencedMap<Channel, Long> strangersSince = new LinkedHashMap<>();
  private final Map<String, List<Outbox>> connectionsOfUser = new HashMap<>();
  private final Map<Channel, Future<?>> deadlines = new HashMap<>();
  private final Set<Channel> halfClosed = new HashSet<>();
  private int sockets;
  private int signedIn;

  /** Those of the signed in, and those that have signed out and are still half open. */
  private int socketsOfUsers;

  /** Some of the sockets stay free of users, so that a client can be told that the node is full. */
  Roster(long maxSockets) {
    this.maxSockets = maxSockets;
    long forRefusals = Math.min(maxSockets / 8, Limits.SOCKETS_FOR_REFUSALS);
    maxSignedIn = Math.min(maxSockets - forRefusals, Limits.MAX_CONNECTIONS);
  }

  long maxSignedIn() {
    return maxSignedIn;
  }

  synchronized boolean hasPlace() {
    return sockets < maxSockets && strangersSince.size() < Limits.MAX_STRANGERS;
  }

  synchronized void arrive(Channel channel) {
    sockets++;
    strangersSince.put(channel, System.nanoTime());
  }

  /**
   * Tells a stranger to go, unless it has signed in by then. One whose sign-in is still coming in
   * gets as long again, up to 30 times as long in all.
   */
  void setDeadline(Channel channel, Duration within) {
    setDeadline(channel, within, 0, MOST_EXTENSIONS);
  }

  private synchronized void setDeadline(
      Channel channel, Duration within, int receivedBefore, int extensions) {
    Runnable dismiss =
        () -> {
          if (channel instanceof DirectChannel socket
              && extensions > 0
              && socket.received() - receivedBefore >= BYTES_FOR_MORE_TIME
              && socket.received() < MOST_BYTES_OF_A_SIGN_IN) {
            setDeadline(channel, within, socket.received(), extensions - 1);
          } else {
            channel.pipeline().fireUserEventTriggered(Farewell.NOT_SIGNED_IN);
          }
        };
    if (strangersSince.containsKey(channel)) {
      deadlines.put(
          channel, channel.eventLoop().schedule(dismiss, within.toNanos(), TimeUnit.NANOSECONDS));
    }
  }

  /** It could not have signed in before now. */
  synchronized void onUpgraded(Channel channel) {
    if (strangersSince.containsKey(channel)) {
      strangersSince.putLast(channel, System.nanoTime());
    }
  }

  /** No place is free. */
  void dropSlowStrangers() {
    slowStrangers().forEach(Channel::close);
  }

  synchronized List<Channel> strangers() {
    return List.copyOf(strangersSince.keySet());
  }

  /**
   * Its client has been sent its farewell, and may still be reading its way there. Returns false
   * for a stranger, who has no posts to read.
   */
  synchronized boolean keepHalfClosed(Channel channel) {
    return !strangersSince.containsKey(channel) && halfClosed.add(channel);
  }

  synchronized void onClosed(Channel channel) {
    forgetStranger(channel);
    boolean wasLastHalfClosed = halfClosed.remove(channel) && halfClosed.isEmpty();
    if (--sockets == 0 || wasLastHalfClosed) {
      notifyAll();
    }
  }

  /** Waits until all sockets are closed, or the time is up. */
  synchronized void awaitEmpty(Duration timeout) throws InterruptedException {
    await(() -> sockets == 0, timeout);
  }

  /** Waits until no socket is half closed, or the time is up. */
  synchronized void awaitLastReaders(Duration timeout) throws InterruptedException {
    await(halfClosed::isEmpty, timeout);
  }

  synchronized boolean isFull() {
    return socketsOfUsers >= maxSignedIn;
  }

  /** Returns why the user cannot sign in, or null if it has. */
  synchronized @Nullable Farewell signIn(Channel channel, String user, Outbox outbox) {
    if (isFull()) {
      return Farewell.TRY_ELSEWHERE;
    }
    if (connectionsOf(user).size() >= Limits.MAX_CONNECTIONS_OF_USER) {
      return Farewell.TOO_MANY_CONNECTIONS;
    }
    forgetStranger(channel);
    var all = new ArrayList<>(connectionsOf(user));
    all.add(outbox);
    connectionsOfUser.put(user, List.copyOf(all));
    socketsOfUsers++;
    signedIn++;
    return null;
  }

  /** A session has ended. Its socket keeps its place, or a few users could hold all sockets. */
  synchronized void signOut() {
    signedIn--;
  }

  /** A socket on which the user had signed in has closed. */
  synchronized void freePlace(String user, Outbox outbox) {
    connectionsOfUser.computeIfPresent(
        user,
        (_, all) -> all.size() == 1 ? null : all.stream().filter(it -> it != outbox).toList());
    socketsOfUsers--;
  }

  synchronized List<Outbox> connectionsOf(String user) {
    return connectionsOfUser.getOrDefault(user, List.of());
  }

  synchronized int signedIn() {
    return signedIn;
  }

  private synchronized List<Channel> slowStrangers() {
    return strangersSince.entrySet().stream()
        .limit(DROPPED_AT_ONCE)
        .filter(stranger -> System.nanoTime() - stranger.getValue() > HURRIED_SIGN_IN_NANOS)
        .map(Map.Entry::getKey)
        .filter(Channel::isRegistered)
        .toList();
  }

  private void await(BooleanSupplier isDone, Duration timeout) throws InterruptedException {
    long deadline = System.nanoTime() + timeout.toNanos();
    for (long left; !isDone.getAsBoolean() && (left = deadline - System.nanoTime()) > 0; ) {
      TimeUnit.NANOSECONDS.timedWait(this, left);
    }
  }

  private void forgetStranger(Channel channel) {
    strangersSince.remove(channel);
    if (deadlines.remove(channel) instanceof Future<?> deadline) {
      deadline.cancel(false);
    }
  }
}
