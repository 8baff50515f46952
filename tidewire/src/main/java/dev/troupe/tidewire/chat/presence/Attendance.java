package dev.troupe.tidewire.chat.presence;

import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.Processes;
import dev.troupe.process.WorkClass;
import dev.troupe.state.Presence;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/**
 * Makes a node's sessions present, and goes on trying for as long as each lives. An entry is
 * written at once, since a process that wrote them all would get too few turns in a recovery. It is
 * made as recovery, so it shares a delta with the others of its shard and beat. Thread-safe.
 */
public final class Attendance {
  /** About as many as can start within their deadline. */
  private static final int MOST_IN_FLIGHT = 65_536;

  private static final Duration BETWEEN_WRITES = Duration.ofSeconds(1);

  private record Entry(String user, Pid<?> session) {}

  private final Function<String, Presence<Boolean>> presenceOf;
  private final Processes node;

  /** A session is in these at most once, and one that has ended is dropped in its turn. */
  private final Queue<Entry> waiting = new ConcurrentLinkedQueue<>();

  /** They count as in flight until they are tried again. */
  private final Queue<Entry> failed = new ConcurrentLinkedQueue<>();

  private final AtomicInteger unwritten = new AtomicInteger();
  private final AtomicInteger inFlight = new AtomicInteger();

  public Attendance(Processes node, Function<String, Presence<Boolean>> presenceOf) {
    this.node = node;
    this.presenceOf = presenceOf;
    node.spawn(this::tryAgain).send(true);
  }

  /** The entry goes when the session does. */
  public void add(String user, Pid<?> session) {
    unwritten.incrementAndGet();
    waiting.add(new Entry(user, session));
    writeWhatFits();
  }

  /** How many sessions have yet to be present. */
  public int unwritten() {
    return unwritten.get();
  }

  private void tryAgain(Context<Boolean> self, Boolean again) {
    while (failed.poll() instanceof Entry entry) {
      waiting.add(entry);
      inFlight.decrementAndGet();
    }
    writeWhatFits();
    self.sendAfter(BETWEEN_WRITES, again);
  }

  private void writeWhatFits() {
    while (inFlight.get() < MOST_IN_FLIGHT && waiting.poll() instanceof Entry entry) {
      if (node.isAlive(entry.session)) {
        inFlight.incrementAndGet();
        WorkClass.RECOVERY.run(() -> write(entry));
      } else {
        unwritten.decrementAndGet();
      }
    }
  }

  private void write(Entry entry) {
    var _ =
        presenceOf
            .apply(entry.user)
            .track(entry.session, true)
            .whenComplete((_, failure) -> onEnded(entry, failure == null));
  }

  private void onEnded(Entry entry, boolean isWritten) {
    if (isWritten) {
      inFlight.decrementAndGet();
      unwritten.decrementAndGet();
      writeWhatFits();
    } else {
      failed.add(entry);
    }
  }
}
