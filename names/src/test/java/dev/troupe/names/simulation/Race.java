package dev.troupe.names.simulation;

import static dev.troupe.cluster.simulation.Violation.check;

import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.names.directory.Registrar;
import dev.troupe.names.directory.Sighting;
import dev.troupe.names.lock.Hold;
import dev.troupe.names.wire.Keys;
import dev.troupe.process.Reason;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** All nodes try to register the same few names at the same moments, and look them up. */
final class Race {
  private static final List<String> NAMES =
      IntStream.range(0, 6).mapToObj(i -> Keys.registered("prize-" + i)).toList();

  /** A registration ends within 5 s of its node's own time, unless that node is paused. */
  private static final Duration TO_ANSWER = Duration.ofSeconds(5);

  private final Simulation simulation;
  private final Stage stage;
  private final Map<String, Long> lastWon = new HashMap<>();
  private final Set<Racer> unanswered = new LinkedHashSet<>();
  private boolean brief;

  Race(Simulation simulation, Stage stage) {
    this.simulation = simulation;
    this.stage = stage;
  }

  void start(Duration meanGap) {
    simulation.every(meanGap, this::race);
    simulation.every(meanGap, this::lookUp);
  }

  /** Ends the long reigns, so that every name has to be won again. */
  void hurry() {
    brief = true;
    NAMES.forEach(name -> stage.holders(name).forEach(this::kill));
  }

  void checkEveryNameWasWonSince(long time) {
    NAMES.forEach(name -> check(lastWon.getOrDefault(name, 0L) > time, "nobody wins %s", name));
  }

  private void race() {
    String name = simulation.pick(NAMES);
    for (SimulatedNode node : simulation.nodes()) {
      if (simulation.random().nextInt(4) > 0) {
        var racer = new Racer(node, name);
        racer.protocol.site.soon(racer::apply);
      }
    }
  }

  /** A name that one process holds before and after a look-up must not be reported as another's. */
  private void lookUp() {
    if (simulation.nodes().isEmpty()) {
      return;
    }
    String name = simulation.pick(NAMES);
    var protocol = NamesLoad.protocolOf(simulation.pick(simulation.nodes()));
    protocol.site.soon(
        () -> {
          List<Puppet> before = stage.holders(name).stream().filter(Puppet::mayAct).toList();
          protocol.seeker.find(name, false, sighting -> checkSighting(before, sighting));
        });
  }

  private void checkSighting(List<Puppet> before, Sighting sighting) {
    for (Puppet holder : before) {
      if (holder.mayAct() && !((Racer) holder).leaving && !(sighting instanceof Sighting.Unsure)) {
        var truth = new Sighting.Found(holder.node.id(), holder.number());
        check(sighting.equals(truth), "a look-up gave %s, though %s held it", sighting, holder);
        simulation.count("holders found");
      }
    }
  }

  private void kill(Puppet puppet) {
    puppet.protocol.site.soon(() -> puppet.evict(Reason.KILLED));
  }

  private final class Racer extends Puppet implements Registrar.Applicant {
    boolean leaving;

    Racer(SimulatedNode node, String name) {
      super(stage, node, name, (self, _) -> self.protocol.registrar.onDeath(name, (Racer) self));
    }

    void apply() {
      unanswered.add(this);
      protocol.registrar.register(name, this);
      protocol.site.after(
          TO_ANSWER, () -> protocol.site.after(Duration.ofMillis(100), this::checkAnswered));
    }

    @Override
    public void onHeld(Hold hold) {
      answered("names held");
      begin(hold);
      lastWon.put(name, simulation.now());
      protocol.directory.fence(
          name, number(), token -> token.ifPresent(it -> stage.onToken(this, it)));
      boolean lasts = !brief && simulation.random().nextInt(4) == 0;
      long millis = simulation.random().nextLong(lasts ? 30_000 : 1_000);
      protocol.site.after(Duration.ofMillis(millis), this::end);
    }

    @Override
    public void onDenied(Sighting rival) {
      answered(rival instanceof Sighting.Found ? "names taken" : "no majority");
    }

    @Override
    public void onUnregistered() {
      resign();
    }

    private void end() {
      leaving = true;
      if (simulation.random().nextBoolean()) {
        evict(Reason.NORMAL);
      } else {
        protocol.registrar.unregister(name, number(), _ -> {});
      }
    }

    private void answered(String outcome) {
      check(unanswered.remove(this), "%s was answered twice", this);
      simulation.count(outcome);
    }

    private void checkAnswered() {
      check(!unanswered.contains(this), "%s has had no answer", this);
    }
  }
}
