package dev.troupe.state.simulation;

import static dev.troupe.state.simulation.ChangedRecords.Maker.NEW;
import static dev.troupe.state.simulation.ChangedRecords.Maker.OLD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.state.SharedRegister;
import dev.troupe.state.State;
import dev.troupe.state.Write;
import dev.troupe.state.WriteOutcome;
import dev.troupe.state.simulation.ChangedRecords.Maker;
import dev.troupe.state.simulation.HiddenWritesTest.User;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * S22. An entity moves at random between two versions and across changing cuts, and sets its
 * profile. In the end that has the last title, and the last owner that the new version wrote.
 */
class WanderingEntityTest {
  private static final int MACHINES = 7;
  private static final int PROFILES = 6;

  /** In the last three, an owner that had been emptied once came back. */
  static List<Integer> seeds() {
    return IntStream.concat(IntStream.range(0, 30), IntStream.of(153, 208, 272)).boxed().toList();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theLastValueStandsAloneWithTheLastOwner(int seed) {
    var simulation = new Simulation(seed);
    var cluster =
        new TimedCluster(simulation, 64) {
          @Override
          Codec codecForValues() {
            return new Codec();
          }
        };
    cluster.start(MACHINES);
    var random = new Random(seed);
    String[] titles = new String[PROFILES];
    String[] owners = new String[PROFILES];
    var unsure = new HashSet<Integer>();
    Runnable heal = () -> {};
    for (int run = 1; run <= 8; run++) {
      if (run == 1 || random.nextInt(3) == 0) {
        heal.run();
        var machines = new ArrayList<>(simulation.machines());
        Collections.shuffle(machines, random);
        heal = simulation.network().isolate(machines.subList(0, 3).toArray(Machine[]::new))::heal;
        simulation.runFor(Duration.ofSeconds(5));
      }
      cluster.author = new User(run);
      int machine = random.nextInt(MACHINES);
      for (int left = 2 * PROFILES; left > 0; left--) {
        int profile = random.nextInt(PROFILES);
        String title = run + "." + left;
        String owner = random.nextInt(4) == 0 ? "" : "owner " + title;
        boolean isNew = machine % 2 == 0;
        boolean erases = !isNew && random.nextInt(10) == 0;
        Object value =
            isNew
                ? NEW.make("Profile", title, Set.of(), owner)
                : OLD.make("Profile", title, Set.of());
        var register = register(simulation, machine, profile);
        Write write =
            erases || (isNew && random.nextInt(3) == 0)
                ? register.overwrite(value)
                : register.set(value);
        WriteOutcome outcome = await(simulation, write.outcome());
        if (outcome instanceof WriteOutcome.Acknowledged) {
          titles[profile] = title;
          owners[profile] =
              isNew ? owner : erases || owners[profile] == null ? "" : owners[profile];
        } else if (outcome instanceof WriteOutcome.Unknown) {
          unsure.add(profile);
        }
      }
    }
    heal.run();
    simulation.runFor(Duration.ofSeconds(random.nextBoolean() ? 5 : 30));

    for (int profile = 0; profile < PROFILES; profile++) {
      if (titles[profile] != null && !unsure.contains(profile)) {
        assertThat(await(simulation, register(simulation, 0, profile).readAgreed()).value())
            .as("profile %d", profile)
            .containsOnly(NEW.make("Profile", titles[profile], Set.of(), owners[profile]));
      }
    }
  }

  private static SharedRegister<Object> register(Simulation simulation, int machine, int profile) {
    State state = StateCluster.state(simulation.machine(machine).node());
    Maker version = machine % 2 == 0 ? NEW : OLD;
    return state.register("profile/" + profile, version.type("Profile"));
  }

  private static <T> T await(Simulation simulation, CompletableFuture<T> future) {
    simulation.runUntil(Duration.ofSeconds(30), future::isDone);
    return future.join();
  }
}
