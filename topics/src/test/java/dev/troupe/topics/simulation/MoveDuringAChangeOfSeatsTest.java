package dev.troupe.topics.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.membership.Membership;
import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Network;
import dev.troupe.knownbugs.KnownBug;
import dev.troupe.names.Kept;
import dev.troupe.names.protocol.NamesProtocol;
import dev.troupe.topics.From;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * T17. "A gap needs a lost node or lease, an eviction or a forged position." A topic moves just as
 * its name's group gains a seat, which so has no signature of the old owner. The heir has not heard
 * from two of the other seats for a second, which costs no lease and no stream. The seed decides
 * when the new view comes, so there are several.
 */
class MoveDuringAChangeOfSeatsTest {
  private static final String LOBBY = "lobby";

  @ParameterizedTest
  @ValueSource(longs = {1, 3, 4})
  @KnownBug("T17")
  void aMoveKeepsTheEpochThoughTwoSeatsAreASecondLate(long seed) {
    assertThat(new Story(seed).eventsOfAMove(2, true)).containsExactly("Live", "one", "two");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 3, 4})
  void control_ifOnlyOneSeatIsLate(long seed) {
    assertThat(new Story(seed).eventsOfAMove(1, true)).containsExactly("Live", "one", "two");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 3, 4})
  void control_ifTheGroupStaysAsItIs(long seed) {
    assertThat(new Story(seed).eventsOfAMove(2, false)).containsExactly("Live", "one", "two");
  }

  private record Story(BareTopics cluster) {
    Story(long seed) {
      this(new BareTopics(seed, 7, _ -> TopicCluster.AMPLE));
    }

    List<String> eventsOfAMove(int lateSeats, boolean groupChanges) {
      List<Machine> seats = seatsSeenBy(0);
      int owner = seats.get(0).index();
      Machine leaver = seats.get(1);
      Machine heir = seats.get(2);
      List<Machine> late = seats.subList(3, 3 + lateSeats);

      cluster.place(LOBBY, owner);
      // So the heir has a lease with every node.
      IntStream.range(0, 20).forEach(number -> cluster.place("other" + number, heir.index()));
      List<String> events = cluster.subscribeAndAwait(owner, LOBBY, From.now());
      List<String> bystander = cluster.subscribeAndAwait(heir.index(), "other0", From.now());
      cluster.post(owner, LOBBY, "one");

      Network.Damage hiccup = cluster.simulation().network().cut(List.of(List.of(heir), late));
      cluster.runFor(ofMillis(400));
      // The heir is busy for a moment, in which the old owner lets go and the new view comes.
      heir.node().holdUp(NamesProtocol.NAME, ofMillis(700));
      assertThat(cluster.nodes.await(lobby(owner).moveTo("n" + heir.index()))).isTrue();
      if (groupChanges) {
        var _ = leaver.node().part(Membership.class).leave();
      }
      cluster.runFor(ofMillis(800));
      hiccup.heal();

      cluster.runFor(ofSeconds(2));
      cluster.post(owner, LOBBY, "two");
      cluster.runFor(ofSeconds(1));
      assertThat(bystander).as("the heir has kept its other names").containsExactly("Live");
      return events;
    }

    private List<Machine> seatsSeenBy(int machine) {
      return lobby(machine).replicaGroup().stream().map(cluster.simulation()::machine).toList();
    }

    private Kept<Object> lobby(int machine) {
      return cluster.node(machine).kept("news", LOBBY);
    }
  }
}
