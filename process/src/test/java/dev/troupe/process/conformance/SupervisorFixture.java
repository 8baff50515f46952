package dev.troupe.process.conformance;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.supervision.ChildSpec;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.process.supervision.Strategy;
import dev.troupe.process.supervision.Supervisor;
import dev.troupe.process.supervision.SupervisorSpec;
import dev.troupe.process.testing.Probe;
import dev.troupe.process.testing.Testbed;
import dev.troupe.process.testing.TestbedExtension;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.ExtendWith;

/** A parent for the supervisor under test, and workers to put under it. */
@ExtendWith(TestbedExtension.class)
abstract class SupervisorFixture {
  static final RestartLimit GENEROUS = new RestartLimit(100, ofSeconds(5));

  final Testbed testbed;
  final Probe<String> parent;
  final Workers workers;

  SupervisorFixture(Testbed testbed) {
    this.testbed = testbed;
    this.parent = testbed.probe();
    this.workers = new Workers(testbed);
  }

  /** A supervisor of permanent workers. */
  SupervisorSpec tree(Strategy strategy, String... ids) {
    return SupervisorSpec.of(
        "tree", strategy, Stream.of(ids).map(workers::child).toArray(ChildSpec[]::new));
  }

  /** Starts a supervisor, and clears the log. */
  Supervisor start(SupervisorSpec spec) {
    Supervisor supervisor = parent.get(self -> Supervisor.startLinked(self, spec));
    workers.log();
    return supervisor;
  }

  /** Each child as "id:STATE". */
  List<String> states(Supervisor supervisor) {
    return testbed.await(supervisor.children()).listed().stream()
        .map(child -> child.id() + ":" + child.state())
        .toList();
  }

  /** The supervisor must have ended by giving up. Returns its explanation. */
  String expectGaveUp(Pid<?> supervisor) {
    Reason reason = parent.expectExit(supervisor);
    assertThat(reason).isInstanceOf(Reason.Shutdown.class);
    return ((Reason.Shutdown) reason).detail();
  }
}
