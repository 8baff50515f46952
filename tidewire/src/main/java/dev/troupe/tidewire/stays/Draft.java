package dev.troupe.tidewire.stays;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.troupe.tidewire.stays.Stays.Mark;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/** A record that is being changed. Many changes share one copy of it. */
public final class Draft {
  private final Stays first;
  private final long era;
  private final Map<String, Stay> open;
  private final Deque<EndedStay> ended;
  private final SequencedMap<String, Long> leaves;
  private final SequencedMap<String, Long> removals;
  private long version;
  private long forgotten;
  private long floor;

  /** Of the open stays' rooms. It is negative until it is needed. */
  private int nameBytes = -1;

  /** Begins as that record. */
  public Draft(Stays stays) {
    first = stays;
    era = stays.era();
    version = stays.version();
    open = new HashMap<>(stays.open());
    ended = new ArrayDeque<>(stays.ended());
    forgotten = stays.forgotten();
    leaves = byRoom(stays.leaves());
    removals = byRoom(stays.removals());
    floor = stays.floor();
  }

  /** The room's last change, or a later version if that is no longer known. */
  public Version touched(String room) {
    if (open.get(room) instanceof Stay stay) {
      return new Version(era, stay.touched());
    }
    long own = removals.getOrDefault(room, leaves.getOrDefault(room, floor));
    return new Version(era, Math.max(own, removals.getOrDefault(Stays.ANY_ROOM, 0L)));
  }

  /** Whether the user is out of the room by a removal, as far as is known. */
  public boolean isRemoved(String room) {
    return removals.containsKey(room);
  }

  /** Whether it would alter a membership that has been touched after its base. */
  public boolean isStale(Intent intent) {
    // A base that this record has never had is as old as any.
    Version given = intent.base();
    long base = given.era() == era && given.number() <= version ? given.number() : 0;
    return alters(intent.effect()) && touched(intent.effect().room()).number() > base;
  }

  /**
   * Whether it would take the user beyond {@link Stays#MAX_OPEN} or {@link Stays#MAX_NAME_BYTES}.
   */
  public boolean lacksRoomFor(Effect effect) {
    if (effect instanceof Effect.Out || !alters(effect)) {
      return false;
    }
    if (nameBytes < 0) {
      nameBytes = open.keySet().stream().mapToInt(Draft::bytesOf).sum();
    }
    return open.size() >= Stays.MAX_OPEN
        || nameBytes + bytesOf(effect.room()) > Stays.MAX_NAME_BYTES;
  }

  /** Whether it would push out the mark of a change from after that version. */
  public boolean dropsMarkAfter(long earlier, Effect effect) {
    if (!(effect instanceof Effect.Out out)) {
      return false;
    }
    SequencedMap<String, Long> marks = marksFor(out);
    return marks.size() >= Stays.MAX_MARKS
        && !marks.containsKey(out.room())
        && marks.firstEntry().getValue() > earlier;
  }

  /** Makes the change without any check, and returns its version. */
  public long apply(Effect effect) {
    version++;
    if (nameBytes >= 0 && alters(effect)) {
      nameBytes += (effect instanceof Effect.In ? 1 : -1) * bytesOf(effect.room());
    }
    switch (effect) {
      case Effect.In in -> enter(in);
      case Effect.Out out -> exit(out);
    }
    return version;
  }

  /** The record as it is now. */
  public Stays toStays() {
    if (version == first.version()) {
      return first;
    }
    return new Stays(
        era,
        version,
        Map.copyOf(open),
        List.copyOf(ended),
        forgotten,
        inOrder(leaves),
        inOrder(removals),
        floor);
  }

  private boolean alters(Effect effect) {
    return open.containsKey(effect.room()) != effect instanceof Effect.In;
  }

  private void enter(Effect.In in) {
    leaves.remove(in.room());
    removals.remove(in.room());
    open.merge(
        in.room(),
        new Stay(in.from(), in.history(), version),
        (old, _) -> new Stay(old.from(), old.history(), version));
  }

  private void exit(Effect.Out out) {
    if (open.remove(out.room()) instanceof Stay stay) {
      ended.add(EndedStay.of(stay, out, version));
      if (ended.size() > Stays.MAX_ENDED) {
        forgotten = ended.remove().ended();
      }
    }
    SequencedMap<String, Long> marks = marksFor(out);
    leaves.remove(out.room());
    marks.putLast(out.room(), version);
    if (marks.size() > Stays.MAX_MARKS) {
      floor = Math.max(floor, marks.pollFirstEntry().getValue());
    }
  }

  /** The user's own leave never clears the mark of a removal. */
  private SequencedMap<String, Long> marksFor(Effect.Out out) {
    return out.isRemoval() || isRemoved(out.room()) ? removals : leaves;
  }

  private static int bytesOf(String room) {
    return room.getBytes(UTF_8).length;
  }

  private static SequencedMap<String, Long> byRoom(List<Mark> marks) {
    var byRoom = new LinkedHashMap<String, Long>();
    marks.forEach(mark -> byRoom.put(mark.room(), mark.touched()));
    return byRoom;
  }

  private static List<Mark> inOrder(SequencedMap<String, Long> marks) {
    return List.copyOf(
        marks.entrySet().stream().map(it -> new Mark(it.getKey(), it.getValue())).toList());
  }
}
