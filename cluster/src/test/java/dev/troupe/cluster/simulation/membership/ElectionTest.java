package dev.troupe.cluster.simulation.membership;

import dev.troupe.cluster.consensus.Packet;
import dev.troupe.cluster.consensus.ReplicatedLog;
import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.Protocol;
import dev.troupe.cluster.simulation.Scenario;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One real voter, one that is dead, and one whose answers are scripted. */
class ElectionTest {
  private static final NodeId AHEAD = new NodeId("ahead", 1);
  private static final NodeId DEAD = new NodeId("dead", 1);
  private static final int TERM_AHEAD = 7;

  /** The voter in the later term has the shorter log, so it cannot win, and never stands. */
  @Test
  void aVoterThatIsTermsBehindTheOnlyOtherOneIsElected() {
    var simulation = new Simulation(1);
    simulation.start(new OneVoter(), 1);

    ReplicatedLog log = simulation.machine(0).node().part(Candidate.class).log;
    simulation.runUntil(Duration.ofSeconds(30), log::isLeader);
  }

  private static final class OneVoter implements Scenario {
    @Override
    public void boot(SimulatedNode node) {
      node.install("votes", Packet.class, Candidate::new);
    }

    @Override
    public void checkProgress() {}
  }

  private static final class Candidate implements Protocol<Packet> {
    final ReplicatedLog log;

    Candidate(Host<Packet> host) {
      List<NodeId> voters = List.of(host.self().id(), AHEAD, DEAD);
      log =
          new ReplicatedLog(
              host,
              "test",
              voters,
              (to, packet) -> host.execute(() -> answer(to, packet)),
              _ -> {});
    }

    private void answer(NodeId asked, Packet packet) {
      if (asked.equals(AHEAD) && packet instanceof Packet.PreVote(int term, int _, long _)) {
        onMessage(AHEAD, new Packet.PreVoted(Math.max(term, TERM_AHEAD), term > TERM_AHEAD));
      } else if (asked.equals(AHEAD) && packet instanceof Packet.Vote vote) {
        onMessage(AHEAD, new Packet.Voted(vote.term(), true));
      }
    }

    @Override
    public void onMessage(NodeId from, Packet packet) {
      log.receive(from, packet);
    }
  }
}
