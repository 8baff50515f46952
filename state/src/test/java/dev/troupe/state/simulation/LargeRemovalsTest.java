package dev.troupe.state.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.knownbugs.KnownBug;
import dev.troupe.process.Pid;
import dev.troupe.state.Kind;
import dev.troupe.state.State;
import dev.troupe.state.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** A removal of rows that were within every limit is no larger than a message may be. */
class LargeRemovalsTest {
  /**
   * S7. The home tells the subscriber of all the removed rows in one message, each with its key.
   * With a key of 1,000 bytes, 75,000 rows are too many for it.
   */
  @Test
  @KnownBug("S7")
  void aHomeOutlivesTheDeathOfManyProcessesThatWerePresentUnderOneKey() {
    var story = new Story(1, 5);
    String key = "k".repeat(1_000);
    Machine host = story.others(key).getFirst();
    StandIns processes = host.node().part(StandIns.class);
    var group = story.on(host).group(key, String.class);
    var members = new ArrayList<Pid<String>>();
    for (int batch = 0; batch < 80; batch++) {
      var joins = new ArrayList<Write>();
      for (int i = 0; i < 1_000; i++) {
        members.add(processes.spawn(_ -> {}));
        joins.add(group.join(members.getLast()));
      }
      story.await(all(joins));
    }
    var present = new AtomicInteger();
    story
        .on(story.others(key).getLast())
        .group(key, String.class)
        .subscribe(change -> present.addAndGet(change.added().size() - change.removed().size()));
    story.simulation.runUntil(Duration.ofSeconds(60), () -> present.get() == members.size());

    members.forEach(processes::stop);
    story.pass(30_000);

    assertThat(present).hasValue(0);
  }

  /** S7. Each counter's baseline is in the delta twice, with the entry's key. */
  @Test
  @KnownBug("S7")
  void aWriterOutlivesClearingAMapOfCountersWithLongKeysWhileTwoHomesAreAway() {
    var story = new Story(1, 5, 1);
    State state = story.on(story.others("map").getFirst());
    var map = state.map("map", String.class, Kind.counter());
    for (int batch = 0; batch < 41; batch++) {
      var increments = new ArrayList<Write>();
      for (int i = 0; i < 100; i++) {
        increments.add(map.at(batch + "/" + i + "x".repeat(10_000)).increment());
      }
      story.await(all(increments));
    }
    story.isolate(story.homes("map").subList(0, 2));
    story.pass(4_000);

    story.await(map.clear().retrying(Duration.ofSeconds(40)));

    assertThat(story.await(map.read())).isEmpty();
  }

  private static CompletableFuture<Void> all(List<Write> writes) {
    return CompletableFuture.allOf(writes.toArray(CompletableFuture<?>[]::new));
  }
}
