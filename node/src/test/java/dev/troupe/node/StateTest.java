package dev.troupe.node;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.fixture.InJvmCluster;
import dev.troupe.process.Pid;
import dev.troupe.state.Kind;
import dev.troupe.state.Presence;
import dev.troupe.state.ProcessGroup;
import dev.troupe.state.SharedFlag;
import dev.troupe.state.SharedSet;
import dev.troupe.state.Subscription;
import dev.troupe.state.Write;
import dev.troupe.state.WriteOutcome;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Shared state with real processes, on three nodes that the tests share. */
@Timeout(60)
class StateTest {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  @AutoClose private static final InJvmCluster nodes = new InJvmCluster();

  record Status(String text) {}

  record Seen(Presence.Change<Status> change) {}

  @BeforeAll
  static void startCluster(@TempDir Path folder) {
    nodes.inZones(3).init(folder, 3).startAll().awaitReady(PATIENCE);
  }

  @Test
  void aWriteRightAfterTheStartIsReadOnAnotherNode() {
    nodes.get(0).state().set("members/lobby", String.class).add("ada").join();

    assertThat(nodes.get(1).state().set("members/lobby", String.class).read().join())
        .containsOnly("ada");
  }

  /** Together, these questions would make a frame that cannot be sent. */
  @Test
  void anElementTooLargeToWriteCannotBeAskedAboutEither() {
    String large = "x".repeat(1 << 20);
    for (Node node : nodes) {
      SharedSet<String> set = node.state().set("large", String.class);
      SharedFlag entry = node.state().map("larger", String.class, Kind.flag()).at(large);
      for (ThrowingCallable question :
          List.<ThrowingCallable>of(
              () -> set.contains(large),
              () -> set.page(large, 1),
              entry::read,
              () -> entry.subscribe(_ -> {}))) {
        assertThatThrownBy(question).hasMessageContaining("the limit is 16384");
      }
    }
  }

  @Test
  void aProcessIsToldWhoJoinsChangesAndDies() throws InterruptedException {
    var seen = new LinkedBlockingQueue<Seen>();
    Pid<Seen> watcher = collector(nodes.get(1), seen);
    Subscription subscription =
        nodes.get(1).state().presence("online", Status.class).subscribe(watcher, Seen::new);
    assertThat(seen.take().change).isEqualTo(new Presence.Change<>(true, Map.of(), Map.of()));
    Pid<String> session = nodes.get(0).spawn((_, _) -> {});
    Presence<Status> online = nodes.get(0).state().presence("online", Status.class);

    online.track(session, new Status("idle")).join();
    assertThat(seen.take().change.joined()).hasToString("{" + session + "=Status[text=idle]}");
    online.track(session, new Status("typing")).join();
    assertThat(seen.take().change.left()).hasToString("{" + session + "=Status[text=idle]}");
    nodes.get(0).kill(session);
    assertThat(seen.take().change.left()).hasToString("{" + session + "=Status[text=typing]}");

    assertThatThrownBy(() -> online.track(watcher, new Status("far")))
        .hasMessageContaining("another node");
    nodes.get(1).kill(watcher);
    assertThat(subscription.ended().join()).isSameAs(subscription);
  }

  @Test
  void aGroupsMembersOnAllNodesGetWhatIsPublishedInOrder() throws InterruptedException {
    var inboxes = new ArrayList<BlockingQueue<Integer>>();
    var members = new ArrayList<Pid<Integer>>();
    for (Node node : nodes) {
      inboxes.add(new LinkedBlockingQueue<>());
      members.add(collector(node, inboxes.getLast()));
      node.state().group("news", Integer.class).join(members.getLast()).join();
    }
    ProcessGroup<Integer> news = nodes.get(0).state().group("news", Integer.class);

    var published = IntStream.range(0, 5_000).mapToObj(news::publish).toList();

    assertThat(published.stream().map(CompletableFuture::join)).containsOnly(3);
    for (BlockingQueue<Integer> inbox : inboxes) {
      for (int i = 0; i < published.size(); i++) {
        assertThat(inbox.take()).isEqualTo(i);
      }
    }
    news.leave(members.get(0)).join();
    nodes.get(1).kill(members.get(1));
    await().until(() -> news.publish(-1).join() == 1);
    assertThat(news.read().join()).hasToString("[" + members.get(2) + "]");
  }

  @Test
  void aListenerAndAStageMayBlockOnStateItself() throws Exception {
    SharedSet<String> set = nodes.get(0).state().set("blocking", String.class);
    var echoed = new CompletableFuture<Set<String>>();

    try (var _ = set.subscribe(_ -> echoed.complete(set.read().join()))) {
      assertThat(echoed.get(30, SECONDS)).isEmpty();
    }
    set.add("a").thenRun(() -> set.add("b").join()).get(30, SECONDS);
  }

  @Test
  void aSubscribersFunctionMayBlockOnState() throws Exception {
    Node node = nodes.get(0);
    SharedSet<Integer> set = node.state().set("converted", Integer.class);
    var seen = new LinkedBlockingQueue<String>();

    try (var _ =
        set.subscribe(
            collector(node, seen),
            change -> change.added() + " " + node.state().flag("never-set").read().join())) {
      assertThat(seen.poll(30, SECONDS)).isEqualTo("[] false");
      for (int i = 0; i < 20; i++) {
        set.add(i).join();
        assertThat(seen.poll(30, SECONDS)).isEqualTo("[" + i + "] false");
      }
    }
  }

  /** Decoding one blocks for as long as the test says, except where its writer reads it back. */
  record Slow(int number) {
    static volatile CompletableFuture<?> gate = CompletableFuture.completedFuture(null);
    static final Set<Thread> WRITERS = ConcurrentHashMap.newKeySet();

    Slow {
      if (!WRITERS.contains(Thread.currentThread())) {
        gate.join();
      }
    }
  }

  @Test
  void aStoredValuesSlowConstructorHoldsUpOnlyItsSubscribers() throws Exception {
    Node node = nodes.get(0);
    nodes.forEach(each -> each.cluster().register(Slow.class));
    SharedSet<Slow> set = node.state().set("slow", Slow.class);
    var elements = List.of(new Slow(1), new Slow(2));
    set.add(elements.getFirst()).join();
    var seen = new LinkedBlockingQueue<Slow>();
    var gate = new CompletableFuture<Void>();
    Slow.gate = gate;

    try (var _ = set.subscribe(change -> seen.addAll(change.added()))) {
      await().until(() -> gate.getNumberOfDependents() > 0);
      Slow.WRITERS.add(Thread.currentThread());
      set.add(elements.getLast()).get(10, SECONDS);
      gate.complete(null);

      await().until(() -> List.copyOf(seen).equals(elements));
    } finally {
      gate.complete(null);
    }
  }

  /** Kotlin's functions throw checked exceptions unasked, and its {@code TODO()} a plain error. */
  @Test
  void whateverIsThrownInMakingAMessageEndsOnlyItsSubscription() throws Exception {
    Node node = nodes.get(0);
    var flag = node.state().flag("throwing-anything");
    Pid<Object> subscriber = node.spawn((_, _) -> {});

    for (Throwable thrown : List.of(new IOException("on purpose"), new Error("on purpose"))) {
      Subscription subscription = flag.subscribe(subscriber, _ -> throwUnchecked(thrown));

      assertThatThrownBy(() -> subscription.ended().get(10, TimeUnit.SECONDS)).hasCause(thrown);
    }
    flag.enable().join();
  }

  @SuppressWarnings("unchecked")
  private static <T extends Throwable> Object throwUnchecked(Throwable thrown) throws T {
    throw (T) thrown;
  }

  @Test
  void aListenerThatThrowsEndsOnlyItsSubscription() {
    var flag = nodes.get(0).state().flag("throwing");

    Subscription subscription =
        flag.subscribe(
            _ -> {
              throw new IllegalStateException("on purpose");
            });

    assertThatThrownBy(() -> subscription.ended().join()).hasMessageContaining("on purpose");
    flag.enable().join();
  }

  @Test
  void aLoneNodeWritesOnlyWithTheSettingThatGivesUpCopies(@TempDir Path folder) {
    try (Node strict = Node.start().awaitReady(PATIENCE)) {
      assertThatThrownBy(() -> strict.state().flag("on").enable().join())
          .hasMessageContaining("needs 3 nodes");
    }
    for (int start = 1; start <= 2; start++) {
      try (Node node = Node.builder().unsafeSingleCopy().dataFolder(folder).start()) {
        node.awaitReady(PATIENCE).state().counter("starts").increment().join();
        assertThat(node.state().counter("starts").read().join()).isEqualTo(start);
      }
    }
  }

  @Test
  void closingANodeEndsEverythingInFlight() {
    Node node = Node.builder().unsafeSingleCopy().start().awaitReady(PATIENCE);
    var register = node.state().register("busy", Integer.class);
    Subscription subscription = register.subscribe(_ -> {});
    List<Write> writes = IntStream.range(0, 20_000).mapToObj(register::set).toList();

    node.close();

    writes.forEach(write -> write.outcome().join());
    subscription.ended().handle((_, _) -> "ended").join();
    assertThat(register.set(0).outcome().join()).isInstanceOf(WriteOutcome.Refused.class);
    assertThat(register.read()).isCompletedExceptionally();
  }

  private static <M> Pid<M> collector(Node node, BlockingQueue<M> inbox) {
    return node.spawn((_, message) -> inbox.add(message));
  }
}
