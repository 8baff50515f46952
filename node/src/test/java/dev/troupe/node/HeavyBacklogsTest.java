package dev.troupe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.fixture.InJvmCluster;
import dev.troupe.process.Pid;
import dev.troupe.state.Kind;
import dev.troupe.state.ProcessGroup;
import dev.troupe.state.SharedRegister;
import dev.troupe.state.SharedSet;
import dev.troupe.state.Subscription;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** S20. What waits for a group's members, or for a slow subscription, is bounded in bytes. */
@Timeout(60)
class HeavyBacklogsTest {
  private static final String LARGE = "x".repeat(1_000_000);

  @Test
  void aGroupWhoseMembersAreNotKnownTakesNoMoreThanAMailboxWould(@TempDir Path folder) {
    var cluster = new InJvmCluster().init(folder, 3);
    try (Node alone = cluster.builder("n0").start()) {
      ProcessGroup<String> group = alone.state().group("news", String.class);

      List<CompletableFuture<Integer>> published =
          Stream.generate(() -> group.publish(LARGE)).limit(1_000).toList();

      assertThat(published.stream().filter(it -> !it.isDone()).count()).isBetween(1L, 135L);
      assertThat(published.getLast()).isCompletedExceptionally();
    }
  }

  /** The messages are one string here, so the heap does not fill. */
  @Test
  void allGroupsTogetherHaveABoundToo(@TempDir Path folder) {
    try (Node alone = new InJvmCluster().init(folder, 3).builder("n0").start()) {
      long refused =
          IntStream.range(0, 4_000)
              .mapToObj(it -> alone.state().group("news" + it / 100, String.class).publish(LARGE))
              .filter(CompletableFuture::isCompletedExceptionally)
              .count();

      assertThat(refused).as("of 4 GB for 40 groups").isGreaterThan(1_000);
    }
  }

  @Test
  void aSubscriptionEndsWhenItIsAMailboxOfBytesBehind() {
    var stuck = new CompletableFuture<String>();
    try (Node node = Node.builder().unsafeSingleCopy().start()) {
      node.awaitReady(Duration.ofSeconds(30));
      SharedRegister<String> register = node.state().register("large", String.class);
      Pid<String> process = node.spawn((_, _) -> {});
      Subscription subscription = register.subscribe(process, _ -> stuck.join());
      try {
        for (int write = 0; write < 200 && !subscription.ended().isDone(); write++) {
          register.set(write + LARGE).join();
        }

        assertThat(subscription.ended())
            .failsWithin(Duration.ofSeconds(5))
            .withThrowableThat()
            .withMessageContaining("behind");
      } finally {
        stuck.complete("");
      }
    }
  }

  /** S39. The changes of one entry share its rows, so those must not count once for each. */
  @Test
  void smallChangesOfALargeEntryDoNotEndASubscription() {
    var stuck = new CompletableFuture<String>();
    try (Node node = Node.builder().unsafeSingleCopy().start()) {
      node.awaitReady(Duration.ofSeconds(30));
      var map = node.state().map("large", String.class, Kind.set(String.class));
      SharedSet<String> entry = map.at("entry");
      for (int element = 0; element < 500; element++) {
        entry.add(element + "x".repeat(2_000)).join();
      }
      var sizes = new LinkedBlockingQueue<Integer>();
      Pid<Integer> process = node.spawn((_, size) -> sizes.add(size));
      Subscription subscription =
          map.subscribe(
              process,
              change -> {
                stuck.join();
                return change.updated().getOrDefault("entry", Set.of()).size();
              });
      try {
        for (int element = 0; element < 200; element++) {
          entry.add("small " + element).join();
        }
      } finally {
        stuck.complete("");
      }

      await().until(() -> sizes.contains(700) || subscription.ended().isDone());
      assertThat(subscription.ended()).isNotDone();
    }
  }
}
