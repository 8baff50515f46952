package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Household.ROOM;
import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.tidewire.stays.Stays;
import dev.troupe.topics.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Ada's laptop has read a post and gone away. It brings back its positions and nothing else. */
class OnlyPositionsTest {
  private final Household home = new Household();
  private final Chat chat = home.chat;
  private final Person phone = new Person(chat, "ada", ROOM);
  private final Person laptop = new Person(chat, "ada");

  OnlyPositionsTest() {
    laptop.keepsCursor = false;
    laptop.insist(List.of(ROOM), Request.Join::new);
    home.post("seen");
    laptop.hearUpTo("seen");
    home.close(laptop);
  }

  @AfterEach
  void stop() {
    home.close();
  }

  @Test
  void theRestOfItsStayComesBeforeLeftAlsoIfItTakesManyPages() {
    List<String> missed = IntStream.range(0, 150).mapToObj(i -> i + "x".repeat(3000)).toList();
    missed.forEach(home::post);
    leave();
    home.post("secret");

    assertThat(returnUntilLeft()).isEqualTo(missed);
  }

  @Test
  void ofSeveralStaysItGetsAllButWhatWasSaidBetweenThem() {
    var joins = new ArrayList<Position>();
    for (String text : List.of("first", "second")) {
      home.post(text);
      leave();
      joins.add(home.post("secret"));
      join();
    }
    home.post("third");

    laptop.signIn(chat);

    assertThat(laptop.hearUpTo("third")).containsExactly("first", "second", "third");
    for (Position join : joins) {
      assertThat(laptop.next(Notice.Rejoined.class).position()).isEqualTo(join);
    }
  }

  @Test
  void thereIsNoGapIfNothingWasSaidBetweenThem() {
    leave();
    join();
    home.post("next");

    laptop.signIn(chat);

    assertThat(laptop.hearUpTo("next")).containsExactly("next");
  }

  @Test
  void norIfItHasReadBeyondTheEnd() {
    leave();
    laptop.positions.put(ROOM, home.post("during the leave"));

    assertThat(returnUntilLeft()).isEmpty();
  }

  @Test
  void butThereIsOneIfTheRecordHasForgottenItsStay() {
    home.post("missed");
    leave();
    home.visitOtherRooms(Stays.MAX_ENDED);

    assertThat(returnUntilLeft()).containsExactly("Gap");
  }

  @Test
  void aUserWhoWasRemovedGetsOnlyAGap() {
    home.post("for ada");
    chat.backend().removeMember("ada", ROOM, PATIENCE).join();

    assertThat(returnUntilLeft()).containsExactly("Gap");
  }

  @Test
  void noPostComesAfterItsOwnLeaveIsDone() {
    home.post("late");
    leave();
    home.pagesArrive = new CompletableFuture<>();
    laptop.signIn(chat);
    assertThat(home.aPageIsRead).succeedsWithin(PATIENCE);

    laptop.send(new Request.Leave(2, ROOM));
    home.pagesArrive.complete(true);

    assertThat(laptop.next(Notice.Answer.class)).isEqualTo(new Notice.Done(2));
    assertThat(laptop.takeHeard()).containsExactly("late");
  }

  private List<String> returnUntilLeft() {
    laptop.signIn(chat);
    assertThat(laptop.nextLeft()).isEqualTo(ROOM);
    return laptop.takeHeard();
  }

  private void join() {
    phone.insist(List.of(ROOM), Request.Join::new);
  }

  private void leave() {
    phone.insist(List.of(ROOM), Request.Leave::new);
  }
}
