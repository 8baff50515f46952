package dev.troupe.tidewire.membership;

import dev.troupe.process.Context;
import dev.troupe.state.SharedSet;
import dev.troupe.state.Write;
import dev.troupe.state.WriteOutcome;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Enters users in their rooms' lists, and takes them out. It runs inside their clerk, so these
 * writes keep their order, also across its runs.
 */
final class Listing {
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

  /** All who enter one room share a write. */
  void flush() {
    var entering = new LinkedHashMap<String, List<Entry>>();
    for (Entry entry : unwritten) {
      if (latest.get(entry.place) != entry) {
        continue;
      }
      if (entry.isMember) {
        entering.computeIfAbsent(entry.place.room(), _ -> new ArrayList<>()).add(entry);
      } else {
        await(office.membersOf(entry.place.room()).remove(entry.place.user()), List.of(entry));
      }
    }
    unwritten.clear();
    entering.forEach(
        (room, entries) -> {
          SharedSet<String> members = office.membersOf(room);
          await(members.addAll(entries.stream().map(it -> it.place.user()).toList()), entries);
        });
  }

  void retry() {
    unwritten.addAll(failed);
    failed.clear();
    flush();
  }

  private void await(Write write, List<Entry> entries) {
    self.onComplete(
        write.outcome(),
        outcome -> {
          if (outcome instanceof WriteOutcome.Acknowledged) {
            entries.forEach(this::settle);
          } else {
            failed.addAll(entries);
          }
        });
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
