package dev.troupe.names.route;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One sender's waiting sends to one name or to one pid, oldest first. Its lock guards this. */
final class SendQueue {
  private final SequencedSet<Send> sends = new LinkedHashSet<>(2);

  /** The queues whose first send waits for an older one here, by the number of that first send. */
  private final NavigableMap<Long, SendQueue> followers = new TreeMap<>();

  private @Nullable Binding reserved;

  /**
   * Stays inside a binding until {@link #release}, so that its recall waits. Otherwise a holder
   * that is recalled as soon as it is found would never get a send that must wait for an older one.
   */
  void reserve(Binding binding) {
    if (reserved != binding && binding.enter()) {
      release();
      reserved = binding;
    }
  }

  /** The holder that has been reserved, unless it has been lost since. */
  @Nullable Binding reserved() {
    if (reserved != null && reserved.isLost()) {
      release();
    }
    return reserved;
  }

  void release() {
    if (reserved instanceof Binding entered) {
      reserved = null;
      entered.leave();
    }
  }

  void add(Send send) {
    sends.add(send);
  }

  /** Passes on the followers that have nothing left to wait for here. */
  void remove(Send send, Consumer<SendQueue> released) {
    sends.remove(send);
    if (sends.isEmpty()) {
      release();
    }
    while (!followers.isEmpty() && !hasOlderThan(followers.firstKey())) {
      released.accept(followers.pollFirstEntry().getValue());
    }
  }

  void addFollower(SendQueue follower) {
    followers.put(follower.first().number(), follower);
  }

  boolean isEmpty() {
    return sends.isEmpty();
  }

  Send first() {
    return sends.getFirst();
  }

  Send last() {
    return sends.getLast();
  }

  List<Send> all() {
    return List.copyOf(sends);
  }

  boolean hasOlderThan(long number) {
    return !sends.isEmpty() && sends.getFirst().number() < number;
  }
}
