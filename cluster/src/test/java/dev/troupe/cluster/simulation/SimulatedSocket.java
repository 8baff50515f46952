package dev.troupe.cluster.simulation;

import dev.troupe.cluster.stream.Connection;
import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One end of a TCP connection. A lost packet holds up those behind it, and is sent again after
 * Linux's doubling delays. As in a kernel, all this goes on while the node is paused.
 */
final class SimulatedSocket implements Connection {
  private static final long FIRST_RETRANSMISSION = 200_000_000;
  private static final long FIRST_CONNECT_RETRY = 1_000_000_000;
  private static final long GIVE_UP = 120_000_000_000L;
  private static final byte[] END = new byte[0];

  private final Simulation simulation;
  private final SimulatedNode node;
  private final Machine remote;
  private final ByteArrayOutputStream unflushed = new ByteArrayOutputStream();
  private final ArrayDeque<byte[]> unsent = new ArrayDeque<>();
  private @Nullable SimulatedSocket peer;
  private @Nullable Listener listener;
  private long lastArrival;

  /** By its owner, who hears nothing more. What was flushed is still sent. */
  private boolean closed;

  /** By a reset, which also drops what was not yet sent. */
  private boolean broken;

  SimulatedSocket(Simulation simulation, SimulatedNode node, Machine remote) {
    this.simulation = simulation;
    this.node = node;
    this.remote = remote;
    node.tcp.sockets.add(this);
  }

  void connect(Listener listener) {
    this.listener = listener;
    knock(FIRST_CONNECT_RETRY);
  }

  private void knock(long retryAfter) {
    if (closed || broken || !node.isRunning()) {
      return;
    }
    long there = simulation.network().transit(node.machine(), remote);
    long back = simulation.network().transit(remote, node.machine());
    if (there == Network.LOST || back == Network.LOST || !remote.hasPower()) {
      simulation.timeline.after(retryAfter, () -> knock(2 * retryAfter));
    } else {
      simulation.timeline.after(there + back, this::establish);
    }
  }

  private void establish() {
    if (closed || broken || !node.isRunning()) {
      return;
    }
    if (!remote.isRunning()) {
      tell(() -> listener().onRefused());
      fail("connection refused");
      return;
    }
    SimulatedNode acceptor = remote.node();
    var accepted = new SimulatedSocket(simulation, acceptor, node.machine());
    accepted.peer = this;
    peer = accepted;
    acceptor.tcp.execute(() -> accepted.listener = acceptor.tcp.streamManager.accept(accepted));
    accepted.tell(() -> accepted.listener().onConnected());
    tell(() -> listener().onConnected());
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    node.bytesSent += length;
    unflushed.write(bytes, offset, length);
  }

  @Override
  public void flush() {
    if (unflushed.size() > 0 && !closed) {
      enqueue(unflushed.toByteArray());
    }
    unflushed.reset();
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      node.tcp.sockets.remove(this);
      if (peer != null) {
        enqueue(END);
      }
    }
  }

  @Override
  public String remote() {
    return remote.address().toString();
  }

  /** Breaks this end, and sends the other a reset, which may be lost. */
  void abort() {
    fail("connection aborted");
    sendReset();
  }

  private void enqueue(byte[] packet) {
    unsent.add(packet);
    if (unsent.size() == 1) {
      transmit(FIRST_RETRANSMISSION);
    }
  }

  private void transmit(long retryAfter) {
    long backoff = retryAfter;
    while (!unsent.isEmpty() && !broken && node.isRunning()) {
      long transit = simulation.network().transit(node.machine(), remote);
      if (transit == Network.LOST || !remote.hasPower()) {
        long next = 2 * backoff;
        simulation.timeline.after(backoff, next > GIVE_UP ? this::abort : () -> transmit(next));
        return;
      }
      byte[] packet = unsent.remove();
      SimulatedSocket receiver = Objects.requireNonNull(peer);
      lastArrival = Math.max(lastArrival, simulation.now() + transit) + packet.length;
      simulation.timeline.after(lastArrival - simulation.now(), () -> receiver.receive(packet));
      backoff = FIRST_RETRANSMISSION;
    }
  }

  private void receive(byte[] packet) {
    if (packet == END) {
      fail("closed by the other end");
    } else if (closed || broken || !node.isRunning()) {
      sendReset();
    } else {
      int cut =
          simulation.random().nextInt(10) == 0 ? simulation.random().nextInt(packet.length) : 0;
      deliver(packet, 0, cut);
      deliver(packet, cut, packet.length);
    }
  }

  private void deliver(byte[] packet, int from, int to) {
    if (from < to) {
      tell(
          () -> {
            listener().onBytes(packet, from, to - from);
            // A real buffer is reused, so whoever kept it must not get away with that.
            Arrays.fill(packet, from, to, (byte) 0x55);
          });
    }
  }

  private void sendReset() {
    SimulatedSocket other = peer;
    long transit = simulation.network().transit(node.machine(), remote);
    if (other != null && transit != Network.LOST && node.machine().hasPower()) {
      simulation.timeline.after(transit, () -> other.fail("connection reset"));
    }
  }

  private void fail(String why) {
    if (!broken) {
      broken = true;
      node.tcp.sockets.remove(this);
      tell(() -> listener().onClosed(why));
    }
  }

  private void tell(Runnable event) {
    node.tcp.execute(
        () -> {
          if (!closed) {
            event.run();
          }
        });
  }

  private Listener listener() {
    return Objects.requireNonNull(listener);
  }
}
