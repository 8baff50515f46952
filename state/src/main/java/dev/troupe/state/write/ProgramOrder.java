package dev.troupe.state.write;

import static java.util.Objects.requireNonNull;

import dev.troupe.process.Bytes;
import dev.troupe.state.crdt.Row;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Makes one node's mutations of the same thing take effect in the order in which they were made.
 * Without it, a remove could observe an add that followed it, or miss one that came before.
 *
 * <p>A mutation of one leaf waits for those of that leaf, and a wider one for all of its key. Adds
 * that follow each other share a turn, since their order does not matter.
 */
final class ProgramOrder {
  /** Mutations that may run together, once the turns before them have ended. */
  static final class Turn {
    private final String key;
    private final Tail tail;
    private final @Nullable Bytes leaf;
    private final boolean adds;
    private final List<Runnable> held = new ArrayList<>(0);
    private final List<Turn> followers = new ArrayList<>(0);
    private int awaited;
    private int members;

    private Turn(String key, Tail tail, @Nullable Bytes leaf, boolean adds) {
      this.tail = tail;
      this.key = key;
      this.leaf = leaf;
      this.adds = adds;
    }

    /** Runs {@code start} now, or when the turn has come. */
    void whenDue(Runnable start) {
      if (awaited == 0) {
        start.run();
      } else {
        held.add(start);
      }
    }

    /** What the mutations of its key write from here on. */
    Trail trail() {
      return tail.trail;
    }

    /** One of its mutations has made rows. */
    void onMade(List<Row> rows) {
      tail.trail = tail.trail.extend(rows);
    }

    private void follow(@Nullable Turn earlier) {
      if (earlier != null) {
        earlier.followers.add(this);
        awaited++;
      }
    }
  }

  /** The last turns of a key: the last wide one, and those of leaves since then. */
  private static final class Tail {
    final Map<Bytes, Turn> leaves = new LinkedHashMap<>(2);
    @Nullable Turn wide;
    Trail trail = new Trail();
  }

  private final Map<String, Tail> tails = new HashMap<>();

  /** Takes a place in line; {@code leaf} is null for a mutation of more than one. */
  Turn enter(String key, @Nullable Bytes leaf, boolean adds) {
    Tail tail = tails.computeIfAbsent(key, _ -> new Tail());
    Turn last = leaf != null ? tail.leaves.get(leaf) : tail.leaves.isEmpty() ? tail.wide : null;
    Turn turn = last != null && last.adds && adds ? last : new Turn(key, tail, leaf, adds);
    if (turn != last && leaf != null) {
      turn.follow(last != null ? last : tail.wide);
      tail.leaves.put(leaf, turn);
    } else if (turn != last) {
      turn.follow(tail.wide);
      tail.leaves.values().forEach(turn::follow);
      tail.leaves.clear();
      tail.wide = turn;
    }
    turn.members++;
    return turn;
  }

  /** One mutation of a turn has ended. */
  void leave(Turn turn) {
    if (--turn.members > 0) {
      return;
    }
    Tail tail = requireNonNull(tails.get(turn.key));
    if (turn.leaf != null) {
      tail.leaves.remove(turn.leaf, turn);
    } else if (tail.wide == turn) {
      tail.wide = null;
    }
    if (tail.wide == null && tail.leaves.isEmpty()) {
      tails.remove(turn.key);
    }
    for (Turn follower : turn.followers) {
      if (--follower.awaited == 0) {
        follower.held.forEach(Runnable::run);
        follower.held.clear();
      }
    }
  }
}
