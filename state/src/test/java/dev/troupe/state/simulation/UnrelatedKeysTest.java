package dev.troupe.state.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.state.Kind;
import dev.troupe.state.State;
import dev.troupe.state.simulation.HiddenWritesTest.User;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** S40. A later run of an entity takes away only what it removes or sets, also in a repair. */
class UnrelatedKeysTest {
  private final Simulation simulation = new Simulation(1);
  private final TimedCluster cluster =
      new TimedCluster(simulation, 64) {
        @Override
        Codec codecForValues() {
          return new Codec();
        }
      };

  record Part(int number) {}

  record Slot(String document, Optional<Part> part) {}

  record Room(String name) {}

  @Test
  void aSetUnderAKeyWithoutSomeRecordSparesTheKeysThatHaveIt() {
    cluster.start(4);
    var slots = state(0).map(keyAtHomeOn(3), Slot.class, Kind.register(String.class));
    Runnable heal = cutOff(3);
    cluster.author = new User(1);
    await(slots.at(new Slot("doc", Optional.of(new Part(1)))).set("kept"));
    cluster.author = new User(2);
    await(slots.at(new Slot("doc", Optional.empty())).set("title"));
    await(slots.at(new Slot("doc", Optional.of(new Part(0)))).set("first"));

    heal.run();

    assertThat(await(slots.readAgreed()).value().values())
        .containsOnly(Set.of("kept"), Set.of("title"), Set.of("first"));
  }

  @Test
  void aRemoveOfAnOuterKeySparesTheElementsUnderAnother() {
    cluster.start(4);
    var rooms = state(0).map(keyAtHomeOn(3), Room.class, Kind.set(Part.class));
    var lobby = rooms.at(new Room("lobby"));
    Runnable heal = cutOff(3);
    cluster.author = new User(1);
    await(lobby.add(new Part(1)));
    cluster.author = new User(2);
    await(rooms.remove(new Room("other")));
    await(lobby.remove(new Part(0)));

    heal.run();

    assertThat(await(lobby.readAgreed()).value()).containsOnly(new Part(1));
  }

  private Runnable cutOff(int machine) {
    var cut = simulation.network().isolate(simulation.machine(machine));
    simulation.runFor(Duration.ofSeconds(5));
    return () -> {
      cut.heal();
      simulation.runFor(Duration.ofSeconds(5));
    };
  }

  private String keyAtHomeOn(int machine) {
    return IntStream.range(0, 1_000)
        .mapToObj(number -> "key/" + number)
        .filter(key -> state(0).homes(key).contains(simulation.machine(machine).name()))
        .findFirst()
        .orElseThrow();
  }

  private State state(int machine) {
    return StateCluster.state(simulation.machine(machine).node());
  }

  private <T> T await(CompletableFuture<T> future) {
    simulation.runUntil(Duration.ofSeconds(30), future::isDone);
    return future.join();
  }
}
