package dev.troupe.tidewire.conversation;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.log.RecordPromise;
import dev.troupe.log.RecordRead;
import dev.troupe.log.RecordStore;
import dev.troupe.node.Node;
import dev.troupe.node.fixture.InJvmCluster;
import dev.troupe.topics.Position;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Marks that are confirmed long before their records can take them. */
@SuppressWarnings("NullAway.Init")
class MarkLogTest {
  private static final Duration PATIENCE = Duration.ofSeconds(90);
  private static final List<String> USERS = IntStream.range(0, 6).mapToObj(it -> "u" + it).toList();
  private static final Marks OWED = new Marks(Map.of("hall", new Position(1, 7)));

  @TempDir Path folder;

  private final List<Node> nodes = new ArrayList<>();
  private final List<MarkLog> logs = new ArrayList<>();
  private final List<Supplier<CompletableFuture<?>>> backupChecks = new ArrayList<>();
  private RecordStore<Marks> records;
  private volatile boolean areRecordsStuck = true;

  @AfterEach
  void stop() {
    nodes.parallelStream().forEach(Node::close);
    nodes.clear();
    logs.clear();
  }

  @Test
  void theyAreShownMeanwhileAndOutliveARestartOfAllNodes() throws IOException {
    var cluster = new InJvmCluster().init(folder, 3);
    start(cluster);
    for (String user : USERS) {
      var _ = logs.get(0).add(user, "hall", new Position(1, 5));
    }
    USERS.forEach(
        user ->
            retried(() -> logs.get(1).add(user, "hall", new Position(1, 7)).thenApply(_ -> true)));
    assertThat(USERS).map(user -> retried(() -> logs.get(2).unwrittenOf(user))).containsOnly(OWED);

    stop();
    start(cluster);
    assertThat(USERS).map(user -> retried(() -> logs.get(0).unwrittenOf(user))).containsOnly(OWED);

    areRecordsStuck = false;
    for (String user : USERS) {
      await()
          .atMost(PATIENCE)
          .until(() -> retried(() -> logs.get(1).unwrittenOf(user)).equals(Marks.NONE));
      await()
          .atMost(PATIENCE)
          .until(
              () ->
                  retried(() -> records.read(user)) instanceof RecordRead.Settled<Marks> it
                      && it.value().equals(OWED));
    }
  }

  @Test
  void aBackupWaitsUntilTheyAreInTheirRecords() throws IOException {
    start(new InJvmCluster().init(folder, 3));
    retried(() -> logs.get(1).add("u0", "hall", new Position(1, 7)).thenApply(_ -> true));
    assertThat(backupChecks).hasSize(3);

    var check = new AtomicReference<CompletableFuture<?>>(backupChecks.getFirst().get());
    Callable<Boolean> allowsABackup =
        () -> {
          if (check.get().isCompletedExceptionally()) {
            check.set(backupChecks.getFirst().get());
          }
          return check.get().state() == Future.State.SUCCESS;
        };
    // That is longer than the topic keeps a message that is safe.
    await().during(Duration.ofSeconds(13)).atMost(PATIENCE).until(() -> !allowsABackup.call());

    areRecordsStuck = false;
    await().atMost(PATIENCE).until(allowsABackup);
    assertThat(retried(() -> records.read("u0")))
        .isInstanceOfSatisfying(
            RecordRead.Settled.class, it -> assertThat(it.value()).isEqualTo(OWED));
  }

  private Node notingBackupChecks(Node node) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (method.getName().equals("beforeBackup")) {
            var check = (Supplier<?>) arguments[0];
            backupChecks.add(() -> (CompletableFuture<?>) check.get());
          }
          return method.invoke(node, arguments);
        };
    return (Node)
        Proxy.newProxyInstance(Node.class.getClassLoader(), new Class<?>[] {Node.class}, handler);
  }

  private void start(InJvmCluster cluster) {
    for (int index = 0; index < 3; index++) {
      Node node = cluster.builder("n" + index).messages(MarkLog.Request.class).start();
      records = node.recordStore("marks", Marks.class, Marks.NONE);
      var writer =
          new MarkWriter(
              node, new Stuck(records), _ -> completedFuture(Set.of("hall")), (_, _, _) -> {});
      nodes.add(node);
      logs.add(new MarkLog(notingBackupChecks(node), writer));
    }
    nodes.forEach(node -> node.awaitReady(PATIENCE));
  }

  private static <T> T retried(Supplier<CompletableFuture<T>> request) {
    return await().atMost(PATIENCE).ignoreExceptions().until(() -> request.get().join(), _ -> true);
  }

  private final class Stuck implements RecordStore<Marks> {
    private final RecordStore<Marks> real;

    Stuck(RecordStore<Marks> real) {
      this.real = real;
    }

    @Override
    public CompletableFuture<RecordPromise<Marks>> promise(String id) {
      return areRecordsStuck
          ? CompletableFuture.failedFuture(new TimeoutException())
          : real.promise(id);
    }

    @Override
    public int shardOf(String id) {
      return real.shardOf(id);
    }

    @Override
    public CompletableFuture<RecordRead<Marks>> read(String id) {
      return real.read(id);
    }

    @Override
    public CompletableFuture<List<String>> ids(int shard) {
      return real.ids(shard);
    }
  }
}
