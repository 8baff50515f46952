package dev.troupe.verify.faults.check;

import dev.troupe.verify.faults.history.Entry;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.History;
import dev.troupe.verify.faults.history.Life;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** All that one talking process recorded, in its own order. */
record Transcript(long id, Life life, List<Entry<Fact.Talk>> entries) {
  static Map<Long, Transcript> allIn(History history) {
    var all = new LinkedHashMap<Long, Transcript>();
    for (Entry<Fact.Talk> entry : history.all(Fact.Talk.class)) {
      all.computeIfAbsent(
              entry.fact().talker(), id -> new Transcript(id, entry.life(), new ArrayList<>()))
          .entries
          .add(entry);
    }
    return all;
  }

  <F extends Fact.Talk> List<Entry<F>> all(Class<F> kind) {
    return entries.stream()
        .filter(entry -> kind.isInstance(entry.fact()))
        .map(entry -> new Entry<>(entry.time(), life, kind.cast(entry.fact())))
        .toList();
  }

  List<Entry<Fact.Signalled>> signals(int watch) {
    return all(Fact.Signalled.class).stream().filter(it -> it.fact().watch() == watch).toList();
  }

  Optional<Entry<Fact.Ending>> ending() {
    return all(Fact.Ending.class).stream().findFirst();
  }

  /** Until when it would have recorded a signal. */
  long attentiveUntil() {
    return ending().map(Entry::time).orElse(life.ended());
  }
}
