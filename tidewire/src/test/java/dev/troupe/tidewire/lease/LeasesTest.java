package dev.troupe.tidewire.lease;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.fixture.InJvmCluster;
import dev.troupe.process.Pid;
import dev.troupe.tidewire.stays.Effect;
import dev.troupe.tidewire.stays.Revision;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three nodes. The first spreads, and the others hold users. */
class LeasesTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  @AutoClose private final InJvmCluster nodes = new InJvmCluster();
  private final List<Leases> leases = new ArrayList<>();
  private final Set<String> heard = ConcurrentHashMap.newKeySet();
  private final CompletableFuture<Boolean> isStuck = new CompletableFuture<>();
  private final CompletableFuture<Boolean> goesOn = new CompletableFuture<>();

  @BeforeEach
  void start(@TempDir Path folder) {
    nodes.init(folder, 3);
    nodes.startAll(node -> node.messages(Leases.MESSAGES)).awaitReady(PATIENCE);
    for (int index = 0; index < 3; index++) {
      int at = index;
      leases.add(new Leases(nodes.get(at), "user/", revision -> hear(at, revision)));
      leases.getLast().start();
    }
  }

  /** W2061. The last node stops at Sly's revision, and its term lasts for seconds more. */
  @Test
  void anEndDoesNotWaitForASlowNodeThatHoldsOnlyOtherUsers() {
    hold(1, "ada");
    hold(2, "sly");
    spreadUntilDone("ada", 1);
    try {
      CompletableFuture<Boolean> slow = spread("sly", 1);
      assertThat(isStuck).succeedsWithin(PATIENCE);

      assertThat(spread("ada", 2)).succeedsWithin(PATIENCE).isEqualTo(true);

      assertThat(heard).contains("1 ada 2");
      assertThat(isHeld(2, "sly")).as("that did not take the rest of the term").isTrue();
      if (slow.join()) {
        assertThat(isHeld(2, "sly")).as("the other end has waited for it").isFalse();
      }
    } finally {
      goesOn.complete(true);
    }
  }

  /** W2062. */
  @Test
  void aNodeOutlivesItsWardenAndThenTrustsNoEarlierCopy() {
    hold(1, "ada");
    await().atMost(PATIENCE).until(() -> leases.getFirst().grantorOn("n1") != null);
    Pid<?> known = Objects.requireNonNull(leases.getFirst().grantorOn("n1"));
    long readAt = nodes.get(1).nanoTime();
    Pid<?> first = Objects.requireNonNull(leases.get(1).warden());

    nodes.get(1).kill(first);

    await().atMost(PATIENCE).until(() -> !first.equals(leases.get(1).warden()) && isHeld(1, "ada"));
    assertThat(leases.get(1).of("ada").covers(readAt)).isFalse();
    spreadUntilDone("ada", 1);
    assertThat(heard).contains("1 ada 1");
    await().atMost(PATIENCE).until(() -> !known.equals(leases.getFirst().grantorOn("n1")));
  }

  /** W2062. An overload can make it overflow again and again. */
  @Test
  void andAlsoManyWardensInARow() {
    hold(1, "ada");
    for (int deaths = 0; deaths < 7; deaths++) {
      Pid<?> last = Objects.requireNonNull(leases.get(1).warden());
      nodes.get(1).kill(last);
      await().atMost(PATIENCE).until(() -> !last.equals(leases.get(1).warden()));
    }

    await().atMost(PATIENCE).until(() -> isHeld(1, "ada"));
  }

  private boolean hear(int node, Revision revision) {
    if (node == 2 && revision.user().equals("sly")) {
      isStuck.complete(true);
      goesOn.join();
    }
    return heard.add(node + " " + revision.user() + " " + revision.version());
  }

  /** Returns once each node has named its users to each seat. */
  private void hold(int node, String user) {
    assertThat(leases.get(node).hold(user)).succeedsWithin(PATIENCE);
    long since = nodes.get(node).nanoTime();
    await()
        .atMost(PATIENCE)
        .until(() -> leases.get(node).of(user).isHeldAt(since + Lease.TERM + Lease.TERM / 3));
  }

  private boolean isHeld(int node, String user) {
    return leases.get(node).of(user).isHeldAt(nodes.get(node).nanoTime());
  }

  private void spreadUntilDone(String user, long version) {
    await().atMost(PATIENCE).until(() -> spread(user, version).join());
  }

  private CompletableFuture<Boolean> spread(String user, long version) {
    var end = new Effect.Out("hall", null, true);
    return leases.getFirst().spread(List.of(new Revision(user, 0, version, end)));
  }
}
