package dev.troupe.topics.simulation;

import static dev.troupe.topics.simulation.RevisedCluster.TO_SETTLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.log.simulation.LogDisk;
import dev.troupe.state.disk.Volumes;
import dev.troupe.topics.History;
import dev.troupe.topics.TopicLimits;
import dev.troupe.topics.simulation.RevisedCluster.Keep;
import dev.troupe.topics.simulation.RevisedCluster.Say;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** T2620. History tells a beginning that every disk has lost from one that has expired. */
class LostBeginningTest {
  private static final Duration AGE = Duration.ofMinutes(15);

  private final RevisedCluster nodes = new RevisedCluster(1, AGE);

  @BeforeEach
  void fillSomeRuns() {
    String text = "x".repeat(8000);
    IntStream.range(0, 12).forEach(_ -> nodes.ask(null, it -> new Say(text, it)));
    nodes.simulation.runFor(TO_SETTLE.multipliedBy(2));
  }

  @Test
  void itIsLostAndNotExpired() {
    loseAllVolumes();

    assertThat(lastPage()).matches(it -> it.lost() && !it.expired() && it.messages().size() < 12);
  }

  @Test
  void homesOnNewDisksLearnThat() {
    loseAllVolumes();

    for (Machine home : nodes.seats().subList(0, 3)) {
      home.crash();
      LogDisk.of(home).setAside();
      nodes.start(home);
      nodes.simulation.runFor(Duration.ofSeconds(40));
    }

    assertThat(lastPage()).matches(it -> it.lost() && !it.expired());
  }

  @Test
  void onceLaterMessagesHaveExpiredSoHasTheLoss() {
    loseAllVolumes();
    nodes.say("next");
    nodes.simulation.runFor(AGE.plus(TO_SETTLE.multipliedBy(2)));
    nodes.say("later");

    assertThat(lastPage()).matches(it -> !it.lost() && it.expired() && it.messages().size() == 1);
  }

  /** D3002. Nothing has followed it that could expire. */
  @Test
  void andSoHasALossThatIsOlderThanTheAge() {
    loseAllVolumes();
    nodes.simulation.runFor(AGE);
    nodes.say("later");

    assertThat(lastPage()).matches(it -> !it.lost() && it.expired() && it.messages().size() == 1);
  }

  /** D3002. That edit cuts off what is beyond the size, which only the first few were. */
  @Test
  void aFirstEditDoesNotMakeItExpired() {
    loseAllVolumes();
    nodes.ask(null, it -> new Keep(new TopicLimits(null, 80_000L), it));
    long next = nodes.say("next");
    assertThat(lastPage().lost()).isTrue();

    nodes.replace(next, "edited");

    assertThat(lastPage().lost()).isTrue();
  }

  private void loseAllVolumes() {
    nodes.simulation.machines().forEach(Machine::kill);
    for (Machine machine : nodes.simulation.machines()) {
      Volumes volumes = LogDisk.of(machine).volumes();
      List.copyOf(volumes.sizes().keySet()).forEach(volumes::delete);
      nodes.start(machine);
    }
    nodes.simulation.runFor(Duration.ofSeconds(40));
  }

  private History<String> lastPage() {
    History<String> page = nodes.retried(it -> nodes.topic(it).history(null, 1000, null));
    assertThat(page.more()).isFalse();
    return page;
  }
}
