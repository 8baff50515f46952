package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.Node;
import dev.troupe.node.fixture.InJvmCluster;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.tidewire.chat.Notice.Members;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** W37. A member is listed by its user, which must therefore outlive a restart of all nodes. */
class UnsavedUserTest implements Hooks {
  private static final int NODES = 3;

  /** Longer than the ledger tries to write a start. */
  private static final Duration UNTIL_THE_START_HAS_FAILED = Duration.ofSeconds(6);

  @TempDir Path folder;

  private final InJvmCluster nodes = new InJvmCluster();

  /** The guest lists the room without a join, which would stir it. */
  @Override
  public CompletableFuture<Boolean> mayList(String user, String room, boolean isMember) {
    return CompletableFuture.completedFuture(true);
  }

  @AfterEach
  void stopAll() {
    nodes.parallelStream().forEach(Node::close);
    nodes.clear();
  }

  @Test
  void aMemberWhoFirstSignedInWhileNothingCouldBeSavedIsListedAfterARestart() throws Exception {
    nodes.init(folder, NODES);
    Chat chat = startAll();
    nodes.removeLast().close();
    var ada = new Person(chat, "ada");
    Thread.sleep(UNTIL_THE_START_HAS_FAILED); // Nothing shows that.
    start(NODES - 1);
    await().atMost(PATIENCE).until(() -> join(ada) instanceof Notice.Done);

    stopAll();
    var guest = new Person(startAll(), "guest");

    Notice.Answer list =
        await()
            .atMost(PATIENCE)
            .until(() -> members(guest), it -> it instanceof Members found && found.complete());
    assertThat(list).isEqualTo(new Members(1, List.of("ada"), 1, true));
  }

  private static Notice.Answer join(Person person) {
    person.send(new Request.Join(1, "hall"));
    return person.next(Notice.Answer.class);
  }

  private static Notice.Answer members(Person asker) {
    asker.send(new Request.ListMembers(1, "hall"));
    return asker.next(Notice.Answer.class);
  }

  private Chat startAll() {
    List<Chat> chats = IntStream.range(0, NODES).mapToObj(node -> start(node)).toList();
    nodes.awaitReady(PATIENCE);
    return chats.getFirst();
  }

  private Chat start(int index) {
    Node node = nodes.builder("n" + index).messages(Chat.MESSAGES.toArray(Class<?>[]::new)).start();
    nodes.add(node);
    return new Chat(node, RestartLimit.DEFAULT, this);
  }
}
