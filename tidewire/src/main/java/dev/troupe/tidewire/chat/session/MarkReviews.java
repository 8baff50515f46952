package dev.troupe.tidewire.chat.session;

import dev.troupe.node.Node;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.WorkClass;
import dev.troupe.tidewire.chat.SessionMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;

/**
 * Has the sessions that watch read marks read them again, if a notice may have been lost. Any node
 * may have been about to send one, so all do that after a node has come or gone. Thread-safe.
 *
 * <p>Invariant: a review begins after its cause, and after the replicas of presence have had their
 * time to agree. So a mark is either read by the review, or made late enough to find its session.
 */
public final class MarkReviews {
  /** Connected replicas agree within 3 s. */
  private static final long TO_SETTLE = Duration.ofSeconds(4).toNanos();

  private static final Duration TICK = Duration.ofMillis(250);
  private static final int REVIEWS_A_TICK = 50 * Runtime.getRuntime().availableProcessors();
  private static final int FIRST_SWEEP = 1024;

  /** Tells a session that its turn has come. */
  public record Due() implements SessionMessage.Internal {}

  /** Tells a session that its client had no room for a notice. */
  public record Dropped() implements SessionMessage.Internal {}

  private enum Call {
    TICK,
    NODE_CAME_OR_WENT
  }

  private final Node node;
  private final Set<Pid<SessionMessage>> watching = new HashSet<>();

  /** With the time of each one's latest cause. It keeps its place, so that none is starved. */
  private final SequencedMap<Pid<SessionMessage>, Long> waiting = new LinkedHashMap<>();

  private int nextSweep = FIRST_SWEEP;

  public MarkReviews(Node node) {
    this.node = node;
    node.spawn(new Clock());
  }

  /** Until the session ends. To sweep the dead out is cheaper than a monitor for each. */
  synchronized void add(Pid<SessionMessage> session) {
    watching.add(session);
    if (watching.size() >= nextSweep) {
      watching.removeIf(each -> !node.isAlive(each));
      nextSweep = FIRST_SWEEP + 2 * watching.size();
    }
  }

  /** A notice for this session may have been lost. */
  synchronized void askFor(Pid<SessionMessage> session) {
    waiting.put(session, node.nanoTime());
  }

  private synchronized void askForAll() {
    Long now = node.nanoTime();
    watching.forEach(session -> waiting.put(session, now));
  }

  private synchronized List<Pid<SessionMessage>> takeDue() {
    var due = new ArrayList<Pid<SessionMessage>>();
    while (due.size() < REVIEWS_A_TICK
        && !waiting.isEmpty()
        && node.nanoTime() - waiting.firstEntry().getValue() >= TO_SETTLE) {
      due.add(waiting.pollFirstEntry().getKey());
    }
    return due;
  }

  private final class Clock implements Behavior<Call> {
    private boolean hasANodeComeOrGone;

    @Override
    public void onStart(Context<Call> self) {
      node.cluster().subscribe(self.pid(), _ -> Call.NODE_CAME_OR_WENT);
      self.sendEvery(TICK, Call.TICK);
    }

    @Override
    public void onMessage(Context<Call> self, Call call) {
      if (call == Call.NODE_CAME_OR_WENT) {
        hasANodeComeOrGone = true;
      } else if (hasANodeComeOrGone) {
        hasANodeComeOrGone = false;
        askForAll();
      } else if (!node.admission().isShedding() && !node.state().isConverging()) {
        WorkClass.RECOVERY.run(() -> takeDue().forEach(session -> session.send(new Due())));
      }
    }
  }
}
