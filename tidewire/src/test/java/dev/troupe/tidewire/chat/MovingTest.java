package dev.troupe.tidewire.chat;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.node.fixture.InJvmCluster;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.topics.Event;
import dev.troupe.topics.Position;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.awaitility.core.ConditionFactory;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Clerks that start on node 1, with sessions on node 0 and rooms on node 2. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class MovingTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final RestartLimit LIMIT = new RestartLimit(1000, Duration.ofSeconds(1));
  private static final ConditionFactory SOON =
      await().atMost(PATIENCE).pollInterval(Duration.ofMillis(5));

  @AutoClose private final InJvmCluster nodes = new InJvmCluster();
  private final List<Chat> chats = new ArrayList<>();

  /** Checks that posts come without a hole or a repeat, whatever it is told between them. */
  private final class Listener implements Client {
    final String name;
    final Map<String, Long> lastOfLive = new ConcurrentHashMap<>();
    final Queue<Object> upsets = new ConcurrentLinkedQueue<>();
    final Queue<String> errors = new ConcurrentLinkedQueue<>();
    final Semaphore answers = new Semaphore(0);
    volatile @Nullable Pid<SessionMessage> session;
    volatile boolean signedIn;

    Listener(int node, String name, List<String> rooms) {
      this.name = name;
      rooms.forEach(room -> chats.get(2).room(room).start(Placement.NEAR_CALLER).join());
      rooms.forEach(room -> chats.get(1).preload(name, room).retrying(PATIENCE).join());
      SOON.until(() -> startsOnNodeOne(chats.get(1).user(name)));
      chats.get(node).open(this).join();
      awaitLive(rooms);
    }

    void awaitLive(List<String> rooms) {
      SOON.until(() -> signedIn && lastOfLive.keySet().containsAll(rooms));
    }

    @Override
    public String user() {
      return name;
    }

    @Override
    public void onStart(Pid<SessionMessage> started) {
      session = started;
    }

    @Override
    public void onEvent(Event<Post> event) {
      switch (event) {
        case Event.Live<Post>(var room, var at) ->
            advance(event, at, lastOfLive.getOrDefault(room, at.offset()));
        case Event.Published<Post> post ->
            advance(event, post.position(), lastOfLive.getOrDefault(post.topic(), 0L) + 1);
        case Event.Suspended<Post> _ -> upsets.add(event);
        case Event.Gap<Post> _ -> errors.add(event.toString());
      }
    }

    private void advance(Event<Post> event, Position to, long expected) {
      lastOfLive.put(event.topic(), to.offset());
      if (to.offset() != expected) {
        errors.add(event + " in place of " + expected);
      }
    }

    @Override
    public void onNotice(Notice notice) {
      switch (notice) {
        case Notice.SignedIn _ -> signedIn = true;
        case Notice.Accepted _, Notice.Done _ -> {}
        default -> upsets.add(notice);
      }
      if (notice instanceof Notice.Answer) {
        answers.release();
      }
    }

    @Override
    public void onFailure(Reason reason, boolean restarting) {
      errors.add(reason.toString());
    }

    void request(Request request) {
      Objects.requireNonNull(session).send(request);
      answers.acquireUninterruptibly();
    }

    /** Posts to each room in turn, one at a time, until {@code end}. */
    CompletableFuture<?> chatter(List<String> rooms, CompletableFuture<?> end) {
      Runnable posting =
          () -> {
            while (!end.isDone()) {
              rooms.forEach(
                  room -> request(new Request.Say(0, room, "hi", null, System.nanoTime())));
            }
          };
      return CompletableFuture.runAsync(posting, Thread.ofPlatform().daemon()::start);
    }
  }

  @BeforeAll
  void start(@TempDir Path folder) {
    nodes.init(folder, 3);
    Class<?>[] messages = Chat.MESSAGES.toArray(Class<?>[]::new);
    nodes.startAll(node -> node.messages(messages)).awaitReady(PATIENCE);
    nodes.forEach(node -> chats.add(new Chat(node, LIMIT)));
  }

  @Test
  void aMoveCostsItsSessionsNoPostAndNoSignal() {
    List<String> rooms = List.of("barn", "bath", "bay");
    var end = new CompletableFuture<Boolean>();
    var posting = new Listener(1, "bob", rooms).chatter(rooms, end);
    for (int round = 0; round < 5; round++) {
      var phone = new Listener(0, "bea" + round, rooms);
      var laptop = new Listener(0, phone.name, rooms);
      var moved = new CompletableFuture<Boolean>();
      var tablet = new Listener(0, phone.name, rooms);
      var postingToo = tablet.chatter(rooms, moved);

      var down = nodes.getFirst().whenDown(chats.getFirst().user(phone.name).reach().join());
      SOON.until(() -> invite(phone.name).join());
      assertThat(down).succeedsWithin(PATIENCE).isEqualTo(Kept.MOVED);
      laptop.request(new Request.Join(0, "bench" + round));
      phone.request(new Request.Join(0, "bed" + round));
      moved.complete(true);
      postingToo.join();

      assertThat(List.of(phone.errors, laptop.errors, phone.upsets, laptop.upsets, tablet.upsets))
          .allMatch(Queue::isEmpty);
    }
    end.complete(true);
    posting.join();
  }

  @Test
  void joinsAndLeavesDuringMovesAreDoneInOrder() {
    var fay = new Listener(0, "fay", List.of());
    var end = new CompletableFuture<Boolean>();
    var moves = new AtomicInteger();
    Runnable moving =
        () -> {
          while (!end.isDone()) {
            chats.getFirst().user("fay").moveTo("n" + moves.incrementAndGet() % 2).join();
            LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
          }
        };
    var mover = CompletableFuture.runAsync(moving, Thread.ofPlatform().daemon()::start);
    while (moves.get() < 30 && !mover.isDone()) {
      fay.request(new Request.Join(0, "fen"));
      fay.request(new Request.Join(0, "field"));
      fay.request(new Request.Leave(0, "fen"));
    }
    end.complete(true);
    mover.join();

    assertThat(fay.upsets)
        .isNotEmpty()
        .allMatch(it -> it instanceof Notice.Left left && left.room().equals("fen"));
    SOON.untilAsserted(
        () -> assertThat(chats.getFirst().roomsOf("fay").join()).containsOnlyKeys("field"));
  }

  @Test
  void aDeathDuringAMoveLosesNothing() {
    List<String> rooms = List.of("den", "dock");
    var end = new CompletableFuture<Boolean>();
    var posting = new Listener(1, "dan", rooms).chatter(rooms, end);
    List<Listener> listeners = new ArrayList<>();
    for (int round = 0; round < 40; round++) {
      var listener = new Listener(0, "dee" + round, rooms);
      listeners.add(listener);
      Chat chat = chats.getFirst();
      Pid<?> victim = (round % 4 == 0 ? chat.room("den") : chat.user(listener.name)).reach().join();
      var _ = invite(listener.name);
      LockSupport.parkNanos(round * 50_000L);
      nodes.getFirst().kill(victim);
    }
    end.complete(true);
    posting.join();

    var last = new Listener(1, "dot", rooms);
    SOON.until(
        () -> {
          rooms.forEach(
              room -> last.request(new Request.Say(0, room, "bye", null, System.nanoTime())));
          LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
          return listeners.stream().allMatch(each -> each.lastOfLive.equals(last.lastOfLive));
        });
    assertThat(listeners).allSatisfy(listener -> assertThat(listener.errors).isEmpty());
  }

  /** W45. The move used to wait for the answer to a mark, and then for that to its renewal. */
  @Test
  void aClientThatHasStoppedReadingDoesNotHoldUpTheMoveOfItsClerk() {
    Kept<?> user = chats.get(1).user("gus");
    SOON.until(() -> startsOnNodeOne(user));
    var gus = new Person(chats.getFirst(), "gus", "porch");
    var host = new Person(chats.get(2), "host of the porch", "porch");
    host.say("porch", "first");
    gus.hearUpTo("first");
    gus.reading = new CompletableFuture<>();
    List<String> texts = IntStream.range(0, 600).mapToObj(String::valueOf).toList();
    try {
      texts.forEach(text -> host.say("porch", text));

      assertThat(user.moveTo("n2")).succeedsWithin(Duration.ofSeconds(8)).isEqualTo(true);
    } finally {
      gus.reading.complete(null);
    }
    assertThat(gus.hearUpTo(texts.getLast())).isEqualTo(texts);
  }

  @Test
  void onlyARunningProcessMovesAndOnlyToANodeInReach() {
    Kept<?> user = chats.getFirst().user("eve");
    SOON.until(() -> user.whereIs().join().isEmpty());
    assertThat(user.moveTo("n1").join()).isFalse();
    Pid<?> first = user.start(Placement.NEAR_CALLER).join();
    assertThat(user.moveTo("n9").join()).isFalse();
    assertThat(user.moveTo("n0").join()).isTrue();
    assertThat(nodes.getFirst().isAlive(first)).isTrue();

    var down = nodes.getFirst().whenDown(first);
    SOON.until(() -> user.moveTo("n1").join());
    assertThat(down.join()).isEqualTo(Kept.MOVED);
  }

  /** It may be running already, for another user. */
  private static boolean startsOnNodeOne(Kept<?> clerk) {
    return clerk.start(Placement.NEAR_CALLER).join().node().name().equals("n1")
        || clerk.moveTo("n1").join();
  }

  private CompletableFuture<Boolean> invite(String user) {
    return chats.getFirst().user(user).moveTo("n0");
  }
}
