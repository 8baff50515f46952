package dev.troupe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.knownbugs.KnownBug;
import dev.troupe.names.Escalation;
import dev.troupe.names.KeepAlive;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.process.Behavior;
import dev.troupe.process.MailboxLimit;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.SpawnOptions;
import dev.troupe.process.supervision.RestartLimit;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A whole kind passes its restart limit. That must stop it, and harm nobody else. */
class GivingUpAKindTest {
  private static final Duration PATIENCE = Duration.ofSeconds(90);
  private static final int AT_ONCE = 5_000;
  private static final int LIMIT = 10;

  @Test
  void aSmallKindIsGivenUpAndOtherNamesStay(@TempDir Path folder) throws Exception {
    giveUp(AT_ONCE, folder);
  }

  /** N3. 250,000 are enough on a slow machine. */
  @Test
  @KnownBug(value = "N3", race = true)
  void soIsALargeOne(@TempDir Path folder) throws Exception {
    giveUp(400_000, folder);
  }

  private static void giveUp(int count, Path folder) throws Exception {
    // On a slow machine the node may even stop itself as stuck, which must not end this JVM.
    try (Node node =
        Node.builder().unsafeSingleCopy().dataFolder(folder).onFailure(_ -> {}).start()) {
      node.awaitReady(PATIENCE);
      var told = new AtomicInteger();
      Behavior<Escalation> counter = (_, _) -> told.incrementAndGet();
      var roomy = SpawnOptions.DEFAULT.withMailbox(new MailboxLimit(2 * count, 1 << 30));
      Behavior<String> session = (self, _) -> self.stop(new Reason.Failed("as ordered"));
      KeepAlive<String> sessions =
          node.keepAlive(
              "session",
              _ -> session,
              KeepAliveOptions.DEFAULT
                  .withLimitForAll(new RestartLimit(LIMIT, Duration.ofSeconds(10)))
                  .withOwner(node.spawn(counter, roomy)));
      for (int first = 0; first < count; first += AT_ONCE) {
        IntStream.range(first, first + AT_ONCE)
            .mapToObj(id -> sessions.get(String.valueOf(id)).start())
            .toList()
            .forEach(CompletableFuture::join);
      }
      Pid<String> bystander = node.spawn((_, _) -> {});
      node.name("bystander", String.class).register(bystander).join();
      CompletableFuture<Reason> down = node.whenDown(bystander);

      IntStream.rangeClosed(0, LIMIT).forEach(id -> sessions.get(String.valueOf(id)).send("fail"));
      await().atMost(PATIENCE).until(() -> told.get() >= count || down.isDone());
      sessions.localIds(0).join(); // The node has dealt with the deaths.
      bystander.send("are you there?");
      Thread.sleep(Duration.ofSeconds(2));

      assertThat(down.getNow(null)).as("why the bystander died").isNull();
      assertThat(sessions.localCount()).as("those that do not rest").isZero();
    }
  }
}
