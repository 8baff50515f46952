package dev.troupe.state.simulation;

import static dev.troupe.state.simulation.ChangedRecords.Maker.NEW;
import static dev.troupe.state.simulation.ChangedRecords.Maker.OLD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.state.Kind;
import dev.troupe.state.Page;
import dev.troupe.state.SharedMap;
import dev.troupe.state.SharedSet;
import dev.troupe.state.State;
import dev.troupe.state.simulation.ChangedRecords.Maker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** S42. Only the new version has the role {@code ADMIN}. */
class NewConstantsTest {
  private final Simulation simulation = new Simulation(1);
  private final TimedCluster cluster =
      new TimedCluster(simulation, 64) {
        @Override
        Codec codecForValues() {
          return new Codec();
        }
      };

  @BeforeEach
  void start() {
    cluster.start(3);
  }

  @Test
  void anOlderVersionReadsAndChangesASetWithoutThoseElements() {
    Object admin = grant(NEW, "ada", "ADMIN");
    await(grants(NEW).addAll(List.of(admin, grant(NEW, "ada", "HOST"))));

    assertThat(await(grants(OLD).read())).containsOnly(grant(OLD, "ada", "HOST"));
    assertThat(await(grants(OLD).readAgreed()).value()).containsOnly(grant(OLD, "ada", "HOST"));
    await(grants(OLD).remove(grant(OLD, "ada", "HOST")));

    assertThat(await(grants(OLD).read())).isEmpty();
    assertThat(await(grants(NEW).read())).containsOnly(admin);
  }

  @Test
  void itsPagesGoOnPastThem() {
    await(
        grants(NEW)
            .addAll(
                IntStream.range(1_000, 4_000)
                    .mapToObj(n -> grant(NEW, "user" + n, n % 1_500 < 3 ? "HOST" : "ADMIN"))
                    .toList()));

    var listed = new ArrayList<Object>();
    Page<Object> page = await(grants(OLD).page(2));
    for (; page.more(); page = await(grants(OLD).page(listed.getLast(), 2))) {
      assertThat(page.items()).hasSizeBetween(1, 2);
      listed.addAll(page.items());
    }
    listed.addAll(page.items());

    assertThat(listed).hasSize(6).containsExactlyInAnyOrderElementsOf(await(grants(OLD).read()));
  }

  @Test
  void itsSubscriberHearsOnlyOfTheOtherKeys() {
    var counts = state(NEW).map("counts", NEW.type("Role"), Kind.counter());
    await(counts.at(NEW.role("ADMIN")).increment());
    var told = new ArrayList<SharedMap.Change<Object, Long>>();
    state(OLD).map("counts", OLD.type("Role"), Kind.counter()).subscribe(told::add);
    simulation.runFor(Duration.ofSeconds(1));

    await(counts.at(NEW.role("ADMIN")).increment());
    await(counts.remove(NEW.role("ADMIN")));
    await(counts.at(NEW.role("HOST")).increment());
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(told)
        .containsExactly(
            new SharedMap.Change<>(true, Map.of(), Set.of()),
            new SharedMap.Change<>(false, Map.of(OLD.role("HOST"), 1L), Set.of()));
  }

  @Test
  void anEntryThatHoldsNothingElseIsAbsent() {
    var roles = state(NEW).map("roles", String.class, Kind.set(NEW.type("Role")));
    await(roles.at("ada").add(NEW.role("ADMIN")));
    await(roles.at("bob").addAll(List.of(NEW.role("ADMIN"), NEW.role("HOST"))));
    var old = state(OLD).map("roles", String.class, Kind.set(OLD.type("Role")));

    assertThat(await(old.read())).isEqualTo(Map.of("bob", Set.of(OLD.role("HOST"))));
    assertThat(await(old.keys(10)).items()).containsExactly("bob");
    assertThat(await(old.at("ada").read())).isEmpty();
  }

  /** S46. Which element sorts first depends on its user, so there is a desk for each of some. */
  @Test
  void aPageDoesNotLackWhatLiesBehindThemUnderAnotherVersionsKey() {
    var desks = state(NEW).map("desks", NEW.type("Desk"), Kind.set(NEW.type("Grant")));
    var old = state(OLD).map("desks", OLD.type("Desk"), Kind.set(OLD.type("Grant")));
    for (int desk = 0; desk < 2; desk++) {
      var grants = List.of(grant(NEW, "u" + desk, "ADMIN"), grant(NEW, "u" + (1 - desk), "HOST"));
      await(desks.at(NEW.make("Desk", desk, "left")).addAll(grants));

      var page = old.at(OLD.make("Desk", desk)).page(10);
      simulation.runUntil(Duration.ofSeconds(30), page::isDone);

      assertThat(page).isCompletedExceptionally();
      assertThat(page.exceptionNow()).hasMessageContaining("Read it whole");
    }
  }

  private static Object grant(Maker version, String user, String role) {
    return version.make("Grant", user, version.role(role));
  }

  private SharedSet<Object> grants(Maker version) {
    return state(version).set("grants", version.type("Grant"));
  }

  private State state(Maker version) {
    return StateCluster.state(simulation.machine(version == NEW ? 0 : 1).node());
  }

  private <T> T await(CompletableFuture<T> future) {
    simulation.runUntil(Duration.ofSeconds(30), future::isDone);
    return future.join();
  }
}
