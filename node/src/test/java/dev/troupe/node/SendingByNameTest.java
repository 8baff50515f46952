package dev.troupe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.troupe.names.KeepAlive;
import dev.troupe.names.Kept;
import dev.troupe.names.Name;
import dev.troupe.names.Placement;
import dev.troupe.names.Registration;
import dev.troupe.node.fixture.InJvmCluster;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Down;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.Script;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Names between three nodes. The tests share them, so each has names and kinds of its own. */
@Timeout(120)
class SendingByNameTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final int TRIES = 100;

  record Question(Pid<Boolean> replyTo) {}

  @AutoClose private static final InJvmCluster nodes = new InJvmCluster();

  private final BlockingQueue<Object> heard = new LinkedBlockingQueue<>();

  @BeforeAll
  static void start(@TempDir Path folder) {
    nodes.init(folder, 3).startAll(node -> node.messages(Question.class)).awaitReady(PATIENCE);
  }

  @Test
  void aSendByPidDoesNotOvertakeOneByANameThatIsNotCachedYet() throws Exception {
    for (int i = 0; i < TRIES; i++) {
      Node home = nodes.get(i % 2);
      Pid<Object> pid = home.spawn(new Listener());
      String text = "mixed-" + i;
      home.name(text, Object.class).register(pid).join();
      boolean toMany = i % 4 >= 2;

      onSender(
          pid,
          (self, target) -> {
            nodes.getFirst().name(text, Object.class).send("by name");
            if (toMany) {
              self.sendAll(List.of(target), "by pid");
            } else {
              target.send("by pid");
            }
          });

      assertThat(List.of(next(), next())).containsExactly("by name", "by pid");
    }
  }

  @Test
  void aPlainThreadKeepsItsOrderToo() throws Exception {
    Node here = nodes.getFirst();
    for (int i = 0; i < TRIES; i++) {
      Node home = nodes.get(i % 2);
      Pid<Object> holder = home.spawn(new Listener());
      List<String> texts = List.of("thread-a-" + i, "thread-b-" + i);
      texts.forEach(text -> home.name(text, Object.class).register(holder).join());
      Pid<Object> pid = here.name(texts.get(0), Object.class).whereIs().join().orElseThrow();

      here.name(texts.get(0), Object.class).send(1);
      pid.send(2);
      here.name(texts.get(1), Object.class).send(3);
      here.name(texts.get(0), Object.class).send(4);

      assertThat(List.of(next(), next(), next(), next())).containsExactly(1, 2, 3, 4);
    }
  }

  @Test
  void aSendToAKeptProcessByPidDoesNotOvertakeOneByItsId() throws Exception {
    KeepAlive<Object> here = nodes.get(0).keepAlive("raced", _ -> new Listener());
    KeepAlive<Object> there = nodes.get(1).keepAlive("raced", _ -> new Listener());
    for (int i = 0; i < TRIES; i++) {
      Kept<Object> kept = here.get("" + i);

      onSender(
          there.get("" + i).start(Placement.NEAR_CALLER).join(),
          (_, target) -> {
            kept.send("by id");
            target.send("by pid");
          });

      assertThat(List.of(next(), next())).containsExactly("by id", "by pid");
    }
  }

  @Test
  void aSendByOneNameDoesNotOvertakeOneByAnotherNameOfTheSameProcess() throws Exception {
    for (int i = 0; i < TRIES; i++) {
      Node home = nodes.get(i % 2);
      Pid<Object> pid = home.spawn(new Listener());
      List<String> texts = List.of("first-" + i, "second-" + i);
      texts.forEach(text -> home.name(text, Object.class).register(pid).join());
      Name<Object> first = nodes.getFirst().name(texts.getFirst(), Object.class);
      Name<Object> second = nodes.getFirst().name(texts.getLast(), Object.class);
      if (i % 4 >= 2) {
        second.call(Question::new, PATIENCE);
      }

      onSender(
          pid,
          (_, _) -> {
            first.send(1);
            second.send(2);
            first.send(3);
            var _ = second.sendTracked(4);
          });

      assertThat(List.of(next(), next(), next(), next())).containsExactly(1, 2, 3, 4);
    }
  }

  @Test
  void theNewsOfASendersEndFollowsWhatItSentByName() throws Exception {
    for (int i = 0; i < TRIES; i++) {
      Pid<Object> pid = nodes.get(1).spawn(new Listener());
      String text = "last-words-" + i;
      nodes.get(1).name(text, Object.class).register(pid).join();

      onSender(
          pid,
          (self, target) -> {
            target.send(self.pid());
            target.call(Question::new, PATIENCE);
            nodes.getFirst().name(text, Object.class).send("farewell");
          });

      assertThat(List.of(next(), next())).containsExactly("farewell", Reason.NORMAL);
    }
  }

  @Test
  void aRemoteNameIsTakenFoundCalledMonitoredAndLetGo() {
    Name<Object> here = nodes.get(0).name("far", Object.class);
    Name<Object> there = nodes.get(1).name("far", Object.class);
    Pid<Object> holder = nodes.get(1).spawn(new Listener());
    Pid<Object> rival = nodes.get(0).spawn(new Listener());
    there.register(holder).join();

    Pid<Object> found = here.whereIs().join().orElseThrow();
    assertThat(found.node()).isEqualTo(holder.node());
    assertThat(here.register(rival).join()).isEqualTo(new Registration.Taken<>(found));
    assertThat(here.<Boolean>call(Question::new, PATIENCE)).isTrue();
    assertThat(here.replicaGroup()).containsExactlyInAnyOrder("n0", "n1", "n2");
    assertThatThrownBy(() -> here.register(found)).hasMessageContaining("not on this node");

    there.unregister(holder).join();
    assertThat(nodes.get(0).whenDown(here).join()).isEqualTo(Reason.NO_PROCESS);
    assertThat(here.register(rival).join()).isEqualTo(new Registration.Held<>());
  }

  @Test
  void keptProcessesStartWhereTheyAreTold() {
    List<KeepAlive<Object>> kinds =
        nodes.stream().map(node -> node.keepAlive("placed", _ -> new Listener())).toList();
    KeepAlive<Object> placed = kinds.getFirst();
    var ids = new AtomicInteger();

    assertThat(placed.get("near").start(Placement.NEAR_CALLER).join().node().name())
        .isEqualTo("n0");
    // The others' offers are on their way.
    for (String node : List.of("n1", "n2")) {
      await()
          .until(
              () ->
                  placed
                      .get("on-" + ids.incrementAndGet())
                      .start(Placement.on(node))
                      .join()
                      .node()
                      .name()
                      .equals(node));
    }
    IntStream.range(0, 300)
        .mapToObj(i -> placed.get("any-" + i).start())
        .toList()
        .forEach(CompletableFuture::join);

    assertThat(kinds).allSatisfy(kind -> assertThat(kind.localCount()).isBetween(80, 125));
  }

  @Test
  void nodesThatAllUseAnIdAtOnceStartOneProcess() {
    var starts = new AtomicInteger();
    List<KeepAlive<Object>> kinds =
        nodes.stream().map(node -> node.keepAlive("rushed", _ -> counted(starts))).toList();

    IntStream.range(0, TRIES)
        .boxed()
        .flatMap(id -> kinds.stream().map(kind -> kind.get("" + id).start(Placement.NEAR_CALLER)))
        .toList()
        .forEach(CompletableFuture::join);

    await().until(() -> starts.get() >= TRIES);
    assertThat(starts).hasValue(TRIES);
  }

  @Test
  void callsByNameAreAllAnsweredWhileTheProcessIsStoppedAgainAndAgain() {
    Kept<Object> kept = nodes.get(0).keepAlive("restless", _ -> new Listener()).get("a");
    Kept<Object> stopper = nodes.get(1).keepAlive("restless", _ -> new Listener()).get("a");

    for (int round = 0; round < TRIES; round++) {
      assertThat(kept.<Boolean>call(Question::new, PATIENCE)).isTrue();
      CompletableFuture<Boolean> stop = stopper.stop();
      while (!stop.isDone()) {
        assertThat(kept.<Boolean>call(Question::new, PATIENCE)).isTrue();
      }
      stop.join();
    }
  }

  @Test
  void processesThatLeaveTogetherDoNotWaitForEachOthersSuccessors() {
    var passes = new AtomicIntegerArray(8);
    var over = new AtomicBoolean();
    var kind = new CompletableFuture<KeepAlive<Integer>>();
    kind.complete(
        nodes
            .getFirst()
            .<Integer>keepAlive(
                "players",
                id ->
                    (self, ball) -> {
                      if (ball >= 0 && !over.get()) {
                        passes.incrementAndGet(ball);
                        String next = ball % 2 == 0 ? id : id.equals("a") ? "b" : "a";
                        kind.join().get(next).send(ball);
                        self.pid().send(-1);
                      }
                    }));
    Kept<Integer> a = kind.join().get("a");
    Kept<Integer> b = kind.join().get("b");
    IntStream.range(0, passes.length()).forEach(a::send);

    for (int round = 0; round < 10; round++) {
      CompletableFuture.allOf(a.stop(), b.stop()).join();
      for (int ball = 0; ball < passes.length(); ball++) {
        int index = ball;
        int before = passes.get(ball);
        await().pollInterval(Duration.ofMillis(2)).until(() -> passes.get(index) > before);
      }
    }
    over.set(true);
  }

  private void onSender(Pid<Object> pid, BiConsumer<Context<Object>, Pid<Object>> action) {
    Pid<Object> sender =
        nodes
            .getFirst()
            .spawn(
                Script.of(self -> action.accept(self, cast(self.receive(PATIENCE).orElseThrow()))));
    // A pid belongs to the node that holds it, so it travels to the sender in a message.
    String relay = "sender-" + sender.number();
    nodes.getFirst().name(relay, Object.class).register(sender).join();
    nodes.stream()
        .filter(node -> node.id().equals(pid.node()))
        .forEach(home -> home.name(relay, Object.class).send(pid));
  }

  @SuppressWarnings("unchecked")
  private static Pid<Object> cast(Object pid) {
    return (Pid<Object>) pid;
  }

  private Object next() throws InterruptedException {
    return Objects.requireNonNull(heard.poll(PATIENCE.toSeconds(), TimeUnit.SECONDS));
  }

  private Listener counted(AtomicInteger starts) {
    starts.incrementAndGet();
    return new Listener();
  }

  /** Monitors the pids that it is sent, answers questions, and notes all else. */
  private final class Listener implements Behavior<Object> {
    @Override
    public void onMessage(Context<Object> self, Object message) {
      switch (message) {
        case Pid<?> pid -> self.monitor(pid);
        case Question(var replyTo) -> replyTo.send(true);
        default -> heard.add(message);
      }
    }

    @Override
    public void onDown(Context<Object> self, Down down) {
      heard.add(down.reason());
    }
  }
}
