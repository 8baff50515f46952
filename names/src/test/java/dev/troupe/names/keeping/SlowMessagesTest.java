package dev.troupe.names.keeping;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.process.Reason;
import dev.troupe.process.spi.Caller;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Moves beside messages that n0 takes seconds to decode. */
class SlowMessagesTest {
  record Note(String text, int seconds) {
    Note {
      if (Caller.currentProcess() == null) {
        decoding.accept(seconds);
      }
    }
  }

  record Say(String text, int seconds) {}

  private static IntConsumer decoding = _ -> {};

  private final List<String> heard = new ArrayList<>();
  private final SimulatedCluster cluster =
      SimulatedCluster.start(
          1,
          5,
          node -> {
            node.cluster().register(Note.class, Say.class);
            node.names().<Note>keepAlive("room", _ -> (_, note) -> heard.add(note.text()));
            node.names()
                .<Say>keepAlive(
                    "user",
                    _ ->
                        (_, say) ->
                            node.<Note>kept("room", "a").send(new Note(say.text(), say.seconds())));
          });

  @BeforeEach
  void startOnTheFirstNodes() {
    decoding = seconds -> cluster.node(0).processes().sleep(ofSeconds(seconds));
    cluster.await(room("a").start(Placement.on("n0")));
    cluster.await(room("b").start(Placement.on("n0")));
    cluster.await(user().start(Placement.on("n1")));
  }

  @AfterEach
  void forgetTheCluster() {
    decoding = _ -> {};
  }

  @Test
  void aMoveWaitsForAMessageAsLongAsForAnyOtherWork() {
    CompletableFuture<Reason> end = sendAndMove("a", new Say("slow", 12), "a");
    cluster.simulation().runFor(ofSeconds(15));

    assertThat(end).isCompletedWithValue(Kept.MOVED);
    assertThat(heard).containsExactly("slow");
  }

  @Test
  void aMoveThatCannotWaitAnyLongerEndsAsUnfinished() {
    CompletableFuture<Reason> end = sendAndMove("a", new Say("stuck", 100), "a");
    cluster.simulation().runFor(ofSeconds(35));

    assertThat(end).isCompletedWithValue(Kept.UNFINISHED);
  }

  @Test
  void aMoveDoesNotWaitForTheMessagesOfAnotherProcess() {
    CompletableFuture<Reason> end = sendAndMove("a", new Say("stuck", 100), "b");
    cluster.simulation().runFor(ofSeconds(1));

    assertThat(end).isCompletedWithValue(Kept.MOVED);
  }

  @Test
  void aSuccessorDoesNotOvertakeAMessageThatIsBeingDecoded() {
    leaveMoveAndJoin(4);
    cluster.simulation().runFor(ofSeconds(10));

    assertThat(heard).containsExactly("leave", "join");
  }

  @Test
  void aMessageThatIsStuckKeepsTheSuccessorAwayForOnlySoLongAndNeverFollowsIt() {
    leaveMoveAndJoin(50);
    cluster.simulation().runFor(ofSeconds(32));
    cluster.run(3, _ -> user().send(new Say("again", 0)));
    cluster.simulation().runFor(ofSeconds(30));

    assertThat(heard).containsExactly("join", "again");
  }

  private void leaveMoveAndJoin(int seconds) {
    cluster.run(3, _ -> user().send(new Say("leave", seconds)));
    cluster.simulation().runFor(ofSeconds(1));
    var _ = user().moveTo("n2");
    cluster.simulation().runFor(ofSeconds(1));
    cluster.run(3, _ -> user().send(new Say("join", 0)));
  }

  private CompletableFuture<Reason> sendAndMove(String receiver, Say say, String moved) {
    CompletableFuture<Reason> end =
        cluster.node(0).processes().whenDown(cluster.node(0).kept("room", moved));
    cluster.run(3, _ -> room(receiver).send(new Note(say.text(), say.seconds())));
    cluster.simulation().runFor(ofSeconds(1));
    var _ = room(moved).moveTo("n2");
    return end;
  }

  private Kept<Note> room(String id) {
    return cluster.node(3).kept("room", id);
  }

  private Kept<Say> user() {
    return cluster.node(3).kept("user", "ada");
  }
}
