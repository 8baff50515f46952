package dev.troupe.tidewire.membership;

import dev.troupe.process.Context;
import dev.troupe.state.WriteOutcome;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Enters users in their rooms' lists, and takes them out. It runs inside their clerk, so these
 * writes keep their order, also across its runs.
 */
final class Listing {
  /** A write that waits in shared state runs out of time there, and is then made again. */
  static final int ROOMS_AT_ONCE = 1024;

  private record Place(String room, String user) {}

  private static final class Entry {
    final Place place;
    final boolean isMember;

    /** Null once it has run. */
    @Nullable Runnable then;

    /** An unacknowledged one of the same place, which this one settles too. */
    @Nullable Entry earlier;

    Entry(Place place, boolean isMember, Runnable then) {
      this.place = place;
      this.isMember = isMember;
      this.then = then;
    }
  }

  private final Context<ClerkMessage> self;
  private final Office office;

  /** Each place's last entry, until that is acknowledged. */
  private final Map<Place, Entry> latest = new HashMap<>();

  /** By room, the new members whose write has yet to begin. */
  private final Map<String, List<Entry>> toEnter = new LinkedHashMap<>();

  /** The rooms whose write of new members is open. */
  private final Set<String> entering = new HashSet<>();

  private final List<Entry> unwritten = new ArrayList<>();
  private final List<Entry> failed = new ArrayList<>();

  Listing(Context<ClerkMessage> self, Office office) {
    this.self = self;
    this.office = office;
  }

  /** Is written at the next {@link #flush}. {@code then} runs once this or a later one holds. */
  void set(String room, String user, boolean isMember, Runnable then) {
    var entry = new Entry(new Place(room, user), isMember, then);
    entry.earlier = latest.put(entry.place, entry);
    unwritten.add(entry);
  }

  void flush() {
    for (Entry entry : unwritten) {
      if (entry.isMember) {
        toEnter.computeIfAbsent(entry.place.room(), _ -> new ArrayList<>()).add(entry);
      } else {
        takeOut(entry);
      }
    }
    unwritten.clear();
    enterMore();
  }

  void retry() {
    unwritten.addAll(failed);
    failed.clear();
    flush();
  }

  /** One list takes only a few thousand writes a second, so a crowd must come in few of them. */
  private void enterMore() {
    var rooms = toEnter.entrySet().iterator();
    while (entering.size() < ROOMS_AT_ONCE && rooms.hasNext()) {
      var next = rooms.next();
      if (!entering.contains(next.getKey())) {
        enter(next.getKey(), next.getValue());
        rooms.remove();
      }
    }
  }

  private void enter(String room, List<Entry> entries) {
    entries.removeIf(this::isOutdated);
    if (entries.isEmpty()) {
      return;
    }
    entering.add(room);
    List<String> users = entries.stream().map(it -> it.place.user()).toList();
    self.onComplete(
        office.membersOf(room).addAll(users).outcome(),
        outcome -> {
          entering.remove(room);
          onOutcome(outcome, entries);
          enterMore();
        });
  }

  private void takeOut(Entry entry) {
    if (!isOutdated(entry)) {
      self.onComplete(
          office.membersOf(entry.place.room()).remove(entry.place.user()).outcome(),
          outcome -> onOutcome(outcome, List.of(entry)));
    }
  }

  private boolean isOutdated(Entry entry) {
    return latest.get(entry.place) != entry;
  }

  private void onOutcome(WriteOutcome outcome, List<Entry> entries) {
    if (outcome instanceof WriteOutcome.Acknowledged) {
      entries.forEach(this::settle);
    } else {
      failed.addAll(entries);
    }
  }

  private void settle(Entry acknowledged) {
    latest.remove(acknowledged.place, acknowledged);
    Entry entry = acknowledged;
    while (entry != null && entry.then instanceof Runnable then) {
      Entry earlier = entry.earlier;
      entry.then = null;
      entry.earlier = null;
      then.run();
      entry = earlier;
    }
  }
}
