package dev.troupe.names.keeping;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Outcome;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.Recipient;
import dev.troupe.process.WorkClass;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A kept process finishes its work before it leaves. Each begins on n1, and n0 sends to it. */
class MovingTest {
  record Job(int number, long millis) {}

  sealed interface Payment {}

  record Transfer(String to, int saveMillis) implements Payment {}

  record Credit(Pid<Boolean> reply) implements Payment {}

  private final Set<Job> seen = new HashSet<>();
  private final List<Integer> done = new ArrayList<>();
  private final List<Outcome<Boolean>> transfers = new ArrayList<>();
  private final List<WorkClass> starts = new ArrayList<>();
  private final SimulatedCluster cluster =
      SimulatedCluster.start(
          1,
          3,
          node -> {
            node.cluster().register(Job.class, Payment.class);
            node.names().keepAlive("serial", _ -> new Serial());
            node.names()
                .<String>keepAlive(
                    "nomad",
                    id ->
                        (self, to) -> self.onComplete(node.kept("nomad", id).moveTo(to), _ -> {}));
            node.names().keepAlive("teller", _ -> new Teller(id -> node.kept("teller", id)));
            node.names().keepAlive("wallet", _ -> wallet(id -> node.kept("wallet", id)));
          });

  @ParameterizedTest
  @ValueSource(strings = {"move", "drain", "stop"})
  void postponedMessagesAndCallbacksAreFinishedFirst(String how) {
    CompletableFuture<Reason> down = startAndWatch("a");
    var _ = send(serial("a"), 100, Duration.ZERO, 10);
    cluster.simulation().runFor(ofMillis(50));

    CompletableFuture<?> left =
        switch (how) {
          case "move" -> serial("a").moveTo("n2");
          case "drain" -> cluster.node(1).drain();
          default -> serial("a").stop();
        };
    cluster.await(left);

    assertThat(done).isEqualTo(upTo(100));
    assertThat(cluster.await(down)).isEqualTo(how.equals("stop") ? Reason.SHUTDOWN : Kept.MOVED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"move", "drain"})
  void itStartsAgainAsLiveWorkAlthoughNobodyAsksForIt(String how) {
    var _ = startAndWatch("a");
    starts.clear();

    CompletableFuture<?> left =
        how.equals("move") ? serial("a").moveTo("n2") : cluster.node(1).drain();
    cluster.await(left);
    cluster.simulation().runFor(ofSeconds(1));

    assertThat(starts).containsExactly(WorkClass.LIVE);
  }

  @Test
  void aStreamByNameThatIsFasterThanTheProcessGoesOnToItsSuccessorInOrder() {
    CompletableFuture<Reason> down = startAndWatch("a");
    CompletableFuture<?> sent = send(serial("a"), 600, ofMillis(5), 10);
    cluster.simulation().runFor(ofMillis(500));

    assertThat(cluster.await(serial("a").moveTo("n2"))).isTrue();

    assertThat(sent).as("it moved while the stream went on").isNotDone();
    assertThat(cluster.await(down)).isEqualTo(Kept.MOVED);
    cluster.simulation().runFor(ofSeconds(10));
    assertThat(done).isEqualTo(upTo(600));
  }

  @Test
  void aStreamByPidDoesNotKeepItFromMoving() {
    CompletableFuture<Reason> down = startAndWatch("a");
    Pid<Job> pid = cluster.await(serial("a").reach());
    var _ = send(serial("a"), 100, Duration.ZERO, 10);
    var _ =
        cluster.spawn(
            0,
            self -> {
              for (int number = -1; !down.isDone(); number--) {
                pid.send(new Job(number, 10));
                self.processes().sleep(ofMillis(5));
              }
            });
    cluster.simulation().runFor(ofMillis(50));

    assertThat(cluster.await(serial("a").moveTo("n2"))).isTrue();

    assertThat(cluster.await(down)).isEqualTo(Kept.MOVED);
    assertThat(done).filteredOn(number -> number >= 0).isEqualTo(upTo(100));
    assertThat(done).as("all that it had seen").hasSameSizeAs(seen);
  }

  @Test
  void newMessagesDoNotExpireWhileALongBacklogIsFinished() {
    CompletableFuture<Reason> down = startAndWatch("a");
    var _ = send(serial("a"), 150, Duration.ZERO, 100);
    cluster.simulation().runFor(ofMillis(50));
    CompletableFuture<?> drained = cluster.node(1).drain();
    cluster.simulation().runFor(ofMillis(500));

    serial("a").send(new Job(150, 1));
    cluster.await(drained);

    cluster.simulation().runFor(ofSeconds(1));
    assertThat(done).isEqualTo(upTo(151));
    assertThat(cluster.await(down)).isEqualTo(Kept.MOVED);
  }

  @Test
  void aProcessThatCannotFinishStaysRatherThanLoseWorkToANodeThatJoins() {
    List<String> ids = IntStream.range(0, 20).mapToObj(Integer::toString).toList();
    List<CompletableFuture<Reason>> downs = ids.stream().map(this::startAndWatch).toList();
    ids.forEach(id -> serial(id).send(new Job(Integer.parseInt(id), 50_000)));
    cluster.simulation().runFor(ofSeconds(1));

    cluster.simulation().join();
    cluster.simulation().runFor(ofSeconds(55));

    assertThat(done).containsExactlyInAnyOrderElementsOf(upTo(20));
    assertThat(downs).allMatch(down -> down.getNow(Kept.MOVED).equals(Kept.MOVED));
  }

  @Test
  void workThatOutlastsTheLimitIsSignalledAndTheProcessStillMoves() {
    CompletableFuture<Reason> down = startAndWatch("a");
    serial("a").send(new Job(0, 25_000));
    serial("a").send(new Job(1, 35_000));
    cluster.simulation().runFor(ofMillis(50));

    cluster.await(cluster.node(1).drain());

    assertThat(done).containsExactly(0);
    assertThat(cluster.await(down)).isEqualTo(Kept.UNFINISHED);
    cluster.simulation().runFor(ofSeconds(1));
    assertThat(cluster.await(serial("a").whereIs())).isPresent();
  }

  @Test
  void processesThatWaitDoNotTakeTurnsAtItInADrain() {
    List<Kept<Job>> all = IntStream.range(0, 1000).mapToObj(i -> serial("" + i)).toList();
    all.stream().map(each -> each.start(Placement.on("n1"))).toList().forEach(cluster::await);
    all.forEach(each -> each.send(new Job(0, 60_000)));
    cluster.simulation().runFor(ofSeconds(1));

    CompletableFuture<?> drained = cluster.node(1).drain();
    cluster.simulation().runFor(ofSeconds(35));

    assertThat(drained).isDone();
  }

  @ParameterizedTest
  @CsvSource({"2, 10", "2, 0", "10, 0", "100, 10"})
  void processesThatKeepAskingEachOtherAreDrainedWithNoAskCutOrTimedOut(
      int wallets, int saveMillis) {
    var random = new Random(1);
    List<CompletableFuture<Reason>> downs = new ArrayList<>();
    for (int i = 0; i < wallets; i++) {
      Pid<?> pid = cluster.await(cluster.node(0).kept("wallet", "" + i).start(Placement.on("n1")));
      downs.add(cluster.node(0).processes().whenDown(pid));
    }
    CompletableFuture<?> sent =
        cluster.spawn(
            0,
            self -> {
              for (int i = 0; i < 3000; i++) {
                cluster
                    .node(0)
                    .<Payment>kept("wallet", "" + random.nextInt(wallets))
                    .send(new Transfer("" + random.nextInt(wallets), saveMillis));
                self.processes().sleep(ofMillis(1));
              }
              self.processes().sleep(ofSeconds(5));
            });
    cluster.simulation().runFor(ofMillis(300));

    CompletableFuture<?> drained = cluster.node(1).drain();
    cluster.simulation().runFor(ofMillis(2500));

    assertThat(downs).as("all moved while the transfers went on").allMatch(it -> it.isDone());
    cluster.await(drained);
    cluster.await(sent);
    assertThat(downs).map(cluster::await).containsOnly(Kept.MOVED);
    assertThat(transfers).hasSize(3000).containsOnly(new Outcome.Replied<>(true));
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 25})
  void processesWithABacklogOfAsksToEachOtherAreDrainedUnderAStream(int jobsPerAsk) {
    int tellers = 6;
    int rounds = 1500;
    var random = new Random(1);
    List<CompletableFuture<Reason>> downs = new ArrayList<>();
    for (int i = 0; i < tellers; i++) {
      Kept<Payment> teller = cluster.node(0).kept("teller", "" + i);
      downs.add(
          cluster.node(0).processes().whenDown(cluster.await(teller.start(Placement.on("n1")))));
      teller.send(new Transfer("", 2000));
    }
    CompletableFuture<?> sent =
        cluster.spawn(
            0,
            self -> {
              for (int job = 0; job < rounds * tellers; job++) {
                int other = (job + 1 + random.nextInt(tellers - 1)) % tellers;
                cluster
                    .node(0)
                    .<Payment>kept("teller", "" + job % tellers)
                    .send(new Transfer(random.nextInt(jobsPerAsk) == 0 ? "" + other : "", 0));
                self.processes().sleep(ofMillis(10).dividedBy(tellers));
              }
              self.processes().sleep(ofSeconds(1));
            });
    cluster.simulation().runFor(ofMillis(1500));

    var _ = cluster.node(1).drain();
    cluster.simulation().runFor(ofSeconds(5));

    assertThat(downs).allMatch(it -> it.isDone() && it.join().equals(Kept.MOVED));
    cluster.await(sent);
    assertThat(transfers).hasSize((rounds + 1) * tellers).containsOnly(new Outcome.Replied<>(true));
  }

  @Test
  void aProcessDoesNotWaitForItsCallbackOnItsOwnMove() {
    Kept<String> nomad = cluster.node(0).kept("nomad", "a");
    Pid<String> pid = cluster.await(nomad.start(Placement.on("n1")));
    CompletableFuture<Reason> down = cluster.node(0).processes().whenDown(pid);

    nomad.send("n2");
    cluster.simulation().runFor(ofSeconds(1));

    assertThat(down).isCompletedWithValue(Kept.MOVED);
  }

  private CompletableFuture<Reason> startAndWatch(String id) {
    Pid<Job> pid = cluster.await(serial(id).start(Placement.on("n1")));
    return cluster.node(0).processes().whenDown(pid);
  }

  private Kept<Job> serial(String id) {
    return cluster.node(0).kept("serial", id);
  }

  private CompletableFuture<?> send(Recipient<Job> target, int count, Duration gap, long millis) {
    return cluster.spawn(
        0,
        self -> {
          for (int number = 0; number < count; number++) {
            target.send(new Job(number, millis));
            if (gap.isPositive()) {
              self.processes().sleep(gap);
            }
          }
          self.processes().sleep(ofSeconds(1));
        });
  }

  private static List<Integer> upTo(int count) {
    return IntStream.range(0, count).boxed().toList();
  }

  /** Saves the debit, and then asks the other wallet, by name, to take the credit. */
  private Behavior<Payment> wallet(Function<String, Kept<Payment>> wallets) {
    return (self, payment) -> {
      switch (payment) {
        case Credit(var reply) -> reply.send(true);
        case Transfer(String to, int millis) when millis == 0 -> credit(self, wallets.apply(to));
        case Transfer(String to, int millis) ->
            self.onComplete(Delay.of(self, millis), _ -> credit(self, wallets.apply(to)));
      }
    };
  }

  private void credit(Context<Payment> self, Kept<Payment> wallet) {
    self.<Payment, Boolean>ask(wallet, Credit::new, ofSeconds(5), transfers::add);
  }

  /** Takes credits at once, and does one transfer at a time: it saves, asks another, or neither. */
  private final class Teller implements Behavior<Payment> {
    private final Function<String, Kept<Payment>> tellers;
    private boolean busy;

    Teller(Function<String, Kept<Payment>> tellers) {
      this.tellers = tellers;
    }

    @Override
    public void onMessage(Context<Payment> self, Payment payment) {
      switch (payment) {
        case Credit(var reply) -> reply.send(true);
        case Transfer _ when busy -> self.postpone();
        case Transfer(_, int millis) when millis > 0 -> {
          busy = true;
          self.onComplete(Delay.of(self, millis), _ -> end(self, new Outcome.Replied<>(true)));
        }
        case Transfer(String to, _) when !to.isEmpty() -> {
          busy = true;
          self.<Payment, Boolean>ask(
              tellers.apply(to), Credit::new, ofSeconds(5), it -> end(self, it));
        }
        case Transfer _ -> transfers.add(new Outcome.Replied<>(true));
      }
    }

    private void end(Context<Payment> self, Outcome<Boolean> outcome) {
      transfers.add(outcome);
      busy = false;
      self.become(this);
    }
  }

  /** Does one job at a time, and postpones the others. */
  private final class Serial implements Behavior<Job> {
    private boolean busy;

    @Override
    public void onStart(Context<Job> self) {
      starts.add(WorkClass.current());
    }

    @Override
    public void onMessage(Context<Job> self, Job job) {
      seen.add(job);
      if (busy) {
        self.postpone();
        return;
      }
      busy = true;
      self.onComplete(
          Delay.of(self, job.millis()),
          _ -> {
            done.add(job.number());
            busy = false;
            self.become(this);
          });
    }
  }
}
