package dev.troupe.names.simulation;

import static dev.troupe.cluster.simulation.Violation.check;

import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.names.Registration;
import dev.troupe.names.directory.LookupResult;
import dev.troupe.names.protocol.NamesProtocol;
import dev.troupe.names.rpc.NamesRpc;
import dev.troupe.names.wire.Keys;
import dev.troupe.process.Reason;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** All nodes try to register the same few names at the same moments, and look them up. */
final class Race {
  private static final List<String> NAMES =
      IntStream.range(0, 6).mapToObj(i -> "prize-" + i).toList();

  /** A registration ends within 5 s of its node's own time, unless that node is paused. */
  private static final Duration TO_ANSWER = Duration.ofSeconds(5);

  private static final Duration HALF_OF_GRACE = Duration.ofMillis(50);

  private final Simulation simulation;
  private final Stage stage;
  private final Map<String, Long> lastWon = new HashMap<>();
  private final Set<NameHolder> leaving = new HashSet<>();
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
    NAMES.forEach(name -> holders(name).forEach(this::kill));
  }

  void checkEveryNameWasWonSince(long time) {
    NAMES.forEach(name -> check(lastWon.getOrDefault(name, 0L) > time, "nobody wins %s", name));
  }

  private void race() {
    String name = simulation.pick(NAMES);
    for (SimulatedNode node : simulation.nodes()) {
      if (simulation.random().nextInt(4) > 0) {
        NamesLoad.protocolOf(node).rpc.soon(() -> new Racer(node, name).apply());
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
    protocol.rpc.soon(
        () -> {
          List<NameHolder> before = holders(name).stream().filter(NameHolder::mayAct).toList();
          protocol.locator.find(
              Keys.registered(name),
              false,
              lookupResult -> checkLookupResult(before, lookupResult));
        });
  }

  private void checkLookupResult(List<NameHolder> before, LookupResult lookupResult) {
    for (NameHolder holder : before) {
      if (holder.mayAct()
          && !leaving.contains(holder)
          && !(lookupResult instanceof LookupResult.Unsure)) {
        var truth = new LookupResult.Found(holder.node().id(), holder.pid().number());
        check(
            lookupResult.equals(truth),
            "a look-up gave %s, though %s held it",
            lookupResult,
            holder);
        simulation.count("holders found");
      }
    }
  }

  private List<NameHolder> holders(String name) {
    return stage.holders(Keys.registered(name));
  }

  private void kill(NameHolder holder) {
    holder.protocol().rpc.soon(() -> holder.end(Reason.KILLED));
  }

  private final class Racer {
    private final String name;
    private final NameHolder process;
    private final NamesProtocol protocol;
    private boolean answered;

    Racer(SimulatedNode node, String name) {
      this.name = name;
      process = stage.applicant(node, name);
      protocol = process.protocol();
    }

    void apply() {
      stage.register(process, name, this::onAnswer);
      // The time runs from when the protocol gets the request. The grace is in two halves, so that
      // one of them is left after a pause.
      NamesRpc rpc = protocol.rpc;
      Runnable secondHalf = () -> rpc.after(HALF_OF_GRACE, this::checkAnswered);
      rpc.soon(() -> rpc.after(TO_ANSWER, () -> rpc.after(HALF_OF_GRACE, secondHalf)));
    }

    private void onAnswer(Registration<Object> outcome) {
      answered = true;
      if (outcome instanceof Registration.Held) {
        simulation.count("names held");
        lastWon.put(name, simulation.now());
        protocol.rpc.soon(this::reign);
      } else {
        simulation.count(outcome instanceof Registration.Taken ? "names taken" : "no majority");
        process.end(Reason.NORMAL);
      }
    }

    /** The token is taken on the protocol's thread, since a future may tell of it much later. */
    private void reign() {
      protocol.directory.fence(
          process.name(),
          process.pid().number(),
          token -> token.ifPresent(it -> stage.onToken(process, it)));
      boolean lasts = !brief && simulation.random().nextInt(4) == 0;
      long millis = simulation.random().nextLong(lasts ? 30_000 : 1_000);
      protocol.rpc.after(Duration.ofMillis(millis), this::end);
    }

    private void end() {
      if (simulation.random().nextBoolean()) {
        process.end(Reason.NORMAL);
      } else {
        leaving.add(process);
        protocol.registrar.unregister(
            process.name(), process.pid().number(), _ -> stage.exit(process));
      }
    }

    private void checkAnswered() {
      check(answered, "%s has had no answer", process);
    }
  }
}
