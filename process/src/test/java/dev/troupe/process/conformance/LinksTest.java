package dev.troupe.process.conformance;

import static dev.troupe.process.conformance.Fixtures.BOOM;
import static dev.troupe.process.conformance.Fixtures.SECOND;
import static dev.troupe.process.conformance.Fixtures.dead;
import static dev.troupe.process.conformance.Fixtures.end;
import static dev.troupe.process.conformance.Fixtures.mortal;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.Exit;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.Script;
import dev.troupe.process.SpawnOptions;
import dev.troupe.process.testing.Probe;
import dev.troupe.process.testing.Testbed;
import dev.troupe.process.testing.TestbedExtension;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(TestbedExtension.class)
record LinksTest(Testbed testbed, Probe<String> probe, Probe<String> peer) {
  @Test
  void s10_aLinkWorksBothWays() {
    peer.link(probe.pid());
    peer.run(self -> self.stop(BOOM));
    assertThat(probe.expectExit(peer.pid())).isEqualTo(BOOM);
  }

  @Test
  void s10_thereIsOneLinkPerPair() {
    probe.link(peer.pid());
    probe.link(peer.pid());
    peer.link(probe.pid());
    peer.run(self -> self.stop(BOOM));
    assertThat(probe.drain()).containsExactly(new Exit(peer.pid(), BOOM));
  }

  @Test
  void s10_linkingToOneselfDoesNothing() {
    probe.monitor(peer.pid());
    peer.link(peer.pid());
    peer.run(self -> self.stop(BOOM));
    assertThat(probe.expectDown(peer.pid())).isEqualTo(BOOM);
    peer.expectNothing();
  }

  @Test
  void s10_spawningWithALinkIsAtomic() {
    Script<String> brief = self -> self.stop(BOOM);
    probe.run(
        self -> IntStream.range(0, 5_000).forEach(_ -> self.spawn(brief, SpawnOptions.LINKED)));
    assertThat(probe.drain()).hasSize(5_000).allMatch(exit -> ((Exit) exit).reason().equals(BOOM));
  }

  @Test
  void s11_linkingToADeadPidGivesNoProcess() {
    Pid<Reason> dead = dead(testbed);
    probe.link(dead);
    assertThat(probe.expectExit(dead)).isEqualTo(Reason.NO_PROCESS);
  }

  @Test
  void s11_withoutTrappingThatSignalIsFatalRatherThanAnException() {
    Pid<Reason> dead = dead(testbed);
    Pid<String> linker = testbed.start((self, _) -> self.link(dead));
    probe.monitor(linker);
    linker.send("link");
    assertThat(probe.expectDown(linker)).isEqualTo(Reason.NO_PROCESS);
  }

  @Test
  void s12_afterUnlinkTheLinkHasNoEffect() {
    Pid<Reason> child = probe.startLinked(mortal());
    probe.run(self -> self.unlink(child));
    child.send(BOOM);
    probe.expectNothing();
  }

  @Test
  void s12_anExitThatIsAlreadyQueuedStays() {
    Pid<Reason> child = probe.startLinked(mortal());
    var unlinked =
        probe.submit(
            self -> {
              self.receive("unlink"::equals, SECOND);
              self.unlink(child);
              return true;
            });
    end(testbed, child, BOOM);
    probe.pid().send("unlink");
    testbed.await(unlinked);
    assertThat(probe.expectExit(child)).isEqualTo(BOOM);
  }

  @Test
  void s13_unlinkingAtOneEndRemovesBothEnds() {
    probe.link(peer.pid());
    peer.run(self -> self.unlink(probe.pid()));
    peer.run(self -> self.stop(BOOM));
    probe.expectNothing();
  }

  @Test
  void s13_soTheOtherEndCanLinkAnew() {
    probe.link(peer.pid());
    peer.run(self -> self.unlink(probe.pid()));
    probe.link(peer.pid());
    peer.run(self -> self.stop(BOOM));
    assertThat(probe.drain()).containsExactly(new Exit(peer.pid(), BOOM));
  }

  @Test
  void s14_aLinkMadeRightAfterAnUnlinkHoldsAtBothEnds(Probe<String> other) {
    for (Probe<String> partner : List.of(peer, other)) {
      probe.run(
          self -> {
            self.link(partner.pid());
            self.unlink(partner.pid());
            self.link(partner.pid());
          });
    }
    peer.run(self -> self.stop(BOOM));
    assertThat(probe.drain()).containsExactly(new Exit(peer.pid(), BOOM));
    probe.run(self -> self.stop(BOOM));
    assertThat(other.drain()).containsExactly(new Exit(probe.pid(), BOOM));
  }
}
