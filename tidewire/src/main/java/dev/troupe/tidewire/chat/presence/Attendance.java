package dev.troupe.tidewire.chat.presence;

import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.Processes;
import dev.troupe.process.WorkClass;
import dev.troupe.state.Presence;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/**
 * Makes a node's sessions present, and goes on trying for as long as each lives. One process does
 * that a slice at a time, as recovery, so that the entries of a shard share a delta. Thread-safe.
 */
public final class Attendance {
  private static final int PER_TURN = 512;

  /** Enough for each shard's entries to share a delta. */
  private static final int MOST_IN_FLIGHT = 16_384;

  private static final Duration BETWEEN_WRITES = Duration.ofSeconds(1);

  private sealed interface Message {}

  private record Due() implements Message {}

  private record Failed(Entry entry) implements Message {}

  private record Rested(Entry entry) implements Message {}

  private record Entry(String user, Pid<?> session) {}

  private final Function<String, Presence<Boolean>> presenceOf;
  private final Pid<Message> writer;

  /** A session is here at most once, and one that has ended is dropped in its turn. */
  private final Queue<Entry> waiting = new ConcurrentLinkedQueue<>();

  private final AtomicInteger unwritten = new AtomicInteger();
  private final AtomicInteger inFlight = new AtomicInteger();
  private final AtomicBoolean isDue = new AtomicBoolean();

  public Attendance(Processes node, Function<String, Presence<Boolean>> presenceOf) {
    this.presenceOf = presenceOf;
    writer = node.spawn(this::onMessage);
  }

  /** The entry goes when the session does. */
  public void add(String user, Pid<?> session) {
    unwritten.incrementAndGet();
    waiting.add(new Entry(user, session));
    writeSoon();
  }

  /** How many sessions have yet to be present. */
  public int unwritten() {
    return unwritten.get();
  }

  private void writeSoon() {
    if (!waiting.isEmpty()
        && inFlight.get() <= MOST_IN_FLIGHT - PER_TURN
        && !isDue.get()
        && isDue.compareAndSet(false, true)) {
      WorkClass.RECOVERY.run(() -> writer.send(new Due()));
    }
  }

  private void onMessage(Context<Message> self, Message message) {
    switch (message) {
      case Due _ -> {
        for (int i = 0; i < PER_TURN && waiting.poll() instanceof Entry entry; i++) {
          write(self, entry);
        }
        isDue.set(false);
      }
      case Failed(var entry) -> self.sendAfter(BETWEEN_WRITES, new Rested(entry));
      case Rested(var entry) -> {
        inFlight.decrementAndGet();
        waiting.add(entry);
      }
    }
    writeSoon();
  }

  private void write(Context<Message> self, Entry entry) {
    if (!self.processes().isAlive(entry.session)) {
      unwritten.decrementAndGet();
      return;
    }
    inFlight.incrementAndGet();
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
      writeSoon();
    } else {
      writer.send(new Failed(entry));
    }
  }
}
