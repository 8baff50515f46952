package dev.troupe.state.simulation;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.process.WorkClass;
import dev.troupe.state.Presence;
import dev.troupe.state.SharedSet;
import dev.troupe.state.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A crowd of writes takes its time, but makes no more work and holds up no other kind. */
class CrowdedWritesTest {
  private final Story story = new Story(1, 3);
  private final Machine writer = story.simulation.machine(0);

  @Test
  void aCrowdOfPresenceDoesNotHoldUpAnAdd() {
    Presence<Integer> presence = story.on(writer).presence("online", Integer.class);
    StandIns processes = writer.node().part(StandIns.class);
    List<Write> crowd =
        IntStream.range(0, 20_000)
            .mapToObj(i -> presence.track(processes.spawn(_ -> {}), i))
            .toList();

    story.await(story.on(writer).set("members", String.class).add("ada"));

    assertThat(crowd.stream().filter(Write::isDone).count()).isLessThan(crowd.size() / 2);
  }

  /** S2063, W2598. Each answer takes about 300 ms, and some other write is always under way. */
  @Test
  void norDoOtherWritesHoldItUpWhereAnswersAreSlow() {
    var _ = story.simulation.network().delay(writer, Duration.ofMillis(150));
    StandIns processes = writer.node().part(StandIns.class);
    var crowd = new ArrayList<Write>();

    for (int step = 0; step < 60; step++) {
      var _ = late().add(step);
      for (int i = 0; i < 1500; i++) {
        Presence<Integer> presence = story.on(writer).presence("online/" + i % 20, Integer.class);
        crowd.add(presence.track(processes.spawn(_ -> {}), i));
      }
      story.pass(50);
    }

    assertThat(crowd.stream().filter(Write::isDone).count()).isGreaterThan(crowd.size() * 3 / 4);
  }

  @Test
  void aCrowdOfRecoveringReadersDoesNotHoldUpALiveOne() {
    SharedSet<Integer> set = story.on(writer).set("members", Integer.class);
    List<CompletableFuture<Set<Integer>>> crowd =
        WorkClass.RECOVERY.call(() -> Stream.generate(set::read).limit(20_000).toList());

    story.await(set.read());

    assertThat(crowd.stream().filter(CompletableFuture::isDone).count())
        .isLessThan(crowd.size() / 2);
    crowd.forEach(story::await);
  }

  @Test
  void aWriteBeyondTheBoundIsTriedAgainOnlyWhenThereIsRoom() {
    fillTheBoundForFiveSeconds();
    Write late = late().add(0).retrying(ofMinutes(1));

    story.pass(4_000);

    assertThat(story.on(writer).metrics().writesRefused()).isEqualTo(1);
    story.await(late);
  }

  @Test
  void aRetryThatFindsNoRoomEndsWithItsPatience() {
    fillTheBoundForFiveSeconds();
    Write late = late().add(0).retrying(ofSeconds(1));

    story.pass(1_300);

    assertThat(late).isCompletedExceptionally();
  }

  /** Only the first of them starts, and it is never confirmed in time. */
  private void fillTheBoundForFiveSeconds() {
    story.simulation.machines().forEach(machine -> machine.hangDisk(ofSeconds(6)));
    List<Integer> batch = IntStream.range(0, 25_000).boxed().toList();
    for (int i = 0; i < 10; i++) {
      var _ = story.on(writer).set("k", Integer.class).addAll(batch);
    }
  }

  private SharedSet<Integer> late() {
    return story.on(writer).set("late", Integer.class);
  }
}
