package dev.troupe.tidewire.membership;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.log.RecordStore;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.node.Node;
import dev.troupe.node.fixture.InJvmCluster;
import dev.troupe.process.Pid;
import dev.troupe.tidewire.chat.Detour;
import dev.troupe.tidewire.stays.Effect;
import dev.troupe.tidewire.stays.Intent;
import dev.troupe.tidewire.stays.Stay;
import dev.troupe.tidewire.stays.Verdict;
import dev.troupe.tidewire.stays.Version;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** W2060. Each round of a record takes the first of three nodes much longer. */
@SuppressWarnings("NullAway.Init") // Each test starts its nodes.
class ClerkMovesTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  /** No move gets as far as its last try. */
  private static final KeepAliveOptions OPTIONS =
      KeepAliveOptions.DEFAULT.withStopTimeout(Duration.ofMinutes(10));

  @AutoClose private final InJvmCluster nodes = new InJvmCluster();
  private Node slow;
  private Memberships memberships;
  private Kept<?> clerk;

  @Test
  void aClerkLeavesANodeThatIsMuchSlowerThanOthers(@TempDir Path folder) {
    startWithTheClerkOnASlowNode(folder, 400);
    var joined = new ArrayList<String>();

    await()
        .atMost(PATIENCE)
        .until(
            () -> {
              String room = "room " + joined.size();
              var join = new Intent(new Effect.In(room, Stay.LONG_AGO), Version.NONE, false);
              assertThat(memberships.change("ada", join, PATIENCE).join())
                  .isInstanceOf(Verdict.Done.class);
              joined.add(room);
              return !clerk.reach().join().node().equals(slow.id());
            });

    assertThat(memberships.read("ada").join().open()).containsOnlyKeys(joined);
  }

  /** W2731. Some change of the clerk's users is always under way, for longer than a move's try. */
  @Test
  void soDoesOneThatAlwaysHasWorkAndEachChangeIsMadeByItsSecondTry(@TempDir Path folder) {
    startWithTheClerkOnASlowNode(folder, 1200);
    Iterator<String> users =
        Stream.iterate(0, it -> it + 1)
            .map(it -> "user " + it)
            .filter(it -> memberships.clerkOf(it).id().equals(clerk.id()))
            .iterator();
    var join = new Intent(new Effect.In("hall", Stay.LONG_AGO), Version.NONE, false);
    var verdicts = new ArrayList<CompletableFuture<Verdict>>();
    var hasMoved = new AtomicBoolean();
    Pid<?> first = clerk.reach().join();

    await()
        .pollInterval(Duration.ofMillis(100))
        .atMost(PATIENCE)
        .until(
            () -> {
              String user = users.next();
              verdicts.add(
                  memberships
                      .change(user, join, PATIENCE)
                      .exceptionallyCompose(_ -> memberships.change(user, join, PATIENCE)));
              var _ =
                  clerk.reach().thenAccept(it -> hasMoved.compareAndSet(false, !it.equals(first)));
              return hasMoved.get();
            });

    assertThat(verdicts).allMatch(it -> it.join() instanceof Verdict.Done);
  }

  /** W3090. */
  @Test
  void theProcessThatTimesAReadEnds() {
    Class<?>[] messages = Memberships.MESSAGES.toArray(Class<?>[]::new);
    try (Node node = Node.builder().unsafeSingleCopy().messages(messages).start()) {
      start(node.awaitReady(PATIENCE));
      Pid<ClerkMoves.HowLong> timer =
          node.cluster().launch(node.id().name(), ClerkMoves.TIMER, true, PATIENCE).join();

      timer
          .<Long>ask(reply -> new ClerkMoves.HowLong("ada", reply), PATIENCE)
          .exceptionally(_ -> 0L)
          .join();

      assertThat(node.whenDown(timer)).succeedsWithin(PATIENCE);
    }
  }

  private void startWithTheClerkOnASlowNode(Path folder, int millisARound) {
    nodes.init(folder, 3);
    Class<?>[] messages = Memberships.MESSAGES.toArray(Class<?>[]::new);
    nodes.startAll(node -> node.messages(messages)).awaitReady(PATIENCE);
    slow = nodes.getFirst();
    memberships = start(withSlowRecords(slow, millisARound));
    nodes.stream().skip(1).forEach(ClerkMovesTest::start);
    clerk = memberships.clerkOf("ada");
    assertThat(clerk.start(Placement.NEAR_CALLER).join().node()).isEqualTo(slow.id());
  }

  private static Memberships start(Node node) {
    var memberships = new Memberships(node, OPTIONS, _ -> false, () -> completedFuture(null));
    memberships.start();
    return memberships;
  }

  private static Node withSlowRecords(Node node, int millis) {
    Executor later = CompletableFuture.delayedExecutor(millis, TimeUnit.MILLISECONDS);
    Detour.Change late =
        round -> ((CompletableFuture<?>) round.call()).thenApplyAsync(it -> it, later);
    return Detour.of(
        Node.class,
        node,
        "recordStore",
        declare -> {
          var reads = Detour.of(RecordStore.class, declare.call(), "read", late);
          return Detour.of(RecordStore.class, reads, "promise", late);
        });
  }
}
