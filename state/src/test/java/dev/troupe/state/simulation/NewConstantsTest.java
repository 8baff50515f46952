package dev.troupe.state.simulation;

import static dev.troupe.state.simulation.ChangedRecords.Maker.NEW;
import static dev.troupe.state.simulation.ChangedRecords.Maker.OLD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.state.Kind;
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
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** S42 and C727. Only the new version has the role {@code ADMIN}. */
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
  void anOlderVersionCannotReadSuchASetButChangesItsOwnElements() {
    Object admin = grant(NEW, "ada", "ADMIN");
    await(grants(NEW).addAll(List.of(admin, grant(NEW, "ada", "HOST"))));

    assertUnreadable(grants(OLD).read());
    assertUnreadable(grants(OLD).readAgreed());
    assertUnreadable(grants(OLD).page(2));
    assertUnreadable(grants(OLD).excerpt(1));
    assertThat(await(grants(OLD).contains(grant(OLD, "ada", "HOST")))).isTrue();
    await(grants(OLD).remove(grant(OLD, "ada", "HOST")));

    assertThat(await(grants(NEW).read())).containsOnly(admin);
  }

  @Test
  void itsSubscriptionEnds() {
    var counts = state(NEW).map("counts", NEW.type("Role"), Kind.counter());
    var told = new ArrayList<SharedMap.Change<Object, Long>>();
    var subscription =
        state(OLD).map("counts", OLD.type("Role"), Kind.counter()).subscribe(told::add);
    simulation.runFor(Duration.ofSeconds(1));

    await(counts.at(NEW.role("ADMIN")).increment());

    assertUnreadable(subscription.ended());
    assertThat(told).containsExactly(new SharedMap.Change<>(true, Map.of(), Set.of()));
  }

  @Test
  void soDoesOneToPresence() {
    Object host = grant(NEW, "ada", "HOST");
    var process = simulation.machine(0).node().part(StandIns.class).spawn(_ -> {});
    var online = state(NEW).presence("online", NEW.type("Grant"));
    var old = state(OLD).presence("online", OLD.type("Grant"));
    var subscription = old.subscribe(_ -> {});
    await(online.track(process, host));
    assertThat(await(old.readAgreed()).value().values()).containsOnly(grant(OLD, "ada", "HOST"));

    await(online.track(process, grant(NEW, "ada", "ADMIN")));

    assertUnreadable(old.readAgreed());
    assertUnreadable(subscription.ended());
  }

  @Test
  void onlyTheEntriesThatHoldNoneAreRead() {
    var roles = state(NEW).map("roles", String.class, Kind.set(NEW.type("Role")));
    await(roles.at("ada").add(NEW.role("ADMIN")));
    await(roles.at("bob").add(NEW.role("HOST")));
    var old = state(OLD).map("roles", String.class, Kind.set(OLD.type("Role")));

    assertUnreadable(old.read());
    assertUnreadable(old.at("ada").read());
    assertThat(await(old.keys(10)).items()).containsExactly("ada", "bob");
    assertThat(await(old.at("bob").read())).containsOnly(OLD.role("HOST"));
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

  private void assertUnreadable(CompletableFuture<?> read) {
    assertThatThrownBy(() -> await(read)).hasMessageContaining("Role has no constant");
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
