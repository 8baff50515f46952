package dev.troupe.state.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.knownbugs.KnownBug;
import dev.troupe.process.Pid;
import dev.troupe.state.ProcessGroup;
import dev.troupe.state.State;
import dev.troupe.state.Write;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A living process keeps the entry that it was acknowledged. */
class PresenceMixUpsTest {
  /** These have the same 64-bit FNV-1a after the type. One core found them in 84 s. */
  private static final String ONE = "room/tm2gvasuqqeao";

  private static final String OTHER = "room/ks2yzumvnioyn";

  private final Story story = new Story(1, 5);
  private final State state = story.on(0);
  private final StandIns processes = story.simulation.machine(0).node().part(StandIns.class);

  /**
   * S13. The second join takes the first for an older entry, and removes its dot in another shard.
   */
  @Test
  @KnownBug("S13")
  void joiningTwoGroupsWithChosenNamesRemovesNobodyElseFromAThird() {
    assertThat(lobbyAfterAnotherJoins(ONE)).hasSize(1);
  }

  @Test
  void control_norDoesJoiningAnyTwo() {
    assertThat(lobbyAfterAnotherJoins(keyInShardOf(ONE))).hasSize(1);
  }

  /** S18. "One node's writes to the same thing take effect in order, even if it does not wait." */
  @Test
  @KnownBug("S18")
  void aDeleteDoesNotUndoTheJoinThatFollowsIt() {
    ProcessGroup<String> group = state.group("lobby", String.class);
    Pid<String> process = processes.spawn(_ -> {});
    int undone = 0;
    for (int round = 0; round < 50; round++) {
      Write delete = state.delete("lobby");
      Write join = group.join(process);
      story.await(delete);
      story.await(join);
      story.pass(3_000);
      undone += story.await(group.read()).contains(process) ? 0 : 1;
    }

    assertThat(undone).as("acknowledged joins that were undone, of 50").isZero();
  }

  private Set<Pid<String>> lobbyAfterAnotherJoins(String first) {
    assertThat(shardOf(ONE)).isNotEqualTo(shardOf(OTHER));
    ProcessGroup<String> lobby = state.group(keyInShardOf(OTHER), String.class);
    story.await(lobby.join(processes.spawn(_ -> {})));

    Pid<String> mallory = processes.spawn(_ -> {});
    story.await(state.group(first, String.class).join(mallory));
    story.await(state.group(OTHER, String.class).join(mallory));
    story.pass(5_000);

    return story.await(lobby.read());
  }

  private String keyInShardOf(String key) {
    return IntStream.range(0, 1_000)
        .mapToObj(number -> "room/" + number)
        .filter(other -> shardOf(other) == shardOf(key))
        .findFirst()
        .orElseThrow();
  }

  private int shardOf(String key) {
    return story.seating.view().shardOf(key);
  }
}
