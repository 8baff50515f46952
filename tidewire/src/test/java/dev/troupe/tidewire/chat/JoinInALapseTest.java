package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.Node;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.topics.Event;
import dev.troupe.topics.Lateness;
import dev.troupe.topics.Subscription;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** W2463. The node's workers are free, but it has yet to find that it has caught up. */
class JoinInALapseTest {
  private static final class StagedLateness implements Lateness {
    private volatile boolean hasLapsed;
    private volatile Runnable watcher = () -> {};

    void set(boolean lapsed) {
      hasLapsed = lapsed;
      watcher.run();
    }

    @Override
    public Duration backlog() {
      return Duration.ZERO;
    }

    @Override
    public boolean hasLapsed() {
      return hasLapsed;
    }

    @Override
    public Subscription watch(Runnable action) {
      watcher = action;
      return () -> watcher = () -> {};
    }
  }

  @Test
  void aJoinIsDoneOnlyOnceItsRoomIsLive() {
    var lateness = new StagedLateness();
    Class<?>[] messages = Chat.MESSAGES.toArray(Class<?>[]::new);
    try (Node node = Node.builder().unsafeSingleCopy().messages(messages).start()) {
      Node staged = Detour.of(Node.class, node.awaitReady(PATIENCE), "lateness", _ -> lateness);
      var chat = new Chat(staged, new RestartLimit(5, Duration.ofSeconds(10)));
      var ada = new Person(chat, "ada", "lobby");
      lateness.set(true);

      ada.send(new Request.Join(1, "hall"));
      await().atMost(PATIENCE).until(() -> ada.events.stream().anyMatch(this::isSuspension));
      ada.send(new Request.Say(2, "lobby", "behind the join", null, System.nanoTime()));
      await().atMost(PATIENCE).until(() -> hasAnswer(ada, 2));
      assertThat(ada.notices).doesNotContain(new Notice.Done(1));

      lateness.set(false);
      await().atMost(PATIENCE).until(() -> lastOfHall(ada) instanceof Event.Live);
      await().atMost(PATIENCE).until(() -> hasAnswer(ada, 1));
    }
  }

  private static boolean hasAnswer(Person person, long tag) {
    return person.notices.stream().anyMatch(it -> it instanceof Notice.Answer a && a.tag() == tag);
  }

  private boolean isSuspension(Event<Post> event) {
    return event instanceof Event.Suspended && event.topic().equals("hall");
  }

  private static Event<Post> lastOfHall(Person person) {
    return person.events.stream().filter(it -> it.topic().equals("hall")).toList().getLast();
  }
}
