package dev.troupe.tidewire.chat.session;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.Node;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.tidewire.chat.Chat;
import dev.troupe.tidewire.chat.Notice;
import dev.troupe.tidewire.chat.Notice.Online;
import dev.troupe.tidewire.chat.Notice.WatchRefused;
import dev.troupe.tidewire.chat.Person;
import dev.troupe.tidewire.chat.Request;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** W38. Watches leave a node's users their subscriptions, and one that is not served says so. */
class WatchBudgetTest {
  private final Node node =
      Node.builder()
          .unsafeSingleCopy()
          .messages(Chat.MESSAGES.toArray(Class<?>[]::new))
          .start()
          .awaitReady(PATIENCE);
  private final Chat chat = new Chat(node, new RestartLimit(3, Duration.ofSeconds(1)));

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  void aWatchBeyondTheBudgetIsRefusedButOneThatIsHeldCanBeRenewed() {
    othersWatch(WatchBudget.IN_ALL - 1);
    var ada = new Person(chat, "ada");

    assertThat(watch(ada, "bob")).isEqualTo(new Online("bob", 0));
    assertThat(watch(ada, "eve")).isEqualTo(new WatchRefused("eve"));
    assertThat(watch(ada, "bob")).isEqualTo(new Online("bob", 0));
    assertThat(ada.failure).isNotDone();
  }

  @Test
  void aGreedySessionLeavesOthersTheirFirstWatches() {
    othersWatch(WatchBudget.IN_ALL - 10);
    var greedy = new Person(chat, "greedy");
    for (int i = 0; i < 10; i++) {
      assertThat(watch(greedy, "user " + i)).isInstanceOf(Online.class);
    }

    assertThat(watch(greedy, "bob")).isEqualTo(new WatchRefused("bob"));
    assertThat(watch(new Person(chat, "ada"), "bob")).isEqualTo(new Online("bob", 0));
    assertThat(greedy.next(Notice.class)).isEqualTo(new WatchRefused("user 9"));
  }

  @Test
  void norDoesAUserKeepOthersFromAsManyAsItHasOnAllItsDevices() {
    othersWatch(WatchBudget.IN_ALL - 100);
    for (int device = 0; device < 10; device++) {
      var greedy = new Person(chat, "greedy");
      for (int i = 0; i < 10; i++) {
        assertThat(watch(greedy, "user " + i)).isInstanceOf(Online.class);
      }
    }
    var ada = new Person(chat, "ada");

    for (int i = 0; i < 50; i++) {
      assertThat(watch(ada, "user " + i)).isInstanceOf(Online.class);
    }
    assertThat(watch(ada, "bob")).isEqualTo(new WatchRefused("bob"));
  }

  @Test
  void anUnwatchAndAKillGiveTheRoomBack() {
    othersWatch(WatchBudget.IN_ALL - 1);
    var ada = new Person(chat, "ada");
    assertThat(watch(ada, "bob")).isInstanceOf(Online.class);
    ada.send(new Request.Unwatch("bob"));
    await().until(() -> watch(ada, "eve") instanceof Online);
    var kim = new Person(chat, "kim");
    assertThat(watch(kim, "bob")).isInstanceOf(WatchRefused.class);

    node.kill(ada.session());

    await().until(() -> watch(kim, "bob") instanceof Online);
  }

  /** S2523. Each takes a kilobyte. Only a small heap shows a bound that does not follow it. */
  @Test
  void allWatchesFitIntoAnEighthOfASmallHeap() throws Exception {
    Process jvm =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "-cp",
                System.getProperty("java.class.path"),
                Bound.class.getName())
            .start();

    assertThat(Integer.parseInt(jvm.inputReader().readAllAsString().strip()))
        .isBetween(10_000, 256 * 1024 / 8);
  }

  static final class Bound {
    private Bound() {}

    static void main() {
      IO.println(WatchBudget.IN_ALL);
    }
  }

  private void othersWatch(int count) {
    for (int i = 0; i < count; i++) {
      assertThat(chat.parts().watchBudget().take("other " + i, () -> {}, null)).isTrue();
    }
  }

  private static Notice watch(Person person, String user) {
    person.send(new Request.Watch(user));
    return person.next(Notice.class);
  }
}
