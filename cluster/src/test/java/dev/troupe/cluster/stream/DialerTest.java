package dev.troupe.cluster.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.view.Address;
import dev.troupe.cluster.view.Member;
import dev.troupe.process.NodeId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** A seed stands for the nodes b and c. */
class DialerTest {
  private final Set<String> reached = new HashSet<>();
  private final List<String> handshakes = new ArrayList<>();
  private final Dialer dialer =
      new Dialer(
          new Seeds(),
          connection -> new Carrier(connection, new Greeter(), true, 0),
          node -> reached.contains(node.name()));
  private long now;

  /** Otherwise each search of each node would cost a handshake with all nodes. */
  @Test
  void anAddressIsSkippedOnlyWhileTheNodeThatWasFoundThereIsReached() {
    reached.add("b");
    assertThat(dial()).containsExactly("b", "c");
    assertThat(dial()).containsExactly("c");

    reached.clear();
    assertThat(dial()).containsExactly("b", "c");
  }

  private List<String> dial() {
    handshakes.clear();
    now += 10 * Timing.DIAL;
    dialer.dial(new Address("seeds", 1), Timing.REDIAL, now);
    dialer.forgetFinished(now);
    return handshakes;
  }

  private record Wire(String remote) implements Connection {
    @Override
    public void write(byte[] bytes, int offset, int length) {}

    @Override
    public void flush() {}

    @Override
    public void close() {}
  }

  private static final class Seeds implements Network {
    @Override
    public long nanoTime() {
      return 0;
    }

    @Override
    public void execute(Runnable task) {}

    @Override
    public void schedule(long delayNanos, Runnable task) {}

    @Override
    public void connect(Address address, Function<Connection, Connection.Listener> dialing) {
      List.of(dialing.apply(new Wire("b")), dialing.apply(new Wire("c")))
          .forEach(Connection.Listener::onConnected);
    }
  }

  /** Each connection is answered by the node that it leads to, and then closed. */
  private final class Greeter implements Carrier.Reception {
    @Override
    public void onConnected(Carrier carrier) {
      String name = carrier.resolved();
      var node = new Member(new NodeId(name, 1), new Address(name, 1), "zone");
      carrier.onControl(new StreamControl.Hello(1, 1, "test", node));
    }

    @Override
    public void onHello(Carrier carrier, StreamControl.Hello hello) {
      handshakes.add(hello.member().name());
      carrier.close();
    }

    @Override
    public void onReady(Carrier carrier, Member peer) {}

    @Override
    public void onAttach(Carrier carrier, Member peer, StreamControl.Attach attach) {}

    @Override
    public void onRefused(Carrier carrier, StreamControl.Refuse refusal) {}

    @Override
    public void turnAway(Carrier carrier, String reason) {}
  }
}
