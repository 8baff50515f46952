package dev.troupe.node;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.troupe.names.Escalation;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Kept;
import dev.troupe.names.Name;
import dev.troupe.names.NameUnavailableException;
import dev.troupe.names.Named;
import dev.troupe.names.Registration;
import dev.troupe.process.Behavior;
import dev.troupe.process.CallFailedException;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.supervision.Backoff;
import dev.troupe.process.supervision.RestartLimit;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The public API of names. The tests share a node, so each has names and kinds of its own. */
@Timeout(60)
class NamesOnOneNodeTest {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final Node node = Node.start().awaitReady(PATIENCE);

  sealed interface Request {}

  record Add(int number) implements Request {}

  record Read(Pid<List<Integer>> replyTo) implements Request {}

  record Crash() implements Request {}

  record Quit() implements Request {}

  static final class Notebook implements Behavior<Request> {
    private final List<Integer> numbers = new ArrayList<>();

    @Override
    public void onMessage(Context<Request> self, Request request) {
      switch (request) {
        case Add(int number) -> numbers.add(number);
        case Read(var replyTo) -> replyTo.send(List.copyOf(numbers));
        case Crash() -> self.stop(new Reason.Failed("on request"));
        case Quit() -> self.stop();
      }
    }
  }

  @AfterAll
  static void close() {
    node.close();
  }

  @Test
  void aNameIsHeldThenTakenThenFreeOnceItsHolderIsSeenToDie() {
    Name<Request> name = node.name("desk", Request.class);
    Pid<Request> first = node.spawn(new Notebook());
    Pid<Request> second = node.spawn(new Notebook());

    assertThat(name.register(first).join()).isEqualTo(new Registration.Held<>());
    assertThat(name.register(first).join()).isEqualTo(new Registration.Held<>());
    assertThat(name.register(second).join()).isEqualTo(new Registration.Taken<>(first));
    assertThat(name.whereIs().join()).contains(first);
    assertThat(name.replicaGroup()).containsExactly(node.id().name());
    name.send(new Add(1));
    assertThat(read(name)).containsExactly(1);

    CompletableFuture<Reason> down = node.whenDown(name);
    node.kill(first);
    assertThat(down.join()).isEqualTo(Reason.KILLED);
    assertThat(name.register(second).join()).isEqualTo(new Registration.Held<>());
    assertThat(read(name)).isEmpty();
  }

  @Test
  void ofManyThatRaceOnOneNodeExactlyOneWins() {
    Name<Request> name = node.name("prize", Request.class);
    var outcomes =
        IntStream.range(0, 50).mapToObj(_ -> name.register(node.spawn(new Notebook()))).toList();

    var taken = new Registration.Taken<>(outcomesHolder(name, outcomes));
    assertThat(outcomes.stream().map(CompletableFuture::join).filter(taken::equals)).hasSize(49);
  }

  @Test
  void anUnregisteredNameReachesNobodyAndItsProcessLivesOn() {
    Name<Request> name = node.name("former", Request.class);
    Pid<Request> pid = node.spawn(new Notebook());
    name.register(pid).join();
    name.send(new Add(1));
    assertThat(read(name)).containsExactly(1);

    assertThat(name.unregister(node.spawn(new Notebook())).join()).isFalse();
    assertThat(name.unregister(pid).join()).isTrue();

    assertThat(name.whereIs().join()).isEmpty();
    assertThat(node.whenDown(name).join()).isEqualTo(Reason.NO_PROCESS);
    assertThatThrownBy(name.sendTracked(new Add(2))::join)
        .hasCauseInstanceOf(NameUnavailableException.class);
    assertThatThrownBy(() -> read(name))
        .isInstanceOfSatisfying(
            CallFailedException.class,
            failure -> assertThat(failure.reason()).isEqualTo(Reason.NO_PROCESS));
    assertThat(pid.call(Read::new, PATIENCE)).containsExactly(1);
  }

  @Test
  void fencingTokensRiseAndGoOnlyToTheHolder() {
    Name<Request> name = node.name("fence", Request.class);
    Pid<Request> first = node.spawn(new Notebook());
    Pid<Request> second = node.spawn(new Notebook());
    name.register(first).join();
    long earlier = name.fencingToken(first).join();
    name.unregister(first).join();
    name.register(second).join();

    assertThat(name.fencingToken(second).join()).isGreaterThan(earlier);
    assertThatThrownBy(name.fencingToken(first)::join).hasMessageContaining("cannot show");
  }

  @Test
  void badInputIsRefusedInPlainWords() {
    assertThatThrownBy(() -> node.name("", Request.class)).hasMessageContaining("1 to 255");
    assertThatThrownBy(() -> node.name("x".repeat(256), Request.class)).hasMessageContaining("256");
    assertThatThrownBy(() -> node.name("\ud800", Request.class)).hasMessageContaining("Unicode");
    assertThatThrownBy(() -> node.keepAlive("a/b", _ -> new Notebook()))
        .hasMessageContaining("slash");
    var once = node.keepAlive("once", _ -> new Notebook());
    assertThatThrownBy(() -> once.get("")).hasMessageContaining("An id");
    assertThatThrownBy(() -> node.keepAlive("once", _ -> new Notebook()))
        .hasMessageContaining("already");

    Name<Request> longest = node.name("é😀".repeat(85), Request.class);
    assertThat(longest.register(node.spawn(new Notebook())).join())
        .isEqualTo(new Registration.Held<>());

    Pid<Request> dead = node.spawn(new Notebook());
    node.kill(dead);
    assertThatThrownBy(node.name("late", Request.class).register(dead)::join)
        .hasMessageContaining("died before");
  }

  @Test
  void firstUseStartsOneProcessAndABurstArrivesInOrder() {
    var starts = new AtomicInteger();
    var notebooks = node.keepAlive("burst", _ -> counted(starts));

    List<Integer> sent = IntStream.range(0, 60_000).boxed().toList();
    sent.forEach(number -> notebooks.get("a").send(new Add(number)));

    assertThat(read(notebooks.get("a"))).isEqualTo(sent);
    assertThat(starts).hasValue(1);
    assertThat(notebooks.localCount()).isEqualTo(1);
  }

  @Test
  void aKindListsTheIdsThatRunHere() {
    var notebooks = node.keepAlive("listed", _ -> new Notebook());
    node.keepAlive("unlisted", _ -> new Notebook()).get("d").start().join();
    List.of("a", "b/1", "c").forEach(id -> notebooks.get(id).start().join());
    notebooks.get("c").stop().join();

    assertThat(notebooks.localIds(10).join()).containsExactlyInAnyOrder("a", "b/1");
    assertThat(notebooks.localIds(1).join()).hasSize(1);
  }

  @Test
  void aCrashIsRestartedAndWhoeverSawItReachesTheSuccessor() {
    var options = KeepAliveOptions.DEFAULT.withRestartLimit(new RestartLimit(1000, PATIENCE));
    Kept<Request> notebook = node.keepAlive("phoenix", _ -> new Notebook(), options).get("a");

    for (int i = 0; i < 300; i++) {
      notebook.send(new Add(i));
      assertThat(read(notebook)).containsExactly(i);
      CompletableFuture<Reason> down = node.whenDown(notebook);
      notebook.send(new Crash());
      assertThat(down.join()).isEqualTo(new Reason.Failed("on request"));
    }
  }

  @Test
  void pastItsLimitAProcessIsEscalatedAndStaysDownUntilStartedByHand() throws Exception {
    BlockingQueue<Escalation> escalations = new LinkedBlockingQueue<>();
    var starts = new AtomicInteger();
    var options =
        KeepAliveOptions.DEFAULT
            .withRestartLimit(new RestartLimit(2, PATIENCE))
            .withBackoff(Backoff.between(Duration.ofMillis(5), Duration.ofMillis(20)))
            .withOwner(node.<Escalation>spawn((_, escalation) -> escalations.add(escalation)));
    var notebooks = node.keepAlive("fragile", _ -> counted(starts), options);
    Kept<Request> fragile = notebooks.get("a");

    IntStream.range(0, 3).forEach(_ -> crash(fragile));

    assertThat(escalations.poll(30, SECONDS))
        .isEqualTo(new Escalation("fragile", "a", new Reason.Failed("on request")));
    assertThatThrownBy(() -> read(fragile)).hasMessageContaining("given up");
    assertThatThrownBy(fragile.reach()::join).hasMessageContaining("given up");
    assertThat(starts).hasValue(3);
    assertThat(read(notebooks.get("sibling"))).isEmpty();

    fragile.start().join();
    assertThat(read(fragile)).isEmpty();
  }

  @Test
  void theMetricsCountThoseThatWereGivenUp() {
    var registry = new SimpleMeterRegistry();
    node.metrics().bindTo(registry);
    var down = registry.get("troupe.kept.given.up").gauge();
    var escalations = registry.get("troupe.kept.escalations").functionCounter();
    double downBefore = down.value();
    double escalationsBefore = escalations.count();
    var options = KeepAliveOptions.DEFAULT.withRestartLimit(new RestartLimit(0, PATIENCE));
    Kept<Request> counted = node.keepAlive("counted", _ -> new Notebook(), options).get("a");

    crash(counted);
    await().until(() -> down.value() == downBefore + 1);
    counted.start().join();

    assertThat(down.value()).isEqualTo(downBefore);
    assertThat(escalations.count()).isEqualTo(escalationsBefore + 1);
  }

  @Test
  void pastTheLimitForAllEveryProcessOfTheKindIsGivenUp() {
    BlockingQueue<Escalation> escalations = new LinkedBlockingQueue<>();
    var options =
        KeepAliveOptions.DEFAULT
            .withLimitForAll(new RestartLimit(1, PATIENCE))
            .withOwner(node.<Escalation>spawn((_, escalation) -> escalations.add(escalation)));
    var notebooks = node.keepAlive("herd", _ -> new Notebook(), options);
    notebooks.get("c").start().join();

    crash(notebooks.get("a"));
    crash(notebooks.get("b"));

    await().until(() -> escalations.size() == 3);
    assertThat(notebooks.localCount()).isZero();
  }

  @Test
  void aStoppedProcessHasHandledItsMailboxAndStaysStopped() {
    var handled = new AtomicInteger();
    var counters = node.<Request>keepAlive("stopped", _ -> (_, _) -> handled.incrementAndGet());
    Kept<Request> counter = counters.get("a");
    counter.sendTracked(new Add(0)).join();
    IntStream.range(1, 5000).forEach(number -> counter.send(new Add(number)));

    assertThat(counter.stop().join()).isTrue();

    assertThat(handled).hasValue(5000);
    assertThat(counter.whereIs().join()).isEmpty();
    assertThat(counter.stop().join()).isFalse();
  }

  @Test
  void aProcessThatEndsInOrderIsNotRestarted() {
    var notebooks = node.keepAlive("quitter", _ -> new Notebook());
    CompletableFuture<Reason> down = node.whenDown(notebooks.get("a"));
    notebooks.get("a").send(new Quit());

    assertThat(down.join()).isEqualTo(Reason.NORMAL);
    assertThat(notebooks.get("a").stop().join()).isFalse();
    assertThat(notebooks.localCount()).isZero();
  }

  @Test
  void idleProcessesStopAndNoMessageIsLostToThat() {
    var handled = new AtomicInteger();
    var options = KeepAliveOptions.DEFAULT.withIdleTimeout(Duration.ofMillis(10));
    var sleepers =
        node.<Request>keepAlive("sleeper", _ -> (_, _) -> handled.incrementAndGet(), options);

    for (int i = 0; i < 20_000; i++) {
      sleepers.get("s" + i % 997).sendTracked(new Add(i));
      if (i % 100 == 0) {
        node.sleep(Duration.ofMillis(1));
      }
    }

    await().atMost(PATIENCE).until(() -> handled.get() == 20_000 && sleepers.localCount() == 0);
  }

  @Test
  void aSingletonRunsUnasked() {
    var starts = new AtomicInteger();
    Kept<Request> singleton = node.singleton("clock", () -> counted(starts));

    await().until(() -> starts.get() == 1);
    assertThat(singleton.whereIs().join()).isPresent();
  }

  private static Pid<Request> outcomesHolder(
      Name<Request> name, List<CompletableFuture<Registration<Request>>> outcomes) {
    outcomes.forEach(CompletableFuture::join);
    return name.whereIs().join().orElseThrow();
  }

  private static Notebook counted(AtomicInteger starts) {
    starts.incrementAndGet();
    return new Notebook();
  }

  private static void crash(Kept<Request> kept) {
    CompletableFuture<Reason> down = node.whenDown(kept);
    kept.send(new Crash());
    down.join();
  }

  private static List<Integer> read(Named<Request> notebook) {
    return notebook.call(Read::new, PATIENCE);
  }
}
