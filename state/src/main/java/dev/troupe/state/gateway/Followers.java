package dev.troupe.state.gateway;

import dev.troupe.process.HeapShare;
import dev.troupe.process.index.Index;
import dev.troupe.process.schedule.GatedLock;
import dev.troupe.state.read.Follower;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * All followers of a node, and their bound. They are kept in parts, so that a crowd that subscribes
 * on all workers meets neither at one lock nor behind one table that grows. Thread-safe.
 */
final class Followers {
  /** One for each 4 KiB of the heap. If no two share a value, they take a quarter of it. */
  private static final long MOST = HeapShare.SUBSCRIPTIONS.bytes() / 256;

  private static final int PARTS = 64;

  private record Part(GatedLock lock, Index<Follower, Follower> members) {}

  private final List<Part> parts =
      Stream.generate(() -> new Part(new GatedLock(), new Index<>(each -> each)))
          .limit(PARTS)
          .toList();
  private final AtomicLong count = new AtomicLong();

  void add(Follower follower) {
    if (count.incrementAndGet() > MOST) {
      count.decrementAndGet();
      throw new IllegalStateException(
          "This node has %d subscriptions already. Close some".formatted(MOST));
    }
    Part part = partOf(follower);
    part.lock.runInTurn(() -> part.members.put(follower));
  }

  /** Returns whether it was here. */
  boolean remove(Follower follower) {
    Part part = partOf(follower);
    boolean wasHere = part.lock.getInTurn(() -> part.members.remove(follower) != null);
    if (wasHere) {
      count.decrementAndGet();
    }
    return wasHere;
  }

  List<Follower> all() {
    return parts.stream()
        .flatMap(part -> part.lock.get(() -> part.members.values().toList()).stream())
        .toList();
  }

  private Part partOf(Follower follower) {
    return parts.get(Math.floorMod(follower.hashCode(), PARTS));
  }
}
