package dev.troupe.names.route;

import dev.troupe.process.Pid;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The messages that one sender has in lobbies, and the processes that its later sends have reached
 * meanwhile. The sender's lock guards this.
 *
 * <p>Invariant: every send that goes past a waiting message, to a process that could ever hold that
 * message's name, is noted here first. No message is handed to a process with a later note. So
 * order does not rest on any answer from another node, which is out of date when it arrives;
 * answers only keep messages from being dropped.
 */
final class Parked {
  /** The names that the first send of the queue still waits for. */
  private record Obstacles(Pid<?> receiver, long send, ArrayDeque<String> names) {}

  private final Router router;
  private final HolderChecks checks;
  private final SequencedSet<SendByName> sends = new LinkedHashSet<>(2);
  private final NameCounts names = new NameCounts();

  /** For each process, the number of the last send that went past. */
  private final SequencedMap<Pid<?>, Long> passes = new LinkedHashMap<>(2);

  private @Nullable Obstacles obstacles;

  Parked(Router router, HolderChecks checks) {
    this.router = router;
    this.checks = checks;
  }

  void add(SendByName send) {
    sends.add(send);
    names.add(send.name);
  }

  void remove(SendByName send) {
    sends.remove(send);
    if (names.remove(send.name)) {
      checks.forget(send.name);
    }
  }

  boolean isEmpty() {
    return sends.isEmpty();
  }

  boolean contains(String name) {
    return names.contains(name);
  }

  List<String> names() {
    return names.all();
  }

  boolean mayShareHolderWith(String name) {
    return names.mayShareHolderWith(name);
  }

  boolean isOvertaken(SendByName send, Pid<?> holder) {
    return passes.getOrDefault(holder, 0L) > send.number();
  }

  /**
   * Whether a new send may go now, in which case it must. If not, the questions that it needs have
   * been asked.
   *
   * @param passesRegistered whether it also goes past queued messages for a registered name
   */
  boolean letsPass(Pid<?> receiver, long send, boolean passesRegistered) {
    if (!obstaclesOf(receiver, send).isEmpty()) {
      return false;
    }
    // Otherwise only kept names wait, and it was not born with one or is noted already.
    if (passesRegistered || names.hasRegistered()) {
      passes.putLast(receiver, send);
    }
    return true;
  }

  /** The same for the first send of the queue, which is tried again at every change. */
  boolean letsFirstPass(Pid<?> receiver, long send) {
    if (obstacles == null || obstacles.send != send || !obstacles.receiver.equals(receiver)) {
      obstacles = new Obstacles(receiver, send, obstaclesOf(receiver, send));
    }
    for (ArrayDeque<String> left = obstacles.names; !left.isEmpty(); left.remove()) {
      if (names.contains(left.getFirst()) && !checks.rulesOut(receiver, left.getFirst(), send)) {
        return false;
      }
    }
    obstacles = null;
    passes.putLast(receiver, send);
    return true;
  }

  /** Forgets the passes that no message can be behind, if none before {@code queued} is queued. */
  void forgetPassesBefore(long queued) {
    long oldest = sends.isEmpty() ? queued : sends.getFirst().number();
    while (!passes.isEmpty() && passes.firstEntry().getValue() < oldest) {
      passes.pollFirstEntry();
    }
  }

  /** The names that the receiver may hold. Its node is asked about all of them at once. */
  private ArrayDeque<String> obstaclesOf(Pid<?> receiver, long send) {
    var found = new ArrayDeque<String>(0);
    if (!sends.isEmpty() && !isOvertaken(sends.getLast(), receiver)) {
      names.mayBeHeldBy(receiver, router).forEach(found::add);
      found.forEach(name -> checks.rulesOut(receiver, name, send));
    }
    return found;
  }
}
