package dev.troupe.state.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.process.WorkClass;
import dev.troupe.state.Presence;
import dev.troupe.state.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Presence writes wait a moment to share syncs, which must cost no promise. */
class LingeringTest {
  private static final String KEY = "key";

  @Test
  void aTrickleOfPresenceSharesSyncs() {
    var story = new Story(1, 5);
    SimulatedStorage disk = SimulatedStorage.of(story.homes(KEY).getFirst());
    long before = disk.version();

    trickle(story, story.others(KEY).getFirst(), 500).forEach(story::await);

    assertThat(disk.version() - before).isLessThan(125);
  }

  /** Each used to end before the next began, and so counted as alone. */
  @Test
  void soDoesOneWhoseWritesSeldomOverlap() {
    var story = new Story(1, 5);
    SimulatedStorage disk = SimulatedStorage.of(story.homes(KEY).getFirst());
    Machine writer = story.others(KEY).getFirst();
    long before = disk.version();

    trickle(story, writer, 2);
    for (int i = 0; i < 200; i++) {
      trickle(story, writer, 1);
      story.pass(14);
    }

    assertThat(disk.version() - before).isLessThan(80);
  }

  @Test
  void aCallerWhoWaitsForEachDoesNotLinger() {
    var story = new Story(1, 5);
    Machine writer = story.others(KEY).getFirst();

    for (int i = 0; i < 20; i++) {
      assertThat(story.await(trickle(story, writer, 1).getFirst())).isLessThan(40_000_000L);
    }
  }

  @Test
  void aSteadyFlowOfAddsSharesSyncs() {
    var story = new Story(1, 5);
    SimulatedStorage disk = SimulatedStorage.of(story.homes(KEY).getFirst());
    long before = disk.version();

    var writes = new ArrayList<Write>();
    for (int i = 0; i < 1_000; i++) {
      writes.add(story.on(story.others(KEY).getFirst()).set(KEY, Integer.class).add(i));
      story.pass(1);
    }
    writes.forEach(story::await);

    assertThat(disk.version() - before).isLessThan(290);
  }

  /** Five nodes each replace 800 sessions a second, and make 80 writes for which somebody waits. */
  @Test
  void aChurnOfSessionsSharesItsSyncsWithOtherWrites() {
    var story = new Story(1, 5);
    List<Machine> all = story.simulation.machines();
    SimulatedStorage disk = SimulatedStorage.of(all.getFirst());
    var writes = new ArrayList<Write>();
    long before = disk.version();

    for (int i = 0; i < 8_000; i++) {
      Machine writer = all.get(i % all.size());
      Presence<Integer> presence = story.on(writer).presence("user " + i, Integer.class);
      var session = writer.node().part(StandIns.class).spawn(_ -> {});
      writes.add(WorkClass.RECOVERY.call(() -> presence.track(session, 1)));
      if (i % 11 == 0) {
        writes.add(story.on(writer).set("room " + i, Integer.class).add(i));
      }
      story.pass(i % 4 == 0 ? 1 : 0);
    }
    writes.forEach(story::await);

    assertThat(disk.version() - before).isLessThan(200);
  }

  @Test
  void aSilentHomeDelaysNoPresenceByMoreThan250Milliseconds() {
    for (int seed = 0; seed < 10; seed++) {
      var story = new Story(seed, 5);
      Machine writer = story.others(KEY).getFirst();
      trickle(story, writer, 50);
      story.isolate(List.of(story.homes(KEY).getFirst()));

      for (CompletableFuture<Long> delay : trickle(story, writer, 400)) {
        assertThat(story.await(delay)).isLessThan(250_000_000L);
      }
    }
  }

  /** Tracks a new process every millisecond, and returns how long each took. */
  private static List<CompletableFuture<Long>> trickle(Story story, Machine writer, int count) {
    Presence<Integer> presence = story.on(writer).presence(KEY, Integer.class);
    var delays = new ArrayList<CompletableFuture<Long>>();
    for (int i = 0; i < count; i++) {
      long start = story.simulation.now();
      Write write = presence.track(writer.node().part(StandIns.class).spawn(_ -> {}), i);
      delays.add(write.thenApply(_ -> story.simulation.now() - start));
      story.pass(1);
    }
    return delays;
  }
}
