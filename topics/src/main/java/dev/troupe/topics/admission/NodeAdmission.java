package dev.troupe.topics.admission;

import dev.troupe.process.WorkClass;
import dev.troupe.process.schedule.BriefLock;
import dev.troupe.process.spi.TaskEngine;
import dev.troupe.topics.AdmissionControl;
import dev.troupe.topics.submit.Limit;
import dev.troupe.topics.submit.Submissions;
import dev.troupe.topics.wire.Link;
import dev.troupe.topics.wire.TopicLinks;
import dev.troupe.topics.wire.TopicMessage;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * A node's admission control. Its probe goes a request's way: through the workers' queues, through
 * one of the loops that write to clients, and on the live lane to another node and back. On
 * saturated cores any of these may be the longest.
 *
 * <p>It goes to the node that answered last, and then to others until one answers. So only this
 * node's own trouble, or that of all, holds it up.
 *
 * <p>What waits beyond the probe's way, as in a slow store, shows in the requests that await their
 * receipts. So the door also refuses while {@link Submissions} has little room.
 */
public final class NodeAdmission implements AdmissionControl {
  private static final Duration LATE = Duration.ofMillis(40);

  /**
   * The slowest requests wait five times as long as a probe. A lower target is within the noise of
   * a shared machine, where it would leave cores idle.
   */
  private static final Duration TARGET = Duration.ofMillis(15);

  private static final int ALWAYS_ADMITTED_IN_A_ROUND = 16;

  /** With twice as many, posts through sockets waited over a second before the door closed. */
  private static final int CROWD = 1024;

  /** The first turn waits with what comes from outside, and the rest with what that sets off. */
  private static final int TURNS = 4;

  private static final long BEFORE_ANOTHER_PING = Duration.ofMillis(10).toNanos();

  /** Those loops write the refusals too, so no window could keep their wait at the target. */
  private static final int LOOPS_MAY_WAIT_TIMES = 16;

  private record Stage(Executor loops, AtomicReference<@Nullable Runnable> waiting) {
    void pass(Runnable then) {
      waiting.set(then);
      try {
        loops.execute(this::release);
      } catch (RejectedExecutionException _) {
        release();
      }
    }

    void release() {
      if (waiting.getAndSet(null) instanceof Runnable then) {
        then.run();
      }
    }
  }

  private final TaskEngine engine;
  private final TopicLinks links;
  private final Submissions submissions;
  private final BriefLock lock = new BriefLock();
  private final AdmissionWindow window;
  private final List<Stage> stages = new CopyOnWriteArrayList<>();

  private final RefusedRequests refused = new RefusedRequests();
  private long round;

  /** When this round's first ping left. Null unless a pong is awaited. */
  private @Nullable Long firstPingAt;

  /** The part of this round's wait that does not count. */
  private long forgiven;

  private long lastPingAt;
  private int pings;
  private @Nullable Link answeredLast;

  /** By name, each node's quickest round trip, so that distance does not count as a queue. */
  private final Map<String, Long> quickest = new HashMap<>();

  public NodeAdmission(TaskEngine engine, TopicLinks links, Submissions submissions) {
    this.submissions = submissions;
    this.engine = engine;
    this.links = links;
    window =
        new AdmissionWindow(
            LATE,
            CROWD / ALWAYS_ADMITTED_IN_A_ROUND,
            TARGET,
            ALWAYS_ADMITTED_IN_A_ROUND,
            engine.nanoTime());
  }

  @Override
  public boolean admits() {
    return admits(false, 0);
  }

  @Override
  public boolean admits(long request) {
    return admits(true, request);
  }

  private boolean admits(boolean isKnown, long request) {
    long now = engine.nanoTime();
    boolean isAdmitted;
    boolean needsProbe;
    lock.lock();
    try {
      if (!window.isShedding(now)) {
        refused.clear();
      }
      boolean isRetry = isKnown && refused.contains(request);
      isAdmitted = window.admits(isRetry, submissions.hasRoomFor(isRetry, now), now);
      if (isKnown && !isAdmitted) {
        refused.add(request);
      }
      needsProbe = window.beginProbe(now);
      if (needsProbe) {
        submissions.onCalmRate(window.calmPerSecond());
      }
      if (firstPingAt != null && now - lastPingAt >= BEFORE_ANOTHER_PING) {
        ping(nextPeer(), now);
      }
    } finally {
      lock.unlock();
    }
    if (!isAdmitted) {
      submissions.log().add(Limit.DOOR, engine.id(), now);
    }
    if (needsProbe) {
      takeTurns(TURNS);
    }
    return isAdmitted;
  }

  @Override
  public Duration retryAfter() {
    return lock.get(window::retryAfter);
  }

  @Override
  public boolean isShedding() {
    return lock.get(() -> window.isShedding(engine.nanoTime()));
  }

  /** The answer to a peer's ping. */
  public TopicMessage.Pong pong(long ofRound, boolean holdsAllNames) {
    long now = engine.nanoTime();
    return lock.get(
        () ->
            new TopicMessage.Pong(
                ofRound, window.calmPerSecond(), holdsAllNames, window.keepsUp(now)));
  }

  /** From the network's thread. */
  public void onPong(Link from, TopicMessage.Pong pong) {
    lock.run(
        () -> {
          window.onPeersCalm(pong.calmPerSecond(), pong.keepsUp());
          if (pong.round() == round && firstPingAt instanceof Long sent) {
            long now = engine.nanoTime();
            answeredLast = from;
            end(now, quickest.merge(from.node().name(), now - sent, Math::min));
          }
        });
  }

  /** Probes also wait behind these loops' tasks. Run the result once the loops have ended. */
  public Runnable probeThrough(Executor loops) {
    var stage = new Stage(loops, new AtomicReference<>());
    stages.add(stage);
    return () -> {
      stages.remove(stage);
      stage.release(); // Loops that end may drop a task, and the round would never be over.
    };
  }

  private void takeTurns(int left) {
    if (left > 0) {
      engine.execute(WorkClass.LIVE, () -> takeTurns(left - 1));
    } else {
      passLoops(stages.iterator(), engine.nanoTime());
    }
  }

  private void passLoops(Iterator<Stage> rest, long since) {
    if (rest.hasNext()) {
      rest.next().pass(() -> passLoops(rest, since));
      return;
    }
    lock.run(
        () -> {
          firstPingAt = engine.nanoTime();
          forgiven = (firstPingAt - since) / LOOPS_MAY_WAIT_TIMES * (LOOPS_MAY_WAIT_TIMES - 1);
          ping(answeredLast != null ? answeredLast : nextPeer(), firstPingAt);
        });
  }

  private void ping(@Nullable Link peer, long now) {
    lastPingAt = now;
    if (peer == null || !peer.send(new TopicMessage.Ping(round))) {
      answeredLast = null;
      end(now, 0);
    }
  }

  private void end(long now, long way) {
    round++;
    firstPingAt = null;
    window.endProbe(now, way + forgiven);
  }

  private @Nullable Link nextPeer() {
    List<Link> peers =
        links.nodes().stream()
            .filter(node -> !node.equals(engine.id()))
            .map(links::to)
            .filter(Objects::nonNull)
            .toList();
    return peers.isEmpty() ? null : peers.get(Math.floorMod(pings++, peers.size()));
  }
}
