package dev.troupe.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.view.Address;
import dev.troupe.knownbugs.KnownBug;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Placement;
import dev.troupe.node.ClusterFolder.Plan;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.topics.EntityTopic;
import dev.troupe.topics.EntityTopics;
import dev.troupe.topics.Event;
import dev.troupe.topics.From;
import dev.troupe.topics.Position;
import dev.troupe.topics.Publisher;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * T1. Subscribers on a topic's own node catch up, while other nodes ask the topic for its head.
 * Nothing fails, so no name may be lost. It needs real threads, and depends on how they race.
 */
@Timeout(180)
class ReplayOnTheOwnersNodeTest {
  private static final int NODES = 12;
  private static final int SUBSCRIBERS = 256;
  private static final int MESSAGES = 150_000;
  private static final Duration FOR = Duration.ofSeconds(30);

  record Fill(int count) {}

  record Room(Publisher<String> topic) implements Behavior<Fill> {
    @Override
    public void onMessage(Context<Fill> self, Fill fill) {
      IntStream.range(0, fill.count()).forEach(_ -> topic.publish("hello"));
    }
  }

  private final Set<String> surprises = ConcurrentHashMap.newKeySet();
  private volatile boolean isOver;

  @Test
  void theOwnerKeepsItsNames(@TempDir Path folder) throws Exception {
    replayWhileOthersAsk(folder, "lobby");
  }

  @Test
  void control_theOthersAskAnotherTopicOfTheSameNode(@TempDir Path folder) throws Exception {
    replayWhileOthersAsk(folder, "other");
  }

  private void replayWhileOthersAsk(Path folder, String asked) throws Exception {
    int port = ThreadLocalRandom.current().nextInt(10_000, 30_000);
    List<Plan> plans =
        IntStream.range(0, NODES)
            .mapToObj(i -> new Plan("n" + i, new Address("127.0.0.1", port + i), "z", Path.of("d")))
            .toList();
    var cluster = ClusterFolder.init(folder, plans);
    List<Node> nodes =
        plans.stream()
            .map(it -> Node.fromFile(cluster.configuration(it.name())).set("retention-s", "600"))
            .map(builder -> builder.messages(Fill.class).start())
            .toList();
    try {
      var rooms = new ArrayList<EntityTopics<Fill, String>>();
      for (Node node : nodes) {
        rooms.add(node.entityTopics("room", String.class, Room::new, KeepAliveOptions.DEFAULT));
      }
      nodes.forEach(node -> node.awaitReady(Duration.ofSeconds(60)));
      Node owner = nodes.getFirst();
      EntityTopic<Fill, String> lobby = rooms.getFirst().get("lobby");
      lobby.entity().start(Placement.NEAR_CALLER).join();
      rooms.getFirst().get("other").entity().start(Placement.NEAR_CALLER).join();
      Position start = lobby.head().join();
      lobby.entity().send(new Fill(MESSAGES));
      while (lobby.head().join().offset() < MESSAGES) {
        Thread.sleep(100);
      }
      Pid<String> bystander = owner.spawn((_, _) -> {});
      owner.name("bystander", String.class).register(bystander).join();
      var _ = owner.whenDown(bystander).thenAccept(why -> surprises.add("bystander: " + why));
      for (EntityTopics<Fill, String> kind : rooms.subList(1, NODES)) {
        Thread.ofPlatform().daemon().start(() -> keepAsking(kind.get(asked)));
      }

      long end = System.nanoTime() + FOR.toNanos();
      while (System.nanoTime() < end && surprises.isEmpty()) {
        replay(owner, lobby, start, end);
      }

      assertThat(List.copyOf(surprises)).isEmpty();
    } finally {
      isOver = true;
      nodes.parallelStream().forEach(Node::close);
    }
  }

  private void replay(Node node, EntityTopic<Fill, String> topic, Position after, long end)
      throws InterruptedException {
    var live = new CountDownLatch(SUBSCRIBERS);
    var subscribers = new ArrayList<Pid<Event<String>>>();
    for (int i = 0; i < SUBSCRIBERS; i++) {
      subscribers.add(
          node.spawn(
              (_, event) -> {
                switch (event) {
                  case Event.Published<String> _ -> {}
                  case Event.Live<String> _ -> live.countDown();
                  case Event.Suspended<String> it -> surprises.add("Suspended " + it.reason());
                  case Event.Gap<String> it -> surprises.add("Gap " + it.cause());
                }
              }));
      topic.subscribe(subscribers.getLast(), From.after(after), event -> event);
    }
    live.await(end - System.nanoTime(), TimeUnit.NANOSECONDS);
    subscribers.forEach(node::kill);
  }

  /** As nodes do whose users are joining a room. */
  private void keepAsking(EntityTopic<Fill, String> topic) {
    try {
      while (!isOver) {
        var _ = topic.head();
        Thread.sleep(20);
      }
    } catch (InterruptedException _) {
      // The test is over.
    }
  }
}
