package dev.troupe.cluster.remote;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troupe.cluster.Factory;
import dev.troupe.process.Behavior;
import dev.troupe.process.CallFailedException;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.SpawnOptions;
import dev.troupe.process.supervision.Backoff;
import dev.troupe.process.supervision.ChildSpec;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.process.supervision.Strategy;
import dev.troupe.process.supervision.Supervisor;
import dev.troupe.process.supervision.SupervisorSpec;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RemoteStartTest extends TwoNodes {
  record Unheard() {}

  record Plan(String act, Pid<Object> audience) {}

  private static final Factory<Plan, Object> ACTOR =
      new Factory<>("actor", Plan.class, Object.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final SpawnOptions BOTH = SpawnOptions.LINKED.withMonitor();
  private static final Reason WHY = new Reason.Failed("why");

  private record Actor(Plan plan) implements Behavior<Object> {
    Actor {
      if (plan.act.equals("unmakeable")) {
        throw new IllegalArgumentException("no such act");
      }
    }

    @Override
    public void onStart(Context<Object> self) {
      switch (plan.act) {
        case "refuse" -> self.stop(WHY);
        case "hang" -> self.receive(Duration.ofDays(1));
        case "brief" -> self.continueWith("die");
        default -> {
          self.trapExits(true);
          plan.audience.send(self.pid());
        }
      }
    }

    @Override
    public void onMessage(Context<Object> self, Object message) {
      self.stop(WHY);
    }
  }

  @BeforeEach
  void define() {
    a.cluster.define(ACTOR, Actor::new);
    b.cluster.define(ACTOR, Actor::new);
  }

  @Test
  void startsOnAnotherNodeOrOnThisOne() {
    for (TestNode node : List.of(a, b)) {
      Pid<Object> pid =
          network.await(a.cluster.launch(node.self().name(), ACTOR, plan("live"), TIMEOUT));
      assertThat(pid.node()).isEqualTo(node.engine.id());
      assertThat(arrivals(ann)).containsExactly(pid);
    }
  }

  @Test
  void theLinkAndMonitorAreInPlaceBeforeTheProcessRuns() { // S10, S19
    for (int round = 0; round < 100; round++) {
      long number = network.await(start("b", "brief")).number();
      assertThat(arrivals(ann))
          .containsExactly(new Puppet.SawExit(number, WHY), new Puppet.SawDown(number, WHY));
    }
  }

  @Test
  void aFailedStartThrowsAndSignalsNothing() { // S19, S41
    ann.run(self -> self.trapExits(false));
    assertFails(start("b", "refuse"), "why");
    assertFails(start("a", "refuse"), "why");
    assertFails(start("b", "unmakeable"), "no such act");
    assertFails(start("nowhere", "live"), "NO_CONNECTION");
    var unknown = new Factory<>("unknown", Unheard.class, String.class);
    assertFails(
        a.cluster.launch("b", unknown, new Unheard(), TIMEOUT), "b has no factory named 'unknown'");
  }

  @Test
  void aStartThatIsTooSlowIsKilled() {
    CompletableFuture<Pid<Object>> start = start("b", "hang");
    network.advance(TIMEOUT);
    assertFails(start, "TIMEOUT");
  }

  @Test
  void aLinkedStartThatLosesItsStreamAtAnyStepLeavesNoOrphan() { // S19, S20
    for (int frames = 0; frames < 8; frames++) {
      CompletableFuture<Pid<Object>> start = start("b", "hang");
      for (int moved = 0; moved < frames; moved++) {
        network.rest();
        if (!wire.moveOut()) {
          wire.moveBack();
        }
      }
      network.rest();
      reconnect();
      network.advance(TIMEOUT);
      assertFails(start, "NO_CONNECTION");
    }
  }

  @Test
  void aSupervisorRestartsItsChildOnTheOtherNodeAndShutsItDown() {
    ChildSpec child =
        ChildSpec.of(
            "actor",
            self -> a.cluster.start(self, "b", ACTOR, plan("live"), SpawnOptions.LINKED, TIMEOUT));
    SupervisorSpec spec =
        SupervisorSpec.of("far", Strategy.ONE_FOR_ONE, child)
            .withLimit(new RestartLimit(10, TIMEOUT))
            .withBackoff(Backoff.between(Duration.ofMillis(100), Duration.ofMillis(500)));
    Supervisor supervisor = network.await(ann.submit(self -> Supervisor.startLinked(self, spec)));
    announced().send("die");
    network.advance(Duration.ofSeconds(1));
    Pid<Object> second = announced();
    reconnect();
    network.advance(Duration.ofSeconds(1));
    Pid<Object> third = announced();
    assertThat(b.engine.isAlive(b.see(second))).as("a child cut off from its parent").isFalse();

    CompletableFuture<Reason> end = a.engine.whenDown(third);
    ann.run(self -> self.exit(supervisor.pid(), Reason.SHUTDOWN));
    assertThat(network.await(end)).isEqualTo(Reason.SHUTDOWN);
  }

  @SuppressWarnings("unchecked") // An actor announces its own pid.
  private Pid<Object> announced() {
    List<Object> arrivals = arrivals(ann);
    assertThat(arrivals).hasSize(1);
    return (Pid<Object>) arrivals.getFirst();
  }

  private Plan plan(String act) {
    return new Plan(act, ann.pid);
  }

  private CompletableFuture<Pid<Object>> start(String node, String act) {
    return ann.submit(self -> a.cluster.start(self, node, ACTOR, plan(act), BOTH, TIMEOUT));
  }

  private void assertFails(CompletableFuture<?> start, String why) {
    assertThatThrownBy(() -> network.await(start))
        .hasCauseInstanceOf(CallFailedException.class)
        .hasMessageContaining(why);
    assertThat(arrivals(ann)).isEmpty();
    assertThat(a.engine.isAlive(ann.pid)).isTrue();
    assertThat(b.engine.counts().processes()).as("only Bob is left").isEqualTo(1);
  }
}
