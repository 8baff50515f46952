package dev.troupe.cluster.remote;

import static dev.troupe.process.Reason.KILLED;
import static dev.troupe.process.Reason.NO_CONNECTION;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troupe.cluster.codec.DecodeException;
import dev.troupe.cluster.transport.Warnings;
import dev.troupe.process.InvalidMessageException;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RemoteMessagesTest extends TwoNodes {
  record Twice(int number, Pid<Integer> replyTo) {}

  record Novelty() {}

  @BeforeEach
  void registerTypes() {
    a.cluster.register(Twice.class, Novelty.class);
    b.cluster.register(Twice.class);
  }

  @Test
  void aPidThatTravelsThereAndBackIsTheSamePid() {
    ann.see(bob).send(List.of(ann.pid, ann.see(bob)));
    assertThat(arrivals(bob)).containsExactly(List.of(bob.see(ann), bob.pid));
  }

  @Test
  void aFanOutIsOneFrameForEachNodeAndKeepsItsPlaceInTheOrder() {
    TestNode c = network.start("c");
    FakeNetwork.Wire toC = network.connect(a, c);
    List<Puppet> all =
        IntStream.range(0, 300).mapToObj(i -> new Puppet(List.of(a, b, c).get(i % 3))).toList();
    List<Pid<Object>> pids = all.stream().map(ann::see).toList();
    ann.run(self -> self.sendAll(pids, "first"));
    assertThat(List.of(wire.near().framesSent(), toC.near().framesSent())).containsOnly(1);
    ann.run(self -> pids.forEach(pid -> pid.send("second")));
    ann.run(self -> self.sendAll(pids, "third"));
    assertThat(all)
        .allSatisfy(one -> assertThat(arrivals(one)).containsExactly("first", "second", "third"));
  }

  @Test
  void aFanOutTooWideForOneFrameStillReachesEveryone() {
    Pid<Object> dead = a.cluster.pidOf(b.engine.id(), 1L << 40);
    List<Pid<Object>> pids = new ArrayList<>(Collections.nCopies(100_001, dead));
    pids.set(99_999, ann.see(bob));
    pids.set(100_000, ann.see(bob));
    a.engine.sendAll(pids, "wide");
    assertThat(wire.near().framesSent()).isEqualTo(2);
    assertThat(arrivals(bob)).containsExactly("wide", "wide");
  }

  @Test
  void callsToOneProcessCostOneFrameEachWay() {
    Pid<Twice> doubler = a.see(doubler());
    for (int number = 0; number < 100; number++) {
      assertThat(network.await(ask(doubler, number))).isEqualTo(2 * number);
    }
    assertThat(wire.near().framesSent()).as("requests and one watch").isEqualTo(101);
    assertThat(wire.far().framesSent()).isEqualTo(100);
    network.advance(Duration.ofSeconds(2));
    assertThat(wire.near().framesSent()).as("and at last one unwatch").isEqualTo(102);
  }

  @Test
  void aCallFailsAsSoonAsTheStreamEnds() { // S42
    CompletableFuture<Integer> answer = ask(a.see(doubler()), 1);
    wire.cut();
    assertThatThrownBy(() -> network.await(answer)).hasMessageContaining("NO_CONNECTION");
  }

  @Test
  void aMessageThatCannotBeEncodedFailsInItsSenderWithOrWithoutAStream() {
    for (int round = 0; round < 2; round++) {
      assertThatThrownBy(() -> b.engine.sendAll(List.of(bob.pid, bob.see(ann)), new Novelty()))
          .isInstanceOf(InvalidMessageException.class)
          .hasMessageContaining("not registered");
      assertThat(arrivals(bob)).isEmpty();
      wire.cut();
    }
  }

  @Test
  void anUnreadableMessageIsSignalledToItsTwoEndsAndToNobodyElse() {
    Puppet amy = new Puppet(a);
    Puppet ben = new Puppet(b);
    for (Puppet[] pair : new Puppet[][] {{ann, bob}, {bob, ann}, {amy, bob}, {ben, ann}}) {
      pair[0].run(self -> self.monitor(pair[0].see(pair[1])));
      pair[0].run(self -> self.link(pair[0].see(pair[1])));
    }
    ann.run(_ -> List.of("before", new Novelty(), "after").forEach(ann.see(bob)::send));

    assertThat(arrivals(bob))
        .containsExactly("before", ann.exit(NO_CONNECTION), ann.down(NO_CONNECTION), "after");
    assertThat(arrivals(ann)).containsExactly(bob.exit(NO_CONNECTION), bob.down(NO_CONNECTION));
    assertThat(arrivals(amy)).isEmpty();
    assertThat(arrivals(ben)).isEmpty();

    b.engine.kill(bob.pid);
    assertThat(arrivals(amy)).containsExactly(bob.exit(KILLED), bob.down(KILLED));
    assertThat(arrivals(ann)).isEmpty();
  }

  @Test
  void bothNodesLogTheNameOfATypeThatIsNotRegistered() {
    try (var warnings = new Warnings()) {
      ann.run(_ -> ann.see(bob).send(new Novelty()));
      network.settle();

      assertThat(warnings.all())
          .filteredOn(line -> line.contains(Novelty.class.getName()))
          .hasSize(2);
    }
  }

  @Test
  void anUnreadableReplyFailsItsCallAtOnce() {
    Pid<Pid<Object>> replier = a.engine.spawn((_, replyTo) -> replyTo.send(new Novelty()));
    var call =
        bob.submit(_ -> b.see(replier).<Object>call(replyTo -> replyTo, FakeNetwork.PATIENCE));
    assertThatThrownBy(() -> network.await(call)).hasMessageContaining("NO_CONNECTION");
  }

  @Test
  void aDamagedFrameIsRefusedOrTakenButBreaksNothing() {
    ann.run(self -> self.link(ann.see(bob)));
    ann.run(self -> self.monitor(ann.see(bob)));
    ann.run(self -> self.unlink(ann.see(bob)));
    ann.run(self -> self.exit(ann.see(bob), new Reason.Failed("why")));
    ann.see(bob).offer(List.of("text", ann.pid));
    List<byte[]> frames = Stream.generate(wire.near()::take).takeWhile(Objects::nonNull).toList();
    SplittableRandom random = new SplittableRandom(1);
    int refused = 0;
    for (int round = 0; round < 50_000; round++) {
      byte[] whole = frames.get(random.nextInt(frames.size()));
      byte[] frame = Arrays.copyOf(whole, whole.length + random.nextInt(-1, 2));
      frame[random.nextInt(frame.length)] = (byte) random.nextInt();
      try {
        wire.far().receiver.onFrame(frame, 0, frame.length);
      } catch (DecodeException _) {
        refused++;
      }
    }
    assertThat(refused).isBetween(1_000, 49_000);
    reconnect();
    assertThat(network.await(ask(a.see(doubler()), 4))).isEqualTo(8);
  }

  @Test
  void aKillWithoutAReasonIsRefusedAndLeavesItsTargetWorking() {
    a.engine.kill(ann.see(bob));
    byte[] whole = Objects.requireNonNull(wire.near().take());
    int reason = a.cluster.codec().encode(KILLED).length;
    String bytes = new String(whole, ISO_8859_1);
    int at = bytes.indexOf(new String(a.cluster.codec().encode(KILLED), ISO_8859_1));
    byte[] frame =
        (bytes.substring(0, at) + "\0" + bytes.substring(at + reason)).getBytes(ISO_8859_1);
    ByteBuffer.wrap(frame).putInt(frame.length - Integer.BYTES);

    assertThatThrownBy(() -> wire.far().receiver.onFrame(frame, 0, frame.length))
        .isInstanceOf(DecodeException.class);
    ann.see(bob).send("still there");
    assertThat(arrivals(bob)).containsExactly("still there");
  }

  private Pid<Twice> doubler() {
    return b.engine.spawn((_, request) -> request.replyTo().send(2 * request.number()));
  }

  private static CompletableFuture<Integer> ask(Pid<Twice> doubler, int number) {
    return doubler.ask(replyTo -> new Twice(number, replyTo), FakeNetwork.PATIENCE);
  }
}
