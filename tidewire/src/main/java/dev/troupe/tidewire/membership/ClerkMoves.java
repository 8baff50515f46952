package dev.troupe.tidewire.membership;

import dev.troupe.cluster.Factory;
import dev.troupe.cluster.view.Member;
import dev.troupe.log.RecordStore;
import dev.troupe.names.Kept;
import dev.troupe.node.Node;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the clerks off a node that is much slower than others. A clerk serves users of all nodes,
 * and each change takes several rounds from where it runs. While its promises are slow, one record
 * is read both here and on another node, twice a second.
 *
 * <p>A clerk that is leaving begins no change. The calls for those fail as it stops, and their
 * senders ask its next run. Thread-safe.
 */
final class ClerkMoves {
  static final Factory<Boolean, HowLong> TIMER =
      new Factory<>("chat/time-a-read", Boolean.class, HowLong.class);

  private static final Logger LOG = LoggerFactory.getLogger(ClerkMoves.class);
  private static final long SLOW = Duration.ofMillis(100).toNanos();
  private static final long BETWEEN_RACES = Duration.ofMillis(500).toNanos();
  private static final long FORGOTTEN = Duration.ofSeconds(15).toNanos();
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  /** A race is lost by a read that is slow, and takes so many times as long as the other's. */
  private static final int MUCH = 3;

  /** So many more must be lost than not. Among equally busy nodes that takes minutes. */
  private static final int BEHIND_BY = 5;

  /** Asks for the nanoseconds that a read of the user's record takes. */
  record HowLong(String user, Pid<Long> reply) {}

  private final Node node;
  private final RecordStore<?> records;
  private final Function<String, Kept<?>> clerkOf;

  /** The ids of the clerks whose moves have had no outcome yet. */
  private final Set<String> leaving = ConcurrentHashMap.newKeySet();

  // Whoever has set this may use the others.
  private final AtomicBoolean isRacing = new AtomicBoolean();
  private long racedAt;
  private int behind;

  ClerkMoves(Node node, RecordStore<?> records, Function<String, Kept<?>> clerkOf) {
    this.node = node;
    this.records = records;
    this.clerkOf = clerkOf;
    racedAt = node.nanoTime();
    node.cluster().define(TIMER, _ -> new Stopwatch());
  }

  /** Returns that step of the user's clerk. */
  <T> CompletableFuture<T> timing(String user, CompletableFuture<T> step) {
    long began = node.nanoTime();
    var _ =
        step.thenRun(
            () -> {
              if (node.nanoTime() - began > SLOW && isRacing.compareAndSet(false, true)) {
                var _ = race(user).whenComplete((_, _) -> isRacing.set(false));
              }
            });
    return step;
  }

  /** Whether the user's clerk is being moved away from here. */
  boolean isLeaving(String user) {
    return !leaving.isEmpty() && leaving.contains(clerkOf.apply(user).id());
  }

  private void move(Kept<?> clerk, String other) {
    if (leaving.add(clerk.id())) {
      LOG.info("Clerk {} moves to {}, since this node is slow", clerk.id(), other);
      var _ = clerk.moveTo(other).whenComplete((_, _) -> leaving.remove(clerk.id()));
    }
  }

  /** No clerk is moved during a recovery, which makes all nodes slow in turn. */
  private CompletableFuture<?> race(String user) {
    List<Member> others = List.copyOf(node.cluster().reachable());
    long now = node.nanoTime();
    if (now - racedAt < BETWEEN_RACES
        || others.isEmpty()
        || !Reachability.absentFrom(node).isEmpty()) {
      return CompletableFuture.completedFuture(false);
    }
    behind = now - racedAt > FORGOTTEN ? 0 : behind;
    racedAt = now;
    String other = others.get(ThreadLocalRandom.current().nextInt(others.size())).name();
    return node.cluster()
        .launch(other, TIMER, true, PATIENCE)
        .thenCompose(timer -> timer.<Long>ask(reply -> new HowLong(user, reply), PATIENCE))
        .thenCombine(timeARead(user), (there, here) -> here > Math.max(SLOW, MUCH * there))
        .thenAccept(
            isLost -> {
              behind = Math.clamp(behind + (isLost ? 1 : -1), 0, BEHIND_BY);
              if (behind == BEHIND_BY) {
                move(clerkOf.apply(user), other);
              }
            });
  }

  private CompletableFuture<Long> timeARead(String user) {
    long began = node.nanoTime();
    return records.read(user).thenApply(_ -> node.nanoTime() - began);
  }

  private final class Stopwatch implements Behavior<HowLong> {
    @Override
    public void onStart(Context<HowLong> self) {
      self.idleTimeout(PATIENCE);
    }

    @Override
    public void onMessage(Context<HowLong> self, HowLong question) {
      self.onComplete(
          timeARead(question.user()),
          nanos -> {
            question.reply().send(nanos);
            self.stop();
          },
          _ -> self.stop());
    }

    @Override
    public void onIdle(Context<HowLong> self) {
      self.stop();
    }
  }
}
