package dev.troupe.names.simulation.node;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.names.Name;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Down;
import dev.troupe.process.MailboxLimit;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.Script;
import dev.troupe.process.SpawnOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * N30. A job on n0 sends its rows to a slow archive whose name is not cached, and ends. They fit
 * into the mailbox, or are offered. Nothing fails.
 */
class BacklogByNameTest {
  record Job(Pid<?> pid) {}

  private static final int ROWS = 900;

  private final SimulatedCluster cluster =
      SimulatedCluster.start(1, 3, node -> node.cluster().register(Job.class));
  private final List<Object> heard = new ArrayList<>();
  private int rows = ROWS;
  private boolean offers;
  private Duration perRow = ofMillis(20);

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void anArchiveThatMonitorsTheJobGetsAllRowsAndThenTheTrueReason(int node) {
    startJob(startArchive(node, Context::monitor));
    cluster.simulation().runFor(ofSeconds(30));

    assertThat(heard.stream().filter(Reason.class::isInstance)).containsExactly(Reason.NORMAL);
    assertThat(heard).hasSize(ROWS + 1).endsWith(Reason.NORMAL);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void oneThatIsLinkedToItLivesOn(int node) {
    Pid<Object> archive = startArchive(node, Context::link);
    CompletableFuture<Reason> down = cluster.node(0).processes().whenDown(archive);
    startJob(archive);
    cluster.simulation().runFor(ofSeconds(30));

    assertThat(down).isNotDone();
    assertThat(heard).hasSize(ROWS);
  }

  /** The link stalls for so short a time that its stream lives on. */
  @Test
  void noRowFollowsTheNewsOfTheJobsEndIfTheLinkStalls() {
    startJob(startArchive(1, Context::monitor));
    var simulation = cluster.simulation();
    simulation.runFor(ofMillis(2_900));
    var sides = List.of(List.of(cluster.machine(0)), List.of(cluster.machine(1)));
    simulation.after(ofMillis(2_150), simulation.network().cut(sides)::heal);
    simulation.runFor(ofSeconds(30));

    assertThat(heard.getLast()).isInstanceOf(Reason.class);
  }

  @Test
  void aFutureWaitsForNoBacklog() {
    List<CompletableFuture<Reason>> down = new ArrayList<>();
    startJob(startArchive(1, (self, job) -> down.add(self.processes().whenDown(job))));
    cluster.simulation().runFor(ofSeconds(1 + 5));

    assertThat(down.getFirst()).isCompletedWithValue(Reason.NORMAL);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void offeredRowsDoNotOverflowTheMailbox(int node) {
    offers = true;
    rows = 5_000;
    startJob(startArchive(node, Context::monitor));
    cluster.simulation().runFor(ofSeconds(110));

    assertThat(heard).hasSize(rows + 1).endsWith(Reason.NORMAL);
    assertThat(heard.subList(0, rows)).map(Integer.class::cast).isSorted();
  }

  /** N35. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void manyJobsThatEndTogetherAllEndNormally(int node) {
    offers = true;
    int jobs = 300;
    perRow = ofMillis(1);
    Pid<Object> archive = startArchive(node, Context::monitor);
    for (int job = 0; job < jobs; job++) {
      startJob(0, archive, 15, _ -> "x".repeat(500));
    }
    cluster.simulation().runFor(ofMillis(2_500));
    startJob(
        2, cluster.await(name(2, "alias").whereIs()).orElseThrow(), 4_000, _ -> "x".repeat(500));
    cluster.simulation().runFor(ofSeconds(30));

    assertThat(heard.stream().filter(Reason.class::isInstance))
        .hasSize(jobs + 1)
        .containsOnly(Reason.NORMAL);
  }

  @Test
  void aQuickArchiveThatAnotherSenderKeepsHalfFullIsToldWithinFiveSeconds() {
    assertThatABusyArchiveIsToldInTime("archive");
  }

  @Test
  void control_itIsIfTheNameIsCached() {
    assertThatABusyArchiveIsToldInTime("alias");
  }

  /** It needs only a second for all that its mailbox can hold. */
  private void assertThatABusyArchiveIsToldInTime(String name) {
    perRow = ofMillis(1);
    Pid<Object> archive = startArchive(1, Context::monitor);
    Pid<Object> local = cluster.await(name(1, "archive").whereIs()).orElseThrow();
    var _ =
        cluster.spawn(
            1,
            _ -> {
              for (int row = 0; row < 10_000; row++) {
                var _ = local.offer(row, ofSeconds(5));
              }
            });
    cluster.run(
        0,
        self -> {
          archive.send(new Job(self.pid()));
          name(0, "alias").send("hello");
          self.processes().sleep(ofSeconds(1));
          for (int row = 0; row < 450; row++) {
            name(0, name).send(row);
          }
        });
    cluster.simulation().runFor(ofSeconds(5));

    assertThat(heard.stream().filter(Reason.class::isInstance))
        .as("signals after 5 s")
        .containsExactly(Reason.NORMAL);
  }

  private void startJob(Pid<Object> archive) {
    startJob(0, archive, rows, row -> row);
  }

  private void startJob(int node, Pid<Object> archive, int count, IntFunction<Object> content) {
    Script<Object> job =
        self -> {
          archive.send(new Job(self.pid()));
          self.processes().sleep(ofSeconds(1));
          for (int row = 0; row < count; row++) {
            if (offers) {
              assertThat(name(node, "archive").offer(content.apply(row), ofSeconds(30))).isTrue();
            } else {
              name(node, "archive").send(content.apply(row));
            }
          }
        };
    cluster.node(node).processes().spawn(job);
  }

  /** Returns its pid as n0 sees it. */
  private Pid<Object> startArchive(int node, BiConsumer<Context<Object>, Pid<?>> watch) {
    Behavior<Object> archive =
        new Behavior<>() {
          @Override
          public void onMessage(Context<Object> self, Object message) {
            if (message instanceof Job(Pid<?> job)) {
              watch.accept(self, job);
            } else {
              self.processes().sleep(perRow);
              heard.add(message);
            }
          }

          @Override
          public void onDown(Context<Object> self, Down down) {
            heard.add(down.reason());
          }
        };
    var options = SpawnOptions.DEFAULT.withMailbox(new MailboxLimit(1_000, 1 << 20));
    Pid<Object> pid = cluster.node(node).processes().spawn(archive, options);
    cluster.await(name(node, "archive").register(pid));
    cluster.await(name(node, "alias").register(pid));
    return cluster.await(name(0, "alias").whereIs()).orElseThrow();
  }

  private Name<Object> name(int node, String id) {
    return cluster.node(node).names().name(id, Object.class);
  }
}
