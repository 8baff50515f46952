package dev.troupe.cluster.remote;

import static dev.troupe.process.Reason.KILLED;
import static dev.troupe.process.Reason.NO_CONNECTION;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.Bytes;
import dev.troupe.process.Pid;
import dev.troupe.process.schedule.Wait;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The application's code is slow where a message is decoded. The test is the network's thread. */
class SlowDecodingTest extends TwoNodes {
  private static final Duration SIGNAL_DEADLINE = Duration.ofSeconds(5);
  private static final Set<Thread> THREADS = ConcurrentHashMap.newKeySet();
  private static final Queue<Wait> BLOCKED = new ConcurrentLinkedQueue<>();
  private static volatile boolean blocking;

  record Slow(int number) {
    Slow {
      runApplicationCode();
    }
  }

  record Hashed(int number) {
    @Override
    public int hashCode() {
      runApplicationCode();
      return number;
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Hashed hashed && hashed.number == number;
    }
  }

  record Parcel(Object content) {}

  private final Slow slow = new Slow(1);
  private final Puppet amy = new Puppet(a);
  private final Puppet ben = new Puppet(b);

  @BeforeEach
  void register() {
    List.of(a, b).forEach(node -> node.cluster.register(Slow.class, Hashed.class, Parcel.class));
  }

  @AfterEach
  void unblock() {
    blocking = false;
    for (Wait wait = BLOCKED.poll(); wait != null; wait = BLOCKED.poll()) {
      wait.open();
    }
  }

  @Test
  void noCodeOfTheApplicationRunsOnTheNetworksThread() {
    List<Object> messages =
        List.of(slow, new Parcel(slow), Set.of(new Hashed(1), new Hashed(2), new Hashed(3)));
    b.cluster.subscribe(
        ben.pid,
        event -> {
          runApplicationCode();
          return event;
        });
    THREADS.clear();

    messages.forEach(ann.see(bob)::send);
    List<Object> arrived = arrivals(bob);
    reconnect();
    assertThat(arrivals(ben)).hasSize(3);

    assertThat(THREADS).isNotEmpty().doesNotContain(Thread.currentThread());
    assertThat(arrived).isEqualTo(messages);
  }

  @Test
  void aSlowConstructorHoldsUpOnlyItsReceiverAndKeepsItsPlace() {
    bob.run(self -> self.monitor(bob.see(ann)));
    bob.run(self -> self.link(bob.see(ann)));
    network.settle();
    blocking = true;
    ann.run(_ -> List.of("before", slow).forEach(ann.see(bob)::send));
    ann.run(self -> self.sendAll(List.of(ann.see(bob), ann.see(ben)), "after"));
    a.engine.kill(ann.pid);

    assertThat(arrivals(ben)).containsExactly("after");
    assertThat(arrivals(bob)).containsExactly("before");

    unblock();
    List<Object> rest = arrivals(bob);
    assertThat(rest).startsWith(slow, "after");
    assertThat(rest.subList(2, rest.size()))
        .containsExactlyInAnyOrder(ann.exit(KILLED), ann.down(KILLED));
  }

  @Test
  void aReplyDoesNotOvertakeTheRepliersEarlierMessage() {
    Pid<Pid<String>> replier =
        a.engine.spawn(
            (_, replyTo) -> {
              a.see(bob.pid).send(slow);
              replyTo.send("reply");
            });
    blocking = true;
    var reply = bob.submit(_ -> b.see(replier).<String>call(to -> to, FakeNetwork.PATIENCE));
    network.settle();
    assertThat(reply).isNotDone();

    unblock();
    assertThat(network.await(reply)).isEqualTo("reply");
    assertThat(arrivals(bob)).containsExactly(slow);
  }

  @Test
  void aBystandersDeathIsSignalledInTimeAndCostsNoMessage() {
    bob.run(self -> self.monitor(bob.see(amy)));
    bob.run(self -> self.link(bob.see(amy)));
    network.settle();
    blocking = true;
    ann.run(_ -> ann.see(bob).send(slow));
    a.engine.kill(amy.pid);
    network.settle();

    network.advance(SIGNAL_DEADLINE);
    assertThat(arrivals(bob)).containsExactlyInAnyOrder(amy.exit(KILLED), amy.down(KILLED));

    unblock();
    assertThat(arrivals(bob)).containsExactly(slow);
  }

  @Test
  void theSendersDeathIsSignalledInTimeAndNoMessageFollowsIt() {
    bob.run(self -> self.monitor(bob.see(ann)));
    network.settle();
    blocking = true;
    ann.run(_ -> List.of(slow, "after").forEach(ann.see(bob)::send));
    amy.run(_ -> amy.see(bob).send("from amy"));
    a.engine.kill(ann.pid);
    network.settle();

    network.advance(SIGNAL_DEADLINE);
    assertThat(arrivals(bob)).containsExactly(ann.down(NO_CONNECTION), "from amy");

    unblock();
    assertThat(arrivals(bob)).isEmpty();
  }

  @Test
  void aMessageThatIsBeingDecodedWhenTheStreamEndsComesBeforeItsSignalsOrNotAtAll() {
    for (boolean inTime : new boolean[] {true, false}) {
      bob.run(self -> self.monitor(bob.see(ann)));
      blocking = true;
      ann.run(_ -> ann.see(bob).send(slow));
      network.settle();
      wire.cut();
      if (!inTime) {
        network.advance(Duration.ofSeconds(1));
      }
      unblock();

      var down = ann.down(NO_CONNECTION);
      assertThat(arrivals(bob)).isEqualTo(inTime ? List.of(slow, down) : List.of(down));
      wire = network.connect(a, b);
    }
  }

  @Test
  void theNextStreamDoesNotOvertakeTheSignalsOfTheLast() {
    bob.run(self -> self.monitor(bob.see(ann)));
    blocking = true;
    ann.run(_ -> ann.see(bob).send(slow));
    network.settle();

    reconnect();
    ann.run(_ -> ann.see(bob).send("later"));
    network.settle();
    unblock();

    assertThat(arrivals(bob)).containsExactly(ann.down(NO_CONNECTION), "later");
  }

  @Test
  void whatWaitsIsBoundedAndItsLossIsSignalled() {
    ann.run(self -> self.monitor(ann.see(bob)));
    blocking = true;
    ann.run(_ -> ann.see(bob).send(slow));
    Bytes piece = Bytes.copyOf(new byte[1 << 20]);
    long fitting = HeldFrames.MAX_BYTES / piece.length();
    for (int sent = 0; sent <= fitting; sent++) {
      assertThat(ann.take()).isEmpty();
      ann.run(_ -> ann.see(bob).send(piece));
      network.moveAll();
    }
    ann.run(_ -> ann.see(bob).send("after"));

    assertThat(arrivals(ann)).containsExactly(bob.down(NO_CONNECTION));
    assertThat(bob.take()).hasSizeLessThanOrEqualTo(2).endsWith("after");
  }

  @Test
  void aHeavySenderIsSlowedDownWhileDecodingIsBehind() {
    blocking = true;
    ann.run(_ -> ann.see(bob).send(slow));
    network.settle();
    int framesBefore = wire.far().framesSent();
    ann.run(_ -> ann.see(bob).send(Bytes.copyOf(new byte[8 << 20])));
    network.settle();
    assertThat(wire.far().framesSent()).isEqualTo(framesBefore + 1);

    long began = System.nanoTime();
    Bytes allowance = Bytes.copyOf(new byte[256 << 10]);
    ann.run(_ -> Collections.nCopies(21, allowance).forEach(ann.see(ben)::send));
    assertThat(Duration.ofNanos(System.nanoTime() - began)).isGreaterThan(Duration.ofMillis(100));

    unblock();
    assertThat(arrivals(bob)).hasSize(2);
    assertThat(arrivals(ben)).hasSize(21);
  }

  private static void runApplicationCode() {
    THREADS.add(Thread.currentThread());
    if (blocking && Thread.currentThread().isVirtual()) {
      var wait = new Wait();
      BLOCKED.add(wait);
      wait.await(FakeNetwork.PATIENCE.toNanos());
    }
  }
}
