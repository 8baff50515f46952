package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.cluster.Cluster;
import dev.troupe.cluster.view.Address;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import dev.troupe.node.Node;
import dev.troupe.process.NodeId;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.state.Agreed;
import dev.troupe.state.SharedMap;
import dev.troupe.state.State;
import dev.troupe.state.WriteOutcome;
import dev.troupe.topics.Event;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * W44. Ada's node reaches only one of her homes, so her session withholds a new room. Her leave of
 * it is acknowledged, and her user's replica has yet to show that.
 */
class WithheldLeaveTest {
  private final CompletableFuture<Detour.RealCall> leave = new CompletableFuture<>();
  private final Node node =
      Node.builder()
          .unsafeSingleCopy()
          .messages(Chat.MESSAGES.toArray(Class<?>[]::new))
          .start()
          .awaitReady(PATIENCE);
  private final Chat chat = new Chat(withALoneHome(), new RestartLimit(3, Duration.ofSeconds(1)));
  private final Person ada = new Person(chat, "ada");

  WithheldLeaveTest() {
    chat.preload("ada", "hall").join();
    await().atMost(PATIENCE).until(() -> ada.events.peek() instanceof Event.Suspended);
    ada.send(new Request.Leave(1, "hall"));
  }

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  void theLeaveIsNotDoneWhileTheUserStaysInTheRoom() {
    assertThat(ada.next(Notice.class)).isInstanceOf(Notice.Unconfirmed.class);
  }

  @Test
  void itIsDoneAfterItsLeft() {
    await().atMost(PATIENCE).pollInterval(Duration.ofMillis(5)).until(leave::isDone);
    leave.join().call();

    assertThat(ada.next(Notice.class)).isEqualTo(new Notice.Left("hall"));
    assertThat(ada.next(Notice.class)).isEqualTo(new Notice.Done(1));
  }

  private Node withALoneHome() {
    List<String> homes = List.of(node.id().name(), "gone", "lost");
    State lonely = Detour.of(State.class, node.state(), "homes", _ -> homes);
    State state = Detour.of(State.class, lonely, "map", map -> lagging(map.call()));
    Cluster cluster = Detour.of(Cluster.class, node.cluster(), "view", _ -> withAnAbsentee());
    return Detour.of(
        Node.class, Detour.of(Node.class, node, "state", _ -> state), "cluster", _ -> cluster);
  }

  private Optional<View> withAnAbsentee() {
    View view = node.cluster().view().orElseThrow();
    var members = new HashMap<>(view.members());
    members.put("gone", new Member(new NodeId("gone", 1), new Address("127.0.0.1", 1), "z"));
    return Optional.of(new View(view.number(), members, view.leaving(), view.groups()));
  }

  private Object lagging(Object rooms) {
    Object unvouched =
        Detour.of(
            SharedMap.class,
            rooms,
            "readAgreed",
            read ->
                ((CompletableFuture<?>) read.call())
                    .thenApply(agreed -> new Agreed<>(((Agreed<?>) agreed).value(), false)));
    return Detour.of(
        SharedMap.class,
        unvouched,
        "remove",
        remove -> {
          leave.complete(remove);
          return new StagedWrite(
              CompletableFuture.completedFuture(new WriteOutcome.Acknowledged()));
        });
  }
}
