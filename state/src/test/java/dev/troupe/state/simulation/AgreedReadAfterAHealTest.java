package dev.troupe.state.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Network.Damage;
import dev.troupe.knownbugs.KnownBug;
import dev.troupe.state.Agreed;
import dev.troupe.state.SharedSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * L1. {@code readAgreed} is for use "where an old value would do harm", above all just after a
 * heal. A node that has had its own add acknowledged, and has everybody in reach again, must not be
 * told by all homes that the element is not there. The read may fail instead, or take its time.
 */
class AgreedReadAfterAHealTest {
  private static final String KEY = "rooms/ada";

  @Test
  @KnownBug("L1")
  void itShowsAnAddThatOnlyStandInsHaveAcknowledged() {
    assertThat(answersWithoutTheAdd(0)).isEmpty();
  }

  @Test
  void control_itShowsAnAddThatOneHomeHas() {
    assertThat(answersWithoutTheAdd(1)).isEmpty();
  }

  private static List<String> answersWithoutTheAdd(int homesOnTheWritersSide) {
    var wrong = new ArrayList<String>();
    for (int seed = 1; seed <= 5; seed++) {
      var story = new Story(seed, 7);
      var side = new ArrayList<>(story.others(KEY).subList(0, 3 - homesOnTheWritersSide));
      side.addAll(story.homes(KEY).subList(0, homesOnTheWritersSide));
      Machine writer = side.getFirst();
      SharedSet<String> rooms = story.on(writer).set(KEY, String.class);
      Damage cut = story.isolate(side);
      story.pass(5_000);
      story.await(rooms.add("hall"));
      story.pass(5_000);

      side.forEach(machine -> machine.slowDisk(Duration.ofSeconds(2))); // As under load.
      cut.heal();
      story.simulation.runUntil(Duration.ofSeconds(5), story.on(writer)::isConverging);
      var reads = new ArrayList<CompletableFuture<Agreed<Set<String>>>>();
      for (int read = 0; read < 100; read++) {
        reads.add(rooms.readAgreed().exceptionally(_ -> new Agreed<>(Set.of(), false)));
        story.pass(10);
      }

      for (int read = 0; read < reads.size(); read++) {
        Agreed<Set<String>> answer = story.await(reads.get(read));
        if (answer.byAllHomes() && answer.value().isEmpty()) {
          wrong.add("seed %d, %d ms after the heal: %s".formatted(seed, 10 * read, answer));
          break;
        }
      }
    }
    return wrong;
  }
}
