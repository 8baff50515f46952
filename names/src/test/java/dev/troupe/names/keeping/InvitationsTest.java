package dev.troupe.names.keeping;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.knownbugs.KnownBug;
import dev.troupe.names.Colocator;
import dev.troupe.names.KeepAlive;
import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.process.Behavior;
import dev.troupe.process.Pid;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Invitations are made on n0, and stand for 5 s before they are acted on. */
class InvitationsTest {
  record BelongsHere(Pid<Boolean> reply) {}

  private final List<Colocator<BelongsHere>> colocators = new ArrayList<>();
  private final SimulatedCluster cluster =
      SimulatedCluster.start(
          1,
          3,
          node -> {
            node.cluster().register(BelongsHere.class);
            Behavior<BelongsHere> user = (_, question) -> question.reply().send(true);
            KeepAlive<BelongsHere> users = node.names().keepAlive("user", _ -> user);
            colocators.add(
                new Colocator<>(
                    node.processes(),
                    node.cluster(),
                    users,
                    BelongsHere::new,
                    ofSeconds(5),
                    () -> false));
          });

  @Test
  void anInvitedProcessIsMoved() {
    startAdaAndInviteHer();
    assertThat(whereIsAdaLater()).contains("n0");
  }

  /** N15. */
  @Test
  @KnownBug("N15")
  void oneThatIsStoppedMeanwhileStaysStopped() {
    startAdaAndInviteHer();
    assertThat(cluster.await(ada().stop())).isTrue();
    assertThat(whereIsAdaLater()).isEmpty();
  }

  /** N15. It may be refused or ignored. */
  @Test
  @KnownBug("N15")
  void anInvalidIdDoesNotEndAllMoves() {
    try {
      colocators.getFirst().invite("");
    } catch (IllegalArgumentException _) {
      // That is one right answer.
    }
    cluster.simulation().runFor(ofSeconds(10));

    startAdaAndInviteHer();
    assertThat(whereIsAdaLater()).contains("n0");
  }

  private void startAdaAndInviteHer() {
    cluster.await(ada().start(Placement.on("n1")));
    colocators.getFirst().invite("ada");
  }

  private Optional<String> whereIsAdaLater() {
    cluster.simulation().runFor(ofSeconds(30));
    return cluster.await(ada().whereIs()).map(pid -> pid.node().name());
  }

  private Kept<BelongsHere> ada() {
    return cluster.node(2).kept("user", "ada");
  }
}
