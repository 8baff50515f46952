package dev.troupe.state.write;

import dev.troupe.process.Bytes;
import dev.troupe.state.fact.Dots;
import dev.troupe.state.write.Mutation.Remove;
import java.util.LinkedHashMap;

/**
 * What this node's latest removals with an unknown outcome meant to remove. Such a one may hide the
 * rows on the nodes in reach, so that the same removal, if it is made again, observes nothing.
 */
final class UnfinishedRemovals {
  private static final int REMEMBERED = 50_000;

  private record Target(String key, Bytes scope) {}

  private final LinkedHashMap<Target, Bytes> dots = new LinkedHashMap<>();

  /** All that a removal must name, encoded: what it has observed, and what an earlier one had. */
  Bytes complete(Remove remove, Dots observed) {
    Bytes earlier = dots.isEmpty() ? null : dots.get(target(remove));
    if (earlier != null) {
      observed.addAll(Dots.decode(earlier));
    }
    return observed.encode();
  }

  void onEnded(Remove remove, Bytes named, boolean isAcknowledged) {
    if (!isAcknowledged) {
      dots.putLast(target(remove), named);
      if (dots.size() > REMEMBERED) {
        dots.pollFirstEntry();
      }
    } else if (!dots.isEmpty()) {
      dots.remove(target(remove));
    }
  }

  private static Target target(Remove remove) {
    return new Target(remove.key(), remove.scope());
  }
}
