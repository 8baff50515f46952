package dev.troupe.process.conformance;

import static dev.troupe.process.conformance.Fixtures.BOOM;
import static dev.troupe.process.conformance.Fixtures.SECOND;
import static dev.troupe.process.conformance.Fixtures.dead;
import static dev.troupe.process.conformance.Fixtures.end;
import static dev.troupe.process.conformance.Fixtures.mortal;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.Down;
import dev.troupe.process.Monitor;
import dev.troupe.process.Outcome;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.testing.Probe;
import dev.troupe.process.testing.Testbed;
import dev.troupe.process.testing.TestbedExtension;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(TestbedExtension.class)
record MonitorsTest(Testbed testbed, Probe<String> probe) {
  @Test
  void s15_eachMonitorFiresOnceEvenForANormalEnd() {
    Pid<Reason> target = testbed.start(mortal());
    Monitor first = probe.monitor(target);
    Monitor second = probe.monitor(target);
    Monitor cancelled = probe.monitor(target);
    probe.run(_ -> cancelled.cancel());
    target.send(Reason.NORMAL);
    assertThat(probe.drain())
        .containsExactlyInAnyOrder(
            new Down(first, target, Reason.NORMAL), new Down(second, target, Reason.NORMAL));
  }

  @Test
  void s15_aMonitorIsOneWay(Probe<String> watcher) {
    watcher.monitor(probe.pid());
    watcher.run(self -> self.stop(BOOM));
    probe.expectNothing();
  }

  @Test
  void s15_aDeadPidOrAnUnknownNameGivesNoProcess() {
    Pid<Reason> dead = dead(testbed);
    probe.monitor(dead);
    assertThat(probe.expectDown(dead)).isEqualTo(Reason.NO_PROCESS);

    probe.monitor(testbed.processes().localName("nobody", String.class));
    assertThat(probe.drain())
        .map(down -> ((Down) down).reason())
        .containsExactly(Reason.NO_PROCESS);
  }

  @Test
  void s16_aMonitorOfANameStaysWithTheHolderOfTheMoment() {
    var name = testbed.processes().localName("server", Reason.class);
    Pid<Reason> first = testbed.start(mortal());
    Pid<Reason> second = testbed.start(mortal());
    name.register(first);
    probe.monitor(name);
    name.unregister();
    assertThat(name.register(second)).isTrue();

    second.send(BOOM);
    probe.expectNothing();
    first.send(BOOM);
    assertThat(probe.expectDown(first)).isEqualTo(BOOM);
  }

  @Test
  void s17_cancellingTellsWhetherTheMonitorWasActiveAndAlwaysFlushes() {
    Pid<Reason> target = testbed.start(mortal());
    Monitor early = probe.monitor(target);
    Monitor late = probe.monitor(target);
    assertThat(probe.<Boolean>get(_ -> early.cancel())).isTrue();

    var wasActive =
        probe.submit(
            self -> {
              self.receive("cancel"::equals, SECOND);
              return late.cancel();
            });
    end(testbed, target, BOOM);
    probe.pid().send("cancel");
    assertThat(testbed.await(wasActive)).isFalse();
    probe.expectNothing();
  }

  @Test
  void s18_aReplyPidAdmitsOneMessageAndTakesItsMonitorWithIt(Probe<Pid<String>> server) {
    probe.run(
        self ->
            self.<Pid<String>, String>ask(
                server.pid(),
                reply -> reply,
                SECOND,
                outcome -> probe.pid().send(outcome.toString())));
    Pid<String> reply = server.expectMessage();
    reply.send("one");
    reply.send("two");
    server.run(self -> self.stop(BOOM));
    testbed.advance(SECOND);
    assertThat(probe.drain()).containsExactly(new Outcome.Replied<>("one").toString());
  }
}
