package dev.troupe.cluster.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.stream.ToyWorld.Node;
import dev.troupe.cluster.view.Address;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Two nodes are named "a". One is a member beside "b" in view 9, and the other comes across "b"
 * with a view of 1. All clusters here have one name.
 */
class OtherClustersTest {
  private static final long OURS = 17;
  private static final long THEIRS = 18;

  private final ToyWorld world = new ToyWorld(1);
  private final Node member = world.start("a");
  private final Node witness = world.start("b");
  private final Node other = world.start("a", new Address("elsewhere", 1));

  @BeforeEach
  void form() {
    member.board.bindTo(OURS);
    witness.board.bindTo(OURS);
    witness.board.keepOpen(9, List.of(member.member));
    assertThat(world.runUntil(() -> witness.reaches(member), 5_000)).isTrue();
  }

  /** The control. */
  @Test
  void aNodeOfTheSameClusterLearnsThatItWasReplaced() {
    other.board.bindTo(OURS);
    other.keep(witness);
    world.run(3_000);

    assertThat(other.board.whenReplaced()).isDone();
  }

  @Test
  void aNodeOfAnotherClusterDoesNotTakeItselfForReplaced() {
    other.board.bindTo(THEIRS);
    other.keep(witness);
    world.run(3_000);

    assertThat(other.board.whenReplaced()).isNotDone();
    assertThat(witness.reaches(member)).isTrue();
  }

  @Test
  void aNodeIsLetInOnlyUntilItIsBoundToAnotherCluster() {
    Node blank = world.start("c");
    blank.keep(witness);
    assertThat(world.runUntil(() -> witness.reaches(blank), 5_000)).isTrue();

    blank.board.bindTo(THEIRS);
    world.run(3_000);

    assertThat(witness.reaches(blank)).isFalse();
    assertThat(blank.reaches(witness)).isFalse();
  }
}
