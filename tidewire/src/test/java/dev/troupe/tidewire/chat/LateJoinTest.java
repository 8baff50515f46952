package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.Node;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.tidewire.stays.Effect;
import dev.troupe.tidewire.stays.Intent;
import dev.troupe.tidewire.stays.Verdict;
import dev.troupe.tidewire.stays.Version;
import dev.troupe.topics.Event;
import dev.troupe.topics.Position;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** W10 and L9. A commit whose outcome is unknown may take effect at any time, or never. */
class LateJoinTest {
  private enum Fate {
    PROMPT,
    LATE,
    UNANSWERED
  }

  private final Queue<Detour.RealCall> lateCommits = new ConcurrentLinkedQueue<>();
  private volatile Fate ofCommits = Fate.PROMPT;
  private final Node node =
      Node.builder()
          .unsafeSingleCopy()
          .messages(Chat.MESSAGES.toArray(Class<?>[]::new))
          .start()
          .awaitReady(PATIENCE);
  private final Chat chat =
      new Chat(StagedRecords.changingCommits(node, this::commit), RestartLimit.DEFAULT);

  @AfterEach
  void stop() {
    node.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anUnconfirmedJoinThatArrivesLateNeitherPassesTheLimitNorUndoesAnother(boolean isClerkNew) {
    fillAllPlacesButOne();
    joinUnconfirmed("attic", Fate.LATE, isClerkNew);

    boolean isIn = change(new Effect.In("cellar", new Position(1, 1))) instanceof Verdict.Done;
    letLateCommitsArrive();

    var rooms = chat.roomsOf("ada").join().keySet();
    assertThat(rooms).hasSize(Chat.MAX_ROOMS_OF_USER);
    assertThat(rooms.contains("cellar")).isEqualTo(isIn);
  }

  @Test
  void oneThatAnEarlierRunHasCommittedKeepsItsPlaceAndIsListed() {
    fillAllPlacesButOne();
    joinUnconfirmed("attic", Fate.UNANSWERED, true);

    await()
        .atMost(PATIENCE)
        .until(() -> chat.parts().memberLists().of("attic").contains("ada").join());
    assertThat(change(new Effect.In("cellar", new Position(1, 1))))
        .isEqualTo(Verdict.Denied.TOO_MANY_ROOMS);

    var base = chat.parts().memberships().read("ada").join().asBase();
    var leave = new Intent(new Effect.Out("attic", null, false), base, true);
    assertThat(chat.parts().memberships().change("ada", leave, PATIENCE).join())
        .isInstanceOf(Verdict.Done.class);
    assertThat(change(new Effect.In("cellar", new Position(1, 1))))
        .isInstanceOf(Verdict.Done.class);
  }

  @Test
  void aClientKeepsItsPositionIfAnUnconfirmedJoinIsMadeAgain() {
    var ada = new Person(chat, "ada");
    ofCommits = Fate.UNANSWERED;
    ada.send(new Request.Join(1, "attic"));
    assertThat(ada.next(Notice.Answer.class)).isInstanceOf(Notice.Unconfirmed.class);
    ofCommits = Fate.PROMPT;
    await().atMost(PATIENCE).until(() -> ada.positions.containsKey("attic"));

    assertThatASecondJoinCostsHerNoPost(ada);
  }

  /** W13. She joined in an epoch that began on a node whose clock was ahead. */
  @Test
  void orIfTheRoomsNumbersHaveFallenSinceSheJoined() {
    long ahead = chat.parts().rooms().get("attic").head().join().offset() + 300_000_000;
    change(new Effect.In("attic", new Position(1, ahead)));
    var ada = new Person(chat, "ada");
    await().atMost(PATIENCE).until(() -> ada.events.poll() instanceof Event.Live);

    assertThatASecondJoinCostsHerNoPost(ada);
  }

  private void assertThatASecondJoinCostsHerNoPost(Person ada) {
    ada.send(new Request.Close());
    node.whenDown(ada.session()).join();
    var host = new Person(chat, "host", "attic");
    host.say("attic", "meanwhile");
    var _ = new Person(chat, "ada", "attic");

    ada.signIn(chat);
    host.say("attic", "last");

    assertThat(ada.hearUpTo("last")).containsExactly("meanwhile", "last");
  }

  private void fillAllPlacesButOne() {
    StagedRecords.fill(
        chat, "ada", IntStream.range(1, Chat.MAX_ROOMS_OF_USER).mapToObj(it -> "r" + it).toList());
  }

  private void joinUnconfirmed(String room, Fate fate, boolean isClerkNew) {
    ofCommits = fate;
    var join = new Intent(new Effect.In(room, new Position(1, 1)), Version.NONE, true);
    assertThat(chat.parts().memberships().change("ada", join, Duration.ofMillis(500)))
        .failsWithin(PATIENCE);
    await().atMost(PATIENCE).until(() -> !lateCommits.isEmpty());
    if (isClerkNew) {
      StagedRecords.killClerk(node, chat, "ada");
    }
    ofCommits = Fate.PROMPT;
  }

  private Verdict change(Effect effect) {
    return await()
        .atMost(PATIENCE)
        .ignoreExceptions()
        .until(
            () ->
                chat.parts()
                    .memberships()
                    .change("ada", new Intent(effect, Version.NONE, true), PATIENCE)
                    .join(),
            _ -> true);
  }

  private void letLateCommitsArrive() {
    lateCommits.forEach(real -> ((CompletableFuture<?>) real.call()).handle((_, _) -> true).join());
  }

  private Object commit(Detour.RealCall real) {
    return switch (ofCommits) {
      case PROMPT -> real.call();
      case LATE -> giveUp(real);
      case UNANSWERED -> ((CompletableFuture<?>) real.call()).thenCompose(_ -> giveUp(real));
    };
  }

  private CompletableFuture<Object> giveUp(Detour.RealCall real) {
    lateCommits.add(real);
    return CompletableFuture.failedFuture(new TimeoutException());
  }
}
