package dev.troupe.cluster.host;

import static dev.troupe.cluster.protocol.Lane.BULK;
import static dev.troupe.cluster.protocol.Lane.LIVE;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.cluster.protocol.Addressed;
import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.Protocol;
import dev.troupe.cluster.security.Security;
import dev.troupe.cluster.stream.StreamEnding.Cause;
import dev.troupe.cluster.stream.StreamSettings;
import dev.troupe.cluster.transport.Transport;
import dev.troupe.cluster.view.Address;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import dev.troupe.process.NodeId;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ThreadHostsTest {
  record Note(String text) {}

  record Other(int number) {}

  record Letter(String receiver, boolean skipsTheLine) implements Addressed {}

  private final List<Node> nodes = new ArrayList<>();

  private final class Node {
    final Transport transport;
    final ThreadHosts hosts;
    final CompletableFuture<Throwable> failure = new CompletableFuture<>();

    Node(String name) throws IOException {
      var address = new Address("127.0.0.1", 0);
      var settings = StreamSettings.of("test", new Member(new NodeId(name, 1), address, "z"));
      transport = new Transport(settings, address, new Security.Plaintext());
      hosts = new ThreadHosts(transport.streams(), new Codec(), failure::complete, 1 << 20);
      nodes.add(this);
    }

    <M> Diary<M> install(String name, Class<M> messages) {
      return hosts.install(name, messages, Diary::new);
    }

    void start() {
      transport.start();
      hosts.start();
    }

    Member member() {
      return transport.streams().self();
    }
  }

  /** Writes down what happens to it. */
  private static final class Diary<M> implements Protocol<M> {
    final Host<M> host;
    final BlockingQueue<String> lines = new LinkedBlockingQueue<>();

    volatile boolean takesArrivals;

    Diary(Host<M> host) {
      this.host = host;
      host.execute(() -> lines.add("first task"));
    }

    @Override
    public void onStart() {
      lines.add("start");
    }

    @Override
    public void onMessage(NodeId from, M message) {
      lines.add(from.name() + " says " + message);
    }

    @Override
    public boolean onArrival(NodeId from, Supplier<@Nullable M> message) {
      return takesArrivals && lines.add(from.name() + " hurries " + message.get());
    }

    @Override
    public void onPeerUp(Member peer) {
      lines.add(peer.name() + " up");
    }

    @Override
    public void onPeerDown(NodeId peer) {
      lines.add(peer.name() + " down");
    }

    void expect(String... expected) throws InterruptedException {
      for (String line : expected) {
        assertThat(lines.poll(30, SECONDS)).isEqualTo(line);
      }
    }

    void send(Node to, M message) {
      host.execute(() -> host.send(to.member().id(), LIVE, message));
    }
  }

  @AfterEach
  void close() {
    nodes.forEach(node -> node.hosts.close());
    nodes.forEach(node -> node.transport.close());
  }

  private static void connect(Node a, Node b) {
    a.start();
    b.start();
    a.hosts.publish(new View(1, Map.of("a", a.member(), "b", b.member()), Set.of(), List.of()));
  }

  @Test
  void messagesReachTheSameProtocolOnTheViewsMembersAndOnTheNodeItself() throws Exception {
    var a = new Node("a");
    var b = new Node("b");
    var unknownToB = a.install("newer", Note.class);
    var here = a.install("notes", Note.class);
    var there = b.install("notes", Note.class);
    connect(a, b);
    here.expect("start", "first task", "b up");
    unknownToB.expect("start", "first task", "b up");

    unknownToB.send(b, new Note("ignored"));
    here.send(b, new Note("hello"));
    here.send(a, new Note("self"));

    there.expect("start", "first task", "a up", "a says Note[text=hello]");
    here.expect("a says Note[text=self]");
    b.transport.close();
    here.expect("b down");
  }

  @Test
  void anAddressedMessageReachesAnotherProtocolAndMayPassItsThreadBy() throws Exception {
    var a = new Node("a");
    var b = new Node("b");
    var sender = a.install("sender", Letter.class);
    var here = a.install("receiver", Letter.class);
    var there = b.install("receiver", Letter.class);
    connect(a, b);
    sender.expect("start", "first task", "b up");
    here.expect("start", "first task", "b up");
    var urgent = new Letter("receiver", true);
    var plain = new Letter("receiver", false);

    sender.send(b, urgent);
    there.expect("start", "first task", "a up", "a says " + urgent);

    var blocked = new CompletableFuture<Boolean>();
    there.host.execute(blocked::join);
    there.takesArrivals = here.takesArrivals = true;
    sender.send(b, plain);
    sender.send(b, urgent);
    sender.send(a, urgent);
    there.expect("a hurries " + urgent);
    here.expect("a hurries " + urgent);
    blocked.complete(true);
    there.expect("a says " + plain);
  }

  @Test
  void timersAndOffloadedWorkComeBackAsSteps() throws Exception {
    var a = new Node("a");
    var diary = a.install("notes", Note.class);
    a.start();
    Host<Note> host = diary.host;

    host.execute(
        () -> {
          host.schedule(Duration.ZERO, () -> diary.lines.add("cancelled")).cancel();
          host.schedule(
              Duration.ofMillis(20),
              () -> host.offload(() -> "done", diary.lines::add, _ -> diary.lines.add("failed")));
        });
    diary.expect("start", "first task", "done");

    host.execute(
        () ->
            host.<String>offload(
                () -> {
                  throw new IOException("disk full");
                },
                diary.lines::add,
                failure -> diary.lines.add(failure.toString())));
    diary.expect("java.io.IOException: disk full");
  }

  @Test
  void aStepThatThrowsHaltsEveryProtocolAndIsReported() throws Exception {
    var a = new Node("a");
    var broken = a.install("broken", Note.class);
    var other = a.install("other", Note.class);
    a.start();
    other.expect("start", "first task");

    broken.host.execute(() -> Integer.parseInt("a bug"));

    assertThat(a.failure.get(30, SECONDS)).hasMessageContaining("a bug");
    other.send(a, new Note("too late"));
    a.hosts.close();
    assertThat(other.lines).isEmpty();
  }

  @Test
  void anUndecodableMessageEndsTheStreamAndNotTheNode() throws Exception {
    var a = new Node("a");
    var b = new Node("b");
    var here = a.install("notes", Other.class);
    var there = b.install("notes", Note.class);
    connect(a, b);
    here.expect("start", "first task", "b up");

    here.send(b, new Other(1));

    there.expect("start", "first task", "a up", "a down", "a up");
    assertThat(b.failure).isNotDone();
  }

  /** D2151. It outlasts the time for which a lane may stand still. */
  @Test
  void aFloodedProtocolMakesItsSenderWaitAndLiveMessagesPass() throws Exception {
    var a = new Node("a");
    var b = new Node("b");
    var flooder = a.install("notes", Note.class);
    var slow = b.install("notes", Note.class);
    var other = a.install("other", Other.class);
    var bystander = b.install("other", Other.class);
    connect(a, b);
    flooder.expect("start", "first task", "b up");
    slow.expect("start", "first task", "a up");
    bystander.expect("start", "first task", "a up");
    var resume = new CompletableFuture<Boolean>();
    slow.host.execute(() -> resume.completeOnTimeout(false, 60, SECONDS).join());
    var note = new Note("x".repeat(100_000));

    for (int count = 0; count < 100; count++) {
      flooder.host.execute(() -> flooder.host.send(b.member().id(), BULK, note));
    }
    await().until(() -> waitingIn(b) > 1 << 20);
    await().during(Duration.ofSeconds(4)).until(() -> waitingIn(b) < 3 << 19);
    other.send(b, new Other(1));
    bystander.expect("a says Other[number=1]");
    resume.complete(true);

    for (int count = 0; count < 100; count++) {
      slow.expect("a says " + note);
    }
    assertThat(b.transport.statistics().endings()).isEmpty();
  }

  private static long waitingIn(Node node) {
    return node.hosts.inboxes().stream().mapToLong(it -> it.bytes().getAsLong()).sum();
  }

  /** A live message that waits for 4 s may be a signal that is due. */
  @Test
  void aFloodedProtocolLosesTheStreamAndWhatItSendsUnawareNeverEntersTheNext() throws Exception {
    var a = new Node("a");
    var b = new Node("b");
    var flooder = a.install("notes", Note.class);
    var slow = b.install("notes", Note.class);
    connect(a, b);
    flooder.expect("start", "first task", "b up");
    slow.expect("start", "first task", "a up");
    var resume = new CompletableFuture<Boolean>();
    var sent = new CompletableFuture<Boolean>();
    slow.host.execute(
        () -> {
          resume.completeOnTimeout(false, 30, SECONDS).join();
          sent.complete(slow.host.send(a.member().id(), LIVE, new Note("stale")));
        });

    for (int count = 0; count < 30; count++) {
      flooder.send(b, new Note("x".repeat(100_000)));
    }
    flooder.expect("b down", "b up");
    await().until(() -> !b.transport.statistics().open().isEmpty());
    resume.complete(true);

    assertThat(sent.get(30, SECONDS)).isFalse();
    assertThat(a.transport.statistics().endings()).containsKey(Cause.STUCK);
  }
}
