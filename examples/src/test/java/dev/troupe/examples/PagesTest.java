package dev.troupe.examples;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.troupe.cluster.Cluster;
import dev.troupe.cluster.Factory;
import dev.troupe.log.RecordPromise;
import dev.troupe.log.RecordRead;
import dev.troupe.log.RecordStore;
import dev.troupe.names.KeepAlive;
import dev.troupe.names.Kept;
import dev.troupe.names.Name;
import dev.troupe.names.Placement;
import dev.troupe.names.Registration;
import dev.troupe.node.Node;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Down;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.Recipient;
import dev.troupe.process.SpawnOptions;
import dev.troupe.process.supervision.Backoff;
import dev.troupe.process.supervision.ChildSpec;
import dev.troupe.process.supervision.DynamicSupervisor;
import dev.troupe.process.supervision.DynamicSupervisorSpec;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.process.supervision.Strategy;
import dev.troupe.process.supervision.SupervisorSpec;
import dev.troupe.process.testing.Probe;
import dev.troupe.process.testing.Testbed;
import dev.troupe.process.testing.TestbedExtension;
import dev.troupe.state.Kind;
import dev.troupe.state.State;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Runs the code that the pages in {@code docs/} quote, where it is in no example. */
@ExtendWith(TestbedExtension.class)
class PagesTest {
  record Say(String text, Pid<String> reply) {}

  /** Stands for whatever process a page speaks of. It echoes, and ends after an idle hour. */
  record Session(String user) implements Behavior<Say> {
    @Override
    public void onMessage(Context<Say> self, Say say) {
      say.reply().send(say.text());
      self.idleTimeout(Duration.ofHours(1));
    }

    @Override
    public void onIdle(Context<Say> self) {
      self.stop();
    }
  }

  static final class Store implements Behavior<String> {
    @Override
    public void onMessage(Context<String> self, String message) {}
  }

  record Caller(Pid<Say> session, Pid<String> screen) implements Behavior<String> {
    @Override
    public void onStart(Context<String> self) {
      self.monitor(session);
      session.send(new Say("hello", self.pid()));
    }

    @Override
    public void onMessage(Context<String> self, String reply) {
      screen.send(reply);
    }

    @Override
    public void onDown(Context<String> self, Down down) {
      screen.send("session lost: " + down.reason());
    }
  }

  @Test
  void aRecordIsReadAfterItsCommit() {
    try (Node node = Node.builder().unsafeSingleCopy().start()) {
      RecordStore<Integer> credits = node.recordStore("credit", Integer.class, 0);
      RecordPromise<Integer> promise = credits.promise("ada").join();
      promise.commit(promise.value() + 5).join();
      RecordRead<Integer> found = credits.read("ada").join();

      assertThat(found).isEqualTo(new RecordRead.Settled<>(5, promise.era()));
    }
  }

  @Test
  void aCallerHearsTheReplyAndThenTheEnd(Testbed testbed, Probe<String> screen) {
    testbed.start(new Caller(testbed.start(new Session("ada")), screen.pid()));
    screen.expect("hello");

    testbed.advance(Duration.ofHours(1));
    screen.expect("session lost: " + Reason.NORMAL);
  }

  @Test
  void endsAfterAnIdleHour(Testbed testbed, Probe<String> client) {
    var session = testbed.start(new Session("ada"));
    client.monitor(session);

    session.send(new Say("hello", client.pid()));
    client.expect("hello");

    testbed.advance(Duration.ofHours(1));
    assertEquals(Reason.NORMAL, client.expectDown(session));
  }

  @Test
  void aTreeStartsASession() {
    try (Node node = Node.start()) {
      DynamicSupervisorSpec<String, Say> sessions =
          DynamicSupervisorSpec.of("sessions", Session::new);
      var tree =
          SupervisorSpec.of(
                  "chat",
                  Strategy.REST_FOR_ONE,
                  ChildSpec.worker("store", Store::new),
                  ChildSpec.supervisor(sessions))
              .withLimit(new RestartLimit(3, Duration.ofSeconds(10)))
              .withBackoff(Backoff.between(Duration.ofMillis(50), Duration.ofSeconds(1)));

      node.supervise(tree);
      Pid<Say> session = DynamicSupervisor.of(node, sessions).startChild("ada").join();

      assertEchoes(session);
    }
  }

  @Test
  void stateIsWrittenAndSubscribedTo() {
    try (Node node = Node.builder().unsafeSingleCopy().start()) {
      State state = node.awaitReady(Duration.ofSeconds(30)).state();
      Pid<Say> session = node.spawn(new Session("ada"));

      var members = state.set("members/lobby", String.class);
      members.add("ada").join();
      members.subscribe(
          change -> IO.println(change.added() + " came, " + change.removed() + " went"));

      state.map("unread/ada", String.class, Kind.counter()).at("lobby").increment().join();
      state.presence("online/ada", String.class).track(session, "on her phone").join();

      assertThat(state.keys("", 10).join().items())
          .containsExactly("members/lobby", "online/ada", "unread/ada");
    }
  }

  @Test
  void aMapOfRegistersHoldsPlainValues() {
    try (Node node = Node.builder().unsafeSingleCopy().start()) {
      State state = node.awaitReady(Duration.ofSeconds(30)).state();

      var cities = state.map("cities", String.class, Kind.register(String.class));
      cities.at("ada").set("London").join();
      Set<String> ofAda = cities.at("ada").read().join(); // Several after concurrent writes.
      Map<String, Set<String>> ofAll = cities.read().join();
      cities.remove("ada").join();

      assertThat(ofAda).containsExactly("London");
      assertThat(ofAll).isEqualTo(Map.of("ada", ofAda));
      assertThat(cities.read().join()).isEmpty();
    }
  }

  @Test
  void aFactoryStartsASessionOnANamedNode() {
    try (Node node = Node.builder().name("n2").start()) {
      Cluster cluster = node.cluster();
      var timeout = Duration.ofSeconds(30);

      var sessions = new Factory<>("session", String.class, Say.class);
      cluster.define(sessions, user -> new Session(user)); // On each node that may run one.
      Pid<Say> session = cluster.start("n2", sessions, "ada", timeout); // Returns after onStart.

      ChildSpec.Starter onN2 =
          self -> cluster.start(self, "n2", sessions, "bob", SpawnOptions.LINKED, timeout);
      node.supervise(SupervisorSpec.of("root", Strategy.ONE_FOR_ONE, ChildSpec.of("bob", onN2)));

      assertEchoes(session);
    }
  }

  @Test
  void aNameIsRegisteredAndSentTo() {
    try (Node node = Node.start().awaitReady(Duration.ofSeconds(30))) {
      Pid<Say> pid = node.spawn(new Session("ada"));

      Name<Say> desk = node.name("desk", Say.class); // From any node: send, call or monitor it.
      String outcome = switch (desk.register(pid).join()) { // Ends within 5 s.
            case Registration.Held<Say> _ -> "ours";
            case Registration.Taken<Say>(var holder) -> "held by " + holder; // Its node says so.
            case Registration.NoMajority<Say> _ -> "we are on the minority side";
          };

      long token = desk.fencingToken(pid).join(); // Fails unless pid is on this node and holds it.

      assertThat(outcome).isEqualTo("ours");
      assertThat(token).isPositive();
      assertEchoes(desk);
    }
  }

  @Test
  void keptProcessesStartInThreeWays() {
    try (Node node = Node.builder().name("n3").start().awaitReady(Duration.ofSeconds(30))) {
      var timeout = Duration.ofSeconds(30);

      // On every node that hosts or uses them:
      KeepAlive<Say> sessions = node.keepAlive("session", user -> new Session(user));
      Kept<Say> admin = node.singleton("admin", () -> new Session("root")); // Starts by itself.

      String echo =
          sessions.get("ada").call(reply -> new Say("hi", reply), timeout); // On first use.
      sessions.get("bob").start(Placement.on("n3")).join(); // Or NEAR_CALLER, or BY_LOAD.

      assertThat(echo).isEqualTo("hi");
      assertThat(sessions.localCount()).isEqualTo(2);
      assertEchoes(admin);
    }
  }

  private static void assertEchoes(Recipient<Say> session) {
    String echo = session.call(reply -> new Say("hello", reply), Duration.ofSeconds(30));
    assertThat(echo).isEqualTo("hello");
  }
}
