package dev.troupe.tidewire.chat.member;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.node.Node;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.state.SharedSet;
import dev.troupe.state.State;
import dev.troupe.state.Write;
import dev.troupe.tidewire.chat.Chat;
import dev.troupe.tidewire.chat.Detour;
import dev.troupe.tidewire.chat.Notice;
import dev.troupe.tidewire.chat.Person;
import dev.troupe.tidewire.chat.Request;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** W3091. Each read of a later page is held up, as on a busy node. */
class PagesOfMembersTest {
  private final Node node =
      Node.builder()
          .unsafeSingleCopy()
          .messages(Chat.MESSAGES.toArray(Class<?>[]::new))
          .start()
          .awaitReady(PATIENCE);
  private final CompletableFuture<Boolean> goOn = new CompletableFuture<>();
  private final Chat chat = new Chat(holdingPages(), RestartLimit.DEFAULT);

  @BeforeEach
  void fillTheHall() {
    chat.parts().memberLists().backfilled().join();
    SharedSet<String> hall = chat.parts().memberLists().of("hall");
    IntStream.range(0, Chat.MAX_LISTED)
        .mapToObj(it -> hall.add("user " + it).retrying(PATIENCE))
        .toList()
        .forEach(Write::join);
  }

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  void aShortFirstPageNeedsNoReadOfItsOwn() {
    var ada = new Person(chat, "ada", "hall");
    ada.send(new Request.ListMembers(1, "hall", null, Chat.MAX_LISTED));
    List<String> first = ada.next(Notice.Members.class).users();

    ada.send(new Request.ListMembers(2, "hall", null, 10));

    Notice.Members page = ada.next(Notice.Members.class);
    assertThat(page.users()).isEqualTo(first.subList(0, 10));
    assertThat(page.more()).isTrue();
  }

  @Test
  void aUserWithManyLaterPagesOpenIsRefusedAndAnotherIsNot() {
    var greedy = new Person(chat, "greedy", "hall");
    var ada = new Person(chat, "ada", "hall");

    for (int tag = 0; tag < 600; tag++) {
      greedy.send(new Request.ListMembers(tag, "hall", "a", Chat.MAX_LISTED));
    }

    assertThat(greedy.next(Notice.Refused.class).why()).isEqualTo(Notice.Refusal.OVERLOADED);
    ada.send(new Request.ListMembers(1, "hall", "a", 10));
    goOn.complete(true);
    assertThat(ada.next(Notice.Answer.class)).isInstanceOf(Notice.Members.class);
  }

  /** The longest pages wait for good. */
  private Node holdingPages() {
    Detour.Change held =
        page ->
            page.arguments().getLast().equals(Chat.MAX_LISTED)
                ? new CompletableFuture<>()
                : goOn.thenCompose(_ -> (CompletableFuture<?>) page.call());
    Detour.Change sets = set -> Detour.of(SharedSet.class, set.call(), "page", held);
    return Detour.of(
        Node.class, node, "state", state -> Detour.of(State.class, state.call(), "set", sets));
  }
}
