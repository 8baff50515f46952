package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.cluster.Cluster;
import dev.troupe.node.Node;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.tidewire.chat.FromUser.Forwarded;
import dev.troupe.topics.Event;
import dev.troupe.topics.Position;
import dev.troupe.topics.Update;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** W17. A user adds no posts to a congested stream, and its sessions get them all the same. */
class CongestedForwardingTest {
  private final Node node =
      Node.builder()
          .unsafeSingleCopy()
          .messages(Chat.MESSAGES.toArray(Class<?>[]::new))
          .start()
          .awaitReady(PATIENCE);

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  void aSessionIsToldOneHeadForManyPosts() {
    assertThat(forward(List.of(post(1), post(2), post(3)))).containsExactly(head(3));
  }

  @Test
  void aHeadNeverFollowsASuspensionThatCameAfterItsPosts() {
    var suspension = new Forwarded(new Event.Suspended<>("hall", Reason.NO_CONNECTION));

    assertThat(forward(List.of(post(1), post(2), suspension))).containsExactly(head(2), suspension);
  }

  @Test
  void aClientGetsEachPostOnceAndInOrderWhileCongestionComesAndGoes() {
    var isCongested = new AtomicBoolean();
    Cluster cluster =
        Detour.of(Cluster.class, node.cluster(), "isCongested", _ -> isCongested.get());
    var chat =
        new Chat(
            Detour.of(Node.class, node, "cluster", _ -> cluster),
            new RestartLimit(5, Duration.ofSeconds(10)));
    var ada = new Person(chat, "ada", "hall");
    var bob = new Person(chat, "bob", "hall");

    var heard = new ArrayList<String>();
    List<String> texts = IntStream.range(0, 100).mapToObj(it -> "post " + it).toList();
    for (int it = 0; it < texts.size(); it++) {
      isCongested.set(it / 7 % 2 == 0);
      assertThat(ada.say("hall", texts.get(it))).isInstanceOf(Notice.Accepted.class);
      if (it % 10 == 9) {
        heard.addAll(bob.hearUpTo(texts.get(it)));
      }
    }

    assertThat(heard).isEqualTo(texts);
  }

  /** L14. Each session is further behind than its user lets it be, and says that it is slow. */
  @Test
  void ofACrowdOfSlowSessionsOnlyAFewAreSentWhatWasHeldBack() {
    var gotPosts = ConcurrentHashMap.<Pid<?>>newKeySet();
    var end = new FromUser.Rooms(Map.of());
    var ended = new AtomicInteger();
    int crowd = 2 * Exemptions.PLACES;
    var audience = new Audience(new Blockages(node), _ -> true, new Exemptions());
    for (int number = 0; number < crowd; number++) {
      audience.add(
          node.spawn(
              (self, message) -> {
                switch (message) {
                  case FromUser.Mark(var reply) -> reply.send(false);
                  case Forwarded(Event.Published<Post> _) -> gotPosts.add(self.pid());
                  case FromUser.Rooms _ -> ended.incrementAndGet();
                  default -> {}
                }
              }));
    }
    Pid<UserMessage> user =
        node.spawn(
            (self, message) -> {
              if (message instanceof Notebook.Flush) {
                IntStream.range(0, 1600).forEach(offset -> audience.sendAll(self, post(offset)));
                audience.sendAll(self, end);
              } else if (message instanceof User.Local.Marked answer) {
                audience.onAnswer(self, answer);
              }
            });

    user.send(new Notebook.Flush());

    await().atMost(PATIENCE).until(() -> ended.get() == crowd);
    assertThat(gotPosts).hasSize(Exemptions.PLACES);
  }

  /** What a session beyond a congested way is sent until the spell is over. */
  private List<SessionMessage> forward(List<Forwarded> updates) {
    var got = new CopyOnWriteArrayList<SessionMessage>();
    var end = new Request.Close();
    Pid<SessionMessage> session = node.spawn((_, message) -> got.add(message));
    var audience = new Audience(new Blockages(node), _ -> true, new Exemptions());
    audience.add(session);
    Pid<UserMessage> user =
        node.spawn(
            (self, message) -> {
              if (message instanceof User.Local.TellHeads) {
                audience.tellHeads();
                session.send(end);
              } else {
                updates.forEach(update -> audience.sendAll(self, update));
              }
            });

    user.send(new Notebook.Flush());

    await().atMost(PATIENCE).until(() -> got.contains(end) || got.containsAll(updates));
    return got.stream().filter(message -> message != end).toList();
  }

  private static Forwarded post(int offset) {
    var post = new Post("ada", "hello", offset);
    return new Forwarded(new Event.Published<>("hall", new Position(1, offset), null, post));
  }

  private static Forwarded head(int offset) {
    return new Forwarded(new Update.Head<>("hall", new Position(1, offset)));
  }
}
