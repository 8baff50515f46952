package dev.troupe.tidewire.load;

import dev.troupe.tidewire.workload.Event;
import dev.troupe.tidewire.workload.Popularity;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.List;

/** The sessions that events make slow. */
final class SlowReceivers {
  private record Spell(Event.SlowReceivers event, LongSet sessions) {}

  private final Stage stage;
  private final List<Spell> spells;

  SlowReceivers(Stage stage, Popularity popularity) {
    this.stage = stage;
    this.spells =
        stage.workload().events(Event.SlowReceivers.class).stream()
            .map(event -> new Spell(event, popularity.busiestSessions(event.count())))
            .toList();
  }

  boolean includes(int user, int device) {
    return !spells.isEmpty()
        && spells.stream()
            .anyMatch(spell -> spell.sessions.contains(Popularity.session(user, device)));
  }

  /** Blocks for as long as this session is to take over a message at present. */
  void delay(int user, int device) throws InterruptedException {
    double now = stage.clock().seconds();
    for (Spell spell : spells) {
      if (spell.event.covers(now)
          && now < stage.workload().duration()
          && spell.sessions.contains(Popularity.session(user, device))) {
        Thread.sleep(Duration.ofNanos(Math.round(spell.event.handleMillis() * 1e6)));
      }
    }
  }
}
