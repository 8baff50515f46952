package dev.troupe.state.read;

import dev.troupe.process.NodeId;
import dev.troupe.process.index.Index;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The mirrors of one shard, which share one feed from one of its homes. Each has a slot, by which
 * both ends find it.
 */
final class ShardMirrors {
  /** Mirrors that may be fed only by one {@code replica} have a feed of their own. */
  record Name(int shard, @Nullable String replica) {}

  final Name name;
  @Nullable NodeId source;

  /** The ticket that was drawn when the feed began. A mirror with an older one is not in it yet. */
  long feed;

  /** How many homes in a row have ended its feed. */
  int attempts;

  private final Index<MirrorSubject, Mirror> bySubject = new Index<>(mirror -> mirror.subject);
  private final List<@Nullable Mirror> slots = new ArrayList<>();
  private final BitSet taken = new BitSet();
  private final BitSet due = new BitSet();
  private final BitSet unanswered = new BitSet();
  private int noneFreeBefore;
  private int passIsAt;

  ShardMirrors(Name name) {
    this.name = name;
  }

  int size() {
    return bySubject.size();
  }

  @Nullable Mirror get(MirrorSubject subject) {
    return bySubject.get(subject);
  }

  @Nullable Mirror at(int slot) {
    return slots.get(slot);
  }

  Stream<Mirror> all() {
    return taken.stream().mapToObj(slot -> Objects.requireNonNull(slots.get(slot)));
  }

  Mirror add(MirrorSubject subject) {
    int slot = taken.nextClearBit(noneFreeBefore);
    var mirror = new Mirror(subject, slot);
    noneFreeBefore = slot + 1;
    taken.set(slot);
    bySubject.put(mirror);
    if (slot == slots.size()) {
      slots.add(mirror);
    } else {
      slots.set(slot, mirror);
    }
    return mirror;
  }

  void remove(Mirror mirror) {
    bySubject.remove(mirror.subject);
    slots.set(mirror.slot, null);
    taken.clear(mirror.slot);
    due.clear(mirror.slot);
    noneFreeBefore = Math.min(noneFreeBefore, mirror.slot);
  }

  /** The source must be asked about it. */
  void setDue(Mirror mirror) {
    due.set(mirror.slot);
  }

  void setAllDue() {
    due.or(taken);
    passIsAt = 0;
  }

  boolean hasDue() {
    return !due.isEmpty();
  }

  /** The next that is due in this pass over the slots, or null at its end. */
  @Nullable Mirror takeDue() {
    int slot = due.nextSetBit(passIsAt);
    passIsAt = slot + 1;
    if (slot < 0) {
      return null;
    }
    due.clear(slot);
    return slots.get(slot);
  }

  /** Returns by how much that has changed the number of mirrors that await an answer. */
  int setUnanswered(Mirror mirror, boolean isSo) {
    int change = Boolean.compare(isSo, unanswered.get(mirror.slot));
    unanswered.set(mirror.slot, isSo);
    return change;
  }

  /** Returns how many there were. */
  int forgetUnanswered() {
    int count = unanswered.cardinality();
    unanswered.clear();
    return count;
  }
}
