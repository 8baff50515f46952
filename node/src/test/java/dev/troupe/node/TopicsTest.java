package dev.troupe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.troupe.names.KeepAlive;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Kept;
import dev.troupe.node.fixture.InJvmCluster;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.InvalidMessageException;
import dev.troupe.process.MailboxLimit;
import dev.troupe.process.Pid;
import dev.troupe.process.SpawnOptions;
import dev.troupe.topics.EntityTopic;
import dev.troupe.topics.EntityTopics;
import dev.troupe.topics.Event;
import dev.troupe.topics.Feeds;
import dev.troupe.topics.From;
import dev.troupe.topics.Key;
import dev.troupe.topics.Position;
import dev.troupe.topics.Publisher;
import dev.troupe.topics.Reader;
import dev.troupe.topics.Receipt;
import dev.troupe.topics.Subscribers;
import dev.troupe.topics.Ticket;
import dev.troupe.topics.Topic;
import dev.troupe.topics.Topics;
import dev.troupe.topics.Update;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Topics between three nodes, with real threads and sockets. The simulator has neither. */
@Timeout(180)
class TopicsTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  record Headline(String text) {}

  record Say(String author, String text, Ticket ticket) {}

  record Said(String author, String text) {}

  record FromRoom(Update<Said> update) {}

  record Room(Publisher<Said> topic) implements Behavior<Say> {
    @Override
    public void onMessage(Context<Say> self, Say say) {
      if (say.text().isBlank()) {
        topic.reject(say.ticket(), "say something");
      } else {
        topic.publish(new Said(say.author(), say.text()), say.ticket());
      }
    }
  }

  @AutoClose private static final InJvmCluster nodes = new InJvmCluster();
  private static final List<Topics<Headline>> NEWS = new ArrayList<>();
  private static final List<EntityTopics<Say, Said>> ROOMS = new ArrayList<>();

  /** What no subscriber should have been told. */
  private final Queue<Object> surprises = new ConcurrentLinkedQueue<>();

  @BeforeAll
  static void start(@TempDir Path folder) {
    nodes
        .init(folder, 3)
        .startAll(node -> node.set("mailbox-budget-mb", "64").messages(Say.class, FromRoom.class));
    for (Node node : nodes) {
      Topics<Headline> news = node.topics("news", Headline.class); // On every node that uses them.
      EntityTopics<Say, Said> rooms =
          node.entityTopics("room", Said.class, Room::new, KeepAliveOptions.DEFAULT);
      NEWS.add(news);
      ROOMS.add(rooms);
    }
    nodes.awaitReady(PATIENCE);
  }

  @Test
  void aForwarderAndItsReaderFollowASetOfTopics() throws Exception {
    EntityTopics<Say, Said> rooms = ROOMS.getFirst();
    var updates = new LinkedBlockingQueue<FromRoom>();
    Pid<FromRoom> process = nodes.getFirst().spawn((_, update) -> updates.add(update));
    var feeds = new Feeds<Said, FromRoom>(rooms, FromRoom::new);
    Reader<Said> reader = rooms.reader(process, FromRoom::new);
    var heard = new ArrayList<String>();
    Context.Callback<Map<String, Position>> follow =
        limits -> {
          feeds.follow(process, limits);
          reader.follow(limits, (_, unread) -> From.after(unread), id -> heard.add("left " + id));
          while (!limits.keySet().stream().allMatch(reader::isLive)) {
            reader.onUpdate(
                updates.take().update(),
                event -> {
                  if (event instanceof Event.Published<Said> said) {
                    heard.add(said.message().text());
                  }
                });
          }
        };
    Consumer<String> say =
        text -> rooms.get("first").submit(null, ticket -> new Say("ada", text, ticket)).join();

    say.accept("before the join");
    Position joined = rooms.get("first").head().join();
    say.accept("one");
    Position joinedAgain = rooms.get("first").head().join();
    say.accept("two");
    follow.accept(Map.of("first", joined));
    follow.accept(Map.of("second", rooms.get("second").head().join()));
    await().until(() -> rooms.get("first").subscribers(0).join().total() == 0);
    updates.clear();
    say.accept("three");
    follow.accept(Map.of("first", joinedAgain));

    assertThat(heard).containsExactly("one", "two", "left first", "left second", "three");
  }

  @Test
  void aSubscriberGetsWhatAnotherNodePublishes() {
    BlockingQueue<String> screen = new LinkedBlockingQueue<>();
    Node node = nodes.get(0);
    Topics<Headline> news = NEWS.get(0);
    Pid<Event<Headline>> ticker =
        node.spawn(
            (_, event) ->
                screen.add(
                    switch (event) {
                      case Event.Published<Headline> it -> it.message().text();
                      case Event.Live<Headline> _ -> "(up to date)";
                      case Event.Suspended<Headline> _ -> "(reconnecting)";
                      case Event.Gap<Headline> _ -> "(some were missed)";
                    }));
    news.get("sport").subscribe(ticker, From.now(), event -> event);
    await().atMost(PATIENCE).until(() -> screen.contains("(up to date)"));

    news = NEWS.get(1);
    Receipt receipt = news.get("sport").publish(new Headline("2:1")).join(); // From any node.

    assertThat(receipt).isInstanceOf(Receipt.Accepted.class);
    await()
        .atMost(PATIENCE)
        .untilAsserted(() -> assertThat(screen).endsWith("(up to date)", "2:1"));
    assertThat(news.get("sport").subscribers(10).join().total()).isEqualTo(1);
  }

  @Test
  void aMutableMessageIsRefusedInItsPublisher() {
    Topic<Object> topic = nodes.get(0).topics("anything", Object.class).get("at all");

    assertThatThrownBy(() -> topic.publish(new ArrayList<String>()))
        .isInstanceOf(InvalidMessageException.class);
  }

  @Test
  void anEntityDecidesWhatIsPublished() {
    EntityTopics<Say, Said> rooms = ROOMS.get(2);
    var key = new Key("ada", "17");
    rooms.get("lobby").entity().start().join();

    Receipt receipt = rooms.get("lobby").submit(key, ticket -> new Say("ada", "hi", ticket)).join();

    assertThat(say(ROOMS.get(0).get("lobby"), key, "hi"))
        .isEqualTo(((Receipt.Accepted) receipt).position());
    assertThat(rooms.get("lobby").submit(null, ticket -> new Say("ada", " ", ticket)).join())
        .isEqualTo(new Receipt.Rejected("say something"));
  }

  @Test
  void aLargeMessageToACrowdCountsOnceAgainstTheMailboxes() {
    EntityTopic<Say, Said> room = ROOMS.get(0).get("crowd");
    Position start = room.head().join();
    var counts = new ArrayList<AtomicLong>();
    for (int i = 0; i < 20_000; i++) {
      counts.add(subscribe(i % 2, "crowd", start, MailboxLimit.DEFAULT));
    }

    for (int i = 1; i <= 3; i++) {
      say(room, new Key("ada", "" + i), i + " " + "x".repeat(100_000));
    }

    awaitAll(counts, 3);
  }

  @Test
  void subscribersOfEveryKindMissNothingWhileTheRoomMovesUnderLoad() {
    EntityTopic<Say, Said> room = ROOMS.get(0).get("busy");
    Position start = room.head().join();
    var counts = new ArrayList<AtomicLong>();
    int posts = 1500;

    for (int i = 1; i <= posts; i++) {
      say(ROOMS.get(i % 3).get("busy"), new Key("ada", "" + i), i + " ");
      counts.add(
          switch (i % 10) {
            case 0 -> readThroughAForwarder(i % 3, i / 3 % 3, "busy", start);
            case 1 -> subscribe(i % 3, "busy", start, new MailboxLimit(64, 1 << 20));
            default -> subscribe(i % 3, "busy", start, MailboxLimit.DEFAULT);
          });
      if (i % 100 == 0) {
        var _ = room.entity().moveTo("n" + i / 100 % 3);
      }
    }

    awaitAll(counts, posts);
  }

  @Test
  void aSubscriberIsListedOnceWhileItMoves() {
    var fans = new ArrayList<KeepAlive<Event<Said>>>();
    for (int i = 0; i < nodes.size(); i++) {
      EntityTopic<Say, Said> club = ROOMS.get(i).get("club");
      fans.add(nodes.get(i).keepAlive("fan", _ -> new SlowToSubscribe(club)));
    }
    Kept<Event<Said>> fan = fans.get(0).get("ada");
    EntityTopic<Say, Said> club = ROOMS.get(0).get("club");
    fan.start().join();
    await().atMost(PATIENCE).until(() -> club.subscribers(10).join().total() == 1);

    for (int move = 1; move <= 6; move++) {
      fan.moveTo("n" + move % 3).join();
      // T31: no list is complete before the new run has subscribed, since it might never do so.
      Subscribers meanwhile = listOfAdaAlone(club);
      if (!meanwhile.complete()) {
        await().atMost(Duration.ofSeconds(2)).until(() -> listOfAdaAlone(club).complete());
      }
      fan.start().join();
    }
  }

  private static Subscribers listOfAdaAlone(EntityTopic<Say, Said> club) {
    Subscribers list = club.subscribers(10).join();
    assertThat(list).isEqualTo(new Subscribers(1, List.of("fan/ada"), list.complete()));
    return list;
  }

  private record SlowToSubscribe(EntityTopic<Say, Said> club) implements Behavior<Event<Said>> {
    @Override
    public void onStart(Context<Event<Said>> self) {
      self.processes().sleep(Duration.ofMillis(100));
      club.subscribe(self.pid(), From.now(), event -> event);
    }

    @Override
    public void onMessage(Context<Event<Said>> self, Event<Said> event) {}
  }

  /** Tries until it is accepted. */
  private static Position say(EntityTopic<Say, Said> room, Key key, String text) {
    while (true) {
      if (room.submit(key, ticket -> new Say("ada", text, ticket)).join()
          instanceof Receipt.Accepted accepted) {
        return accepted.position();
      }
    }
  }

  private AtomicLong subscribe(int node, String room, Position after, MailboxLimit mailbox) {
    var count = new AtomicLong();
    Pid<Event<Said>> pid =
        nodes
            .get(node)
            .spawn((_, event) -> check(event, count), SpawnOptions.DEFAULT.withMailbox(mailbox));
    ROOMS.get(node).get(room).subscribe(pid, From.after(after), event -> event);
    return count;
  }

  private AtomicLong readThroughAForwarder(
      int node, int forwardersNode, String room, Position after) {
    var count = new AtomicLong();
    var session =
        new Session(ROOMS.get(node), room, From.after(after), event -> check(event, count));
    Pid<FromRoom> reader = nodes.get(node).spawn(session);
    // A pid is used on another node by sending it there.
    String name = "reader-" + reader;
    nodes.get(node).name(name, FromRoom.class).register(reader).join();
    var there = nodes.get(forwardersNode).name(name, FromRoom.class).whereIs().join();
    List<Pid<FromRoom>> sessions = List.of(there.orElseThrow());
    Node home = nodes.get(forwardersNode);
    EntityTopics<Say, Said> rooms = ROOMS.get(forwardersNode);

    Pid<FromRoom> user = home.spawn((self, update) -> self.sendAll(sessions, update));
    rooms.get(room).feed(user, FromRoom::new);
    return count;
  }

  /** Each post begins with its number. */
  private void check(Event<Said> event, AtomicLong count) {
    boolean wrong =
        event instanceof Event.Published<Said> post
            ? !post.message().text().startsWith(count.incrementAndGet() + " ")
            : event instanceof Event.Gap;
    if (wrong) {
      surprises.add(event);
    }
  }

  private void awaitAll(List<AtomicLong> counts, int posts) {
    await()
        .atMost(PATIENCE)
        .until(() -> !surprises.isEmpty() || counts.stream().allMatch(it -> it.get() >= posts));
    assertThat(surprises.stream().limit(3)).isEmpty();
  }

  @SuppressWarnings("NullAway.Init") // The reader is made in onStart.
  private static final class Session implements Behavior<FromRoom> {
    private final EntityTopics<Say, Said> rooms;
    private final String room;
    private final From from;
    private final Context.Callback<Event<Said>> client;
    private Reader<Said> reader;

    Session(
        EntityTopics<Say, Said> rooms,
        String room,
        From from,
        Context.Callback<Event<Said>> client) {
      this.rooms = rooms;
      this.room = room;
      this.from = from;
      this.client = client;
    }

    @Override
    public void onStart(Context<FromRoom> self) {
      reader = rooms.reader(self.pid(), FromRoom::new);
      reader.add(room, from);
    }

    @Override
    public void onMessage(Context<FromRoom> self, FromRoom message) throws Exception {
      reader.onUpdate(
          message.update(), client); // The client gets events: once, in order, or a gap.
    }
  }
}
