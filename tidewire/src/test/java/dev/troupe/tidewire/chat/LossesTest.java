package dev.troupe.tidewire.chat;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.NodeEvent;
import dev.troupe.cluster.view.Address;
import dev.troupe.cluster.view.Member;
import dev.troupe.node.Node;
import dev.troupe.process.NodeId;
import java.util.List;
import org.junit.jupiter.api.Test;

/** W5. A node that has just started cannot know which homes have been away. */
class LossesTest {
  private static final List<String> HOMES = List.of("one", "two", "three");

  @Test
  void aLoneHomeIsNotTrustedUntilASecondIsInReach() {
    try (Node node = Node.builder().unsafeSingleCopy().start()) {
      var losses = new Losses(node);

      losses.onEvent(up("one"));
      assertThat(losses.mayAllBeBehind(HOMES)).isTrue();

      losses.onEvent(up("two"));
      assertThat(losses.mayAllBeBehind(HOMES)).isFalse();
    }
  }

  private static NodeEvent up(String name) {
    return new NodeEvent.Up(new Member(new NodeId(name, 1), new Address("127.0.0.1", 1), "z"));
  }
}
