package dev.troupe.tidewire.chat.forwarder;

import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.WorkClass;
import dev.troupe.tidewire.lease.Lease;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Wakes the forwarders that wait for a lease once it is held, and then those whose copies a new
 * lease does not cover. Leases run out for a crowd at once, which must neither poll nor all read at
 * once: that work would keep the leases from being renewed. Thread-safe.
 */
final class LeaseWaiters implements Behavior<Boolean> {
  private static final Duration BETWEEN_SLICES = Duration.ofMillis(50);
  private static final int SLICE = 1024;

  /** Those that nobody waits for lack at most a join, and get less while the node is behind. */
  private static final int SLICE_WHEN_BEHIND = 64;

  private final Forwarders forwarders;
  private final Map<Lease, SequencedSet<String>> waiting = new HashMap<>();
  private Iterator<String> unswept = List.<String>of().iterator();
  private long sweptFor;

  LeaseWaiters(Forwarders forwarders) {
    this.forwarders = forwarders;
  }

  void add(String user) {
    Lease lease = forwarders.leases.of(user);
    synchronized (waiting) {
      waiting.computeIfAbsent(lease, _ -> new LinkedHashSet<>()).add(user);
    }
  }

  @Override
  public void onStart(Context<Boolean> self) {
    self.sendAfter(BETWEEN_SLICES, true);
  }

  @Override
  public void onMessage(Context<Boolean> self, Boolean tick) {
    List<String> due = takeWaiters();
    long begunAt = forwarders.leases.lastBegunAt();
    if (!unswept.hasNext() && begunAt != sweptFor) {
      sweptFor = begunAt;
      unswept = forwarders.users();
    }
    int most = forwarders.isBehind() ? SLICE_WHEN_BEHIND : SLICE / 2;
    while (due.size() < most && unswept.hasNext()) {
      String user = unswept.next();
      if (forwarders.copyOf(user) instanceof Forwarders.Copy copy
          && !forwarders.leases.of(user).covers(copy.readAt())) {
        due.add(user);
      }
    }
    WorkClass.RECOVERY.run(() -> due.forEach(forwarders::prompt));
    self.sendAfter(BETWEEN_SLICES, true);
  }

  private List<String> takeWaiters() {
    var due = new ArrayList<String>();
    long now = forwarders.nanoTime();
    synchronized (waiting) {
      for (SequencedSet<String> users : waiting.values()) {
        // The key is no shard's lease if the node had no view yet.
        if (forwarders.leases.of(users.getFirst()).isHeldAt(now)) {
          while (due.size() < SLICE && !users.isEmpty()) {
            due.add(users.removeFirst());
          }
        }
      }
      waiting.values().removeIf(SequencedSet::isEmpty);
    }
    return due;
  }
}
