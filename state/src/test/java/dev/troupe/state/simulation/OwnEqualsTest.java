package dev.troupe.state.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.process.TypeName;
import dev.troupe.state.Kind;
import dev.troupe.state.State;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Values whose {@code equals} says something else than their bytes. */
class OwnEqualsTest {
  @TypeName("test.Visit")
  record Visit(String name) {}

  @TypeName("test.Visit")
  record NumberedVisit(String name, @Nullable UUID id) {
    NumberedVisit {
      id = id == null ? UUID.randomUUID() : id;
    }
  }

  record Member(int id, String role) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Member that && id == that.id;
    }

    @Override
    public int hashCode() {
      return id;
    }
  }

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

  /** S911. */
  @Test
  void homesAgreeOnAValueThatReadsDifferentlyEachTime() {
    await(state(0).register("visit", Visit.class).set(new Visit("ada")));

    var agreed = await(state(1).register("visit", NumberedVisit.class).readAgreed());

    assertThat(agreed.byAllHomes()).isTrue();
    assertThat(agreed.value()).map(NumberedVisit::name).containsExactly("ada");
  }

  /** S912. */
  @Test
  void subscribersHearOfAChangeThatEqualsOverlooks() {
    var register = state(0).register("member", Member.class);
    var map = state(0).map("members", String.class, Kind.register(Member.class));
    var presence = state(0).presence("online", Member.class);
    var process = simulation.machine(0).node().part(StandIns.class).spawn(_ -> {});
    var told = new ArrayList<Member>();
    register.subscribe(told::addAll);
    map.subscribe(change -> change.updated().values().forEach(told::addAll));
    presence.subscribe(change -> told.addAll(change.joined().values()));

    for (String role : List.of("admin", "banned", "banned")) {
      await(register.set(new Member(1, role)));
      await(map.at("ada").set(new Member(1, role)));
      await(presence.track(process, new Member(1, role)));
      simulation.runFor(Duration.ofSeconds(3));
    }

    assertThat(told)
        .map(Member::role)
        .containsExactly("admin", "admin", "admin", "banned", "banned", "banned");
  }

  private State state(int machine) {
    return StateCluster.state(simulation.machine(machine).node());
  }

  private <T> T await(CompletableFuture<T> future) {
    simulation.runUntil(Duration.ofSeconds(30), future::isDone);
    return future.join();
  }
}
