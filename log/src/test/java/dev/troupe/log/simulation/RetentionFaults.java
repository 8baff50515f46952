package dev.troupe.log.simulation;

import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.log.wire.KeptLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * What must delete no record early. One machine has a clock that steps by a day either way, and
 * limits that are far too low. The others' clocks are a little wrong. And from some moment on,
 * nodes start with limits that keep everything.
 *
 * <p>In a third of the runs any start's clock may be an hour behind instead, and so most may be.
 */
final class RetentionFaults {
  static final long CLOCK_ERROR_MILLIS = 2_000;
  private static final long A_DAY = Duration.ofDays(1).toMillis();

  private final Simulation simulation;
  private final List<Transcript> transcripts;
  private final int faultyMachine;
  private final boolean mayMostBeBehind;
  private final List<SimulatedNode> withFirstLimits = new ArrayList<>();
  private long step;
  private boolean areRaised;

  RetentionFaults(Simulation simulation, List<Transcript> transcripts) {
    this.simulation = simulation;
    this.transcripts = transcripts;
    faultyMachine = simulation.random().nextInt(3);
    mayMostBeBehind = simulation.random().nextInt(3) == 0;
    if (mayMostBeBehind) {
      transcripts.forEach(Transcript::goByStamps);
    }
  }

  void start() {
    simulation.after(
        Duration.ofSeconds(simulation.random().nextInt(1, 120)), () -> areRaised = true);
    simulation.every(Duration.ofMillis(simulation.pick(List.of(700, 3_000, 15_000))), this::act);
  }

  LongSupplier clockErrorOf(SimulatedNode node, long anyError) {
    if (mayMostBeBehind) {
      return () -> anyError;
    }
    long error = simulation.pick(List.of(0L, 0L, CLOCK_ERROR_MILLIS, -CLOCK_ERROR_MILLIS));
    return () -> isFaulty(node) ? step : error;
  }

  void onBoot(SimulatedNode node) {
    var lag = Lags.of(node).holding();
    for (Transcript transcript : transcripts) {
      KeptLimits kept =
          isFaulty(node) ? new KeptLimits(1, 1) : areRaised ? KeptLimits.ALL : transcript.limits();
      lag.execute(() -> transcript.declareTo(lag.protocol.retention, kept));
    }
    if (!areRaised && !isFaulty(node)) {
      withFirstLimits.add(node);
    }
  }

  private void act() {
    step = simulation.pick(List.of(0L, A_DAY, -A_DAY));
    if (areRaised
        && withFirstLimits.removeIf(node -> !node.isRunning())
        && withFirstLimits.isEmpty()) {
      simulation.count("deploys of higher limits");
      transcripts.forEach(Transcript::keepTheRest);
    }
  }

  private boolean isFaulty(SimulatedNode node) {
    return node.machine().index() == faultyMachine;
  }
}
