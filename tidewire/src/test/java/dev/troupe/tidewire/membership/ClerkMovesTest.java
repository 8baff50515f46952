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
import dev.troupe.tidewire.chat.Detour;
import dev.troupe.tidewire.stays.Effect;
import dev.troupe.tidewire.stays.Intent;
import dev.troupe.tidewire.stays.Stay;
import dev.troupe.tidewire.stays.Verdict;
import dev.troupe.tidewire.stays.Version;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** W2060. Each round of a record takes the first of three nodes 400 ms longer. */
class ClerkMovesTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final Executor LATE =
      CompletableFuture.delayedExecutor(400, TimeUnit.MILLISECONDS);

  @AutoClose private final InJvmCluster nodes = new InJvmCluster();

  @Test
  void aClerkLeavesANodeThatIsMuchSlowerThanOthers(@TempDir Path folder) {
    nodes.init(folder, 3);
    Class<?>[] messages = Memberships.MESSAGES.toArray(Class<?>[]::new);
    nodes.startAll(node -> node.messages(messages)).awaitReady(PATIENCE);
    Node slow = nodes.getFirst();
    Memberships memberships = start(withSlowRecords(slow));
    nodes.stream().skip(1).forEach(ClerkMovesTest::start);
    Kept<?> clerk = memberships.clerkOf("ada");
    assertThat(clerk.start(Placement.NEAR_CALLER).join().node()).isEqualTo(slow.id());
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

  private static Memberships start(Node node) {
    var memberships =
        new Memberships(node, KeepAliveOptions.DEFAULT, _ -> false, () -> completedFuture(null));
    memberships.start();
    return memberships;
  }

  private static Node withSlowRecords(Node node) {
    Detour.Change late =
        round -> ((CompletableFuture<?>) round.call()).thenApplyAsync(it -> it, LATE);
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
