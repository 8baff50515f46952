package dev.troupe.tidewire.stays;

import dev.troupe.process.TypeName;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * One user's record.
 *
 * @param era see {@link Version}
 * @param version rises by one with each change, also with one that alters nothing
 * @param open by room
 * @param ended the last {@link #MAX_ENDED}, oldest first
 * @param forgotten the highest {@link EndedStay#ended} that has been dropped, or 0
 * @param leaves the rooms that the user is not in by its own wish, oldest first
 * @param removals the same for those that it was removed from. They are kept apart, so that no
 *     number of leaves can push one out
 * @param floor the highest mark that has been dropped. It stands for every room that has none
 */
@TypeName("tidewire.Stays")
public record Stays(
    long era,
    long version,
    Map<String, Stay> open,
    List<EndedStay> ended,
    long forgotten,
    List<Mark> leaves,
    List<Mark> removals,
    long floor) {
  /** A user in so many rooms is refused another. */
  public static final int MAX_OPEN = 10_000;

  /** So is one whose rooms' names would take more in UTF-8. A sign-in lists them in one message. */
  public static final int MAX_NAME_BYTES = 400 << 10;

  /** So many ended stays are kept. */
  public static final int MAX_ENDED = 1000;

  /** So many marks of each kind are kept. */
  public static final int MAX_MARKS = 1000;

  /** No room has this name. A removal from it touches every room that the user is not in. */
  public static final String ANY_ROOM = "";

  /** That of a user who has never joined or left anything. */
  public static final Stays NONE = new Stays(0, 0, Map.of(), List.of(), 0, List.of(), List.of(), 0);

  /** The version of the last change of a room that the user is not in. */
  @TypeName("tidewire.Mark")
  public record Mark(String room, long touched) {}

  /** The era and the version together, such as for the base of a leave. */
  public Version asBase() {
    return new Version(era, version);
  }

  /** The same record in that era. */
  public Stays inEra(long other) {
    return other == era
        ? this
        : new Stays(other, version, open, ended, forgotten, leaves, removals, floor);
  }

  /** The same record, of a user who may have had stays before all that it tells of. */
  public Stays havingForgotten() {
    return new Stays(era, version, open, ended, Math.max(1, forgotten), leaves, removals, floor);
  }

  /** The record after these changes, each of which is a version. It checks no base and no limit. */
  public Stays after(List<? extends Effect> effects) {
    var draft = new Draft(this);
    effects.forEach(draft::apply);
    return draft.toStays();
  }

  /**
   * A copy for sessions, which takes less memory. It lacks the marks and {@link Stay#touched}, so
   * it can follow changes but not decide them.
   */
  public Stays lean() {
    var shared = HashMap.<String, Stay>newHashMap(open.size());
    open.forEach((room, stay) -> shared.put(room.intern(), stay.lean()));
    return new Stays(era, version, Map.copyOf(shared), ended, forgotten, List.of(), List.of(), 0);
  }

  /** The rooms that have changed after that version, as far as their marks are kept. */
  public Set<String> touchedAfter(long earlier) {
    var rooms = new TreeSet<String>();
    open.forEach(
        (room, stay) -> {
          if (stay.touched() > earlier) {
            rooms.add(room);
          }
        });
    Stream.concat(leaves.stream(), removals.stream())
        .filter(mark -> mark.touched() > earlier)
        .forEach(mark -> rooms.add(mark.room()));
    return rooms;
  }
}
