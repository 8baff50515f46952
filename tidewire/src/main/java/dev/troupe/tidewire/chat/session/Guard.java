package dev.troupe.tidewire.chat.session;

import dev.troupe.process.Pid;
import dev.troupe.process.Processes;
import dev.troupe.tidewire.chat.SessionMessage;
import dev.troupe.tidewire.chat.forwarder.SignInQueue;
import dev.troupe.topics.Lateness;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Interrupts all clients when their node has {@linkplain Lateness lapsed}, without a worker. Their
 * sessions go on delivering, and call their rooms live again once the node has caught up.
 * Thread-safe.
 *
 * <p>Invariant: no client stays live through the start of a lapse. The {@link #phase} rises before
 * any client is told, and a session reads it after each {@code Live}. So either this finds the
 * client signed in and tells it after that {@code Live}, or the session takes the {@code Live}
 * back.
 */
public final class Guard {
  /** An interrupted client is signed in again or closed within 30 s, and closing takes time too. */
  private static final long TO_SIGN_IN_AGAIN = Duration.ofSeconds(27).toNanos();

  /** So many clients are told by one thread. */
  private static final int SHARE = 1024;

  private static final int FIRST_SWEEP = 1024;

  /** The node has lapsed, and so entered this phase. */
  public record Lapsed(int phase) implements SessionMessage.Internal {}

  /** The node has caught up, and so entered this phase. */
  public record CaughtUp(int phase) implements SessionMessage.Internal {}

  private record Lapse(int phase, long began) {}

  private final Processes node;
  private final Lateness lateness;
  private final SignInQueue signIns;
  private final ConcurrentHashMap<Pid<SessionMessage>, WatchedClient> clients =
      new ConcurrentHashMap<>();
  private final AtomicInteger nextSweep = new AtomicInteger(FIRST_SWEEP);
  private final int salt;
  private volatile int phase;

  /** What the last {@link #sendAway} has left to the next. */
  private double partOfAClient;

  /** It goes round, or those who have only just come would be the first to go. */
  private int nextLot;

  /** Those whose clients still have time to be signed in again. For the thread that looks. */
  private final Queue<Lapse> recent = new ArrayDeque<>();

  public Guard(Processes node, Lateness lateness, SignInQueue signIns) {
    this.node = node;
    salt = node.id().hashCode();
    this.lateness = lateness;
    this.signIns = signIns;
    var _ = lateness.watch(this::onLook);
  }

  /** It rises as a lapse begins and as it ends, so it is odd during one. */
  int phase() {
    return phase;
  }

  /** A session that is killed cannot remove itself, so the dead are swept out now and then. */
  void add(Pid<SessionMessage> session, WatchedClient client) {
    clients.put(session, client);
    int due = nextSweep.get();
    if (clients.size() >= due && nextSweep.compareAndSet(due, Integer.MAX_VALUE)) {
      clients.keySet().removeIf(each -> !node.isAlive(each));
      nextSweep.set(FIRST_SWEEP + 2 * clients.size());
    }
  }

  void remove(Pid<SessionMessage> session) {
    clients.remove(session);
  }

  /**
   * For the {@link dev.troupe.tidewire.chat.forwarder.Blockages}. Null if the session has ended.
   */
  public @Nullable AtomicInteger edgesOf(Pid<SessionMessage> session) {
    return clients.get(session) instanceof WatchedClient client ? client.edges() : null;
  }

  /** Says whether the session's client shows that it is there after this call. It may never say. */
  public CompletableFuture<Boolean> challenge(Pid<SessionMessage> session) {
    if (!(clients.get(session) instanceof WatchedClient client)) {
      return CompletableFuture.completedFuture(false);
    }
    return client.probe();
  }

  /**
   * Sends about that share of the clients to other nodes, but not more than {@code most}, and
   * returns how many. It takes whole users, or their forwarders' work would stay. For one thread at
   * a time, which looks at every client.
   */
  public int sendAway(double share, int most) {
    int[] ofLot = new int[WatchedClient.LOTS];
    clients.values().forEach(client -> ofLot[client.lot()] += client.isSentAway() ? 0 : 1);
    int all = IntStream.of(ofLot).sum();
    double due = share * all + partOfAClient;
    partOfAClient = due % 1;
    int wanted = Math.min(Math.min(most, all), (int) due);
    var drawn = new BitSet();
    for (int left = wanted; left > 0; nextLot = (nextLot + 1) % WatchedClient.LOTS) {
      drawn.set(nextLot);
      left -= ofLot[nextLot];
    }
    int sent = 0;
    for (WatchedClient client : clients.values()) {
      if (sent < most && drawn.get(client.lot()) && !client.isSentAway()) {
        client.sendAway();
        sent++;
      }
    }
    return sent;
  }

  /** A user has another on each node, so one that was the first to go is not the first again. */
  short lotOf(String user) {
    int mixed = (user.hashCode() ^ salt) * 0x9E3779B9;
    return (short) (((mixed ^ mixed >>> 15) * 0x85EBCA6B >>> Short.SIZE) % WatchedClient.LOTS);
  }

  private void onLook() {
    long now = node.nanoTime();
    if (lateness.hasLapsed() != (phase % 2 == 1)) {
      int next = phase + 1;
      phase = next;
      if (next % 2 == 1) {
        interruptAll(next, now);
      } else {
        var caughtUp = new CaughtUp(next);
        clients.keySet().forEach(session -> signIns.enqueue(() -> session.send(caughtUp)));
      }
    }
    while (recent.peek() instanceof Lapse lapse && now - lapse.began() >= TO_SIGN_IN_AGAIN) {
      recent.remove();
      clients.forEachValue(SHARE, client -> client.strandUnlessPast(lapse.phase()));
    }
  }

  /**
   * The sessions' mail comes last, since it is in no hurry, and only this thread is never held
   * back.
   */
  private void interruptAll(int begun, long now) {
    recent.add(new Lapse(begun, now));
    clients.forEachValue(SHARE, client -> client.interruptFromOutside(begun));
    var lapsed = new Lapsed(begun);
    clients.forEach(
        (session, client) -> {
          if (client.mustHearOf(begun)) {
            session.send(lapsed);
          }
        });
  }
}
