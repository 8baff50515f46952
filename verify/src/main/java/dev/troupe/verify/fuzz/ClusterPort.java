package dev.troupe.verify.fuzz;

import static dev.troupe.cluster.simulation.Violation.check;
import static dev.troupe.verify.fuzz.Client.bytes;

import dev.troupe.cluster.codec.Output;
import dev.troupe.cluster.membership.MembershipMessage;
import dev.troupe.cluster.protocol.Lane;
import dev.troupe.cluster.remote.RemoteProcesses;
import dev.troupe.cluster.security.CertificateAuthority;
import dev.troupe.cluster.stream.Connection;
import dev.troupe.cluster.stream.StreamManager;
import dev.troupe.cluster.stream.StreamSettings;
import dev.troupe.cluster.transport.Transport;
import dev.troupe.cluster.view.Address;
import dev.troupe.cluster.view.Member;
import dev.troupe.names.wire.NamesMessage;
import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;
import dev.troupe.process.runtime.Engine;
import dev.troupe.process.runtime.EngineSettings;
import dev.troupe.process.time.ManualClock;
import dev.troupe.state.message.StateMessage;
import dev.troupe.verify.flood.Flooder;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * The cluster's port. A stranger gets no further than TLS, so that is fed through a real socket.
 * Behind it, a peer's bytes go to the real streams, codec and remote processes, in memory.
 *
 * <p>The messages of membership, state and names are decoded but not obeyed. Nodes trust each
 * other, so one that tells well-formed lies may break those protocols.
 */
final class ClusterPort implements Port {
  /** As the newest that a hello offers, so that it is taken whatever the node speaks. */
  private static final int ANY_VERSION = Integer.MAX_VALUE;

  /** The input is all that comes on a connection without TLS. */
  private static final int PLAINTEXT = 0;

  /** The input follows a valid handshake. */
  private static final int RECORDS = 1;

  /** The input is frames for the processes, each after its length in two bytes. */
  private static final int FRAMES = 2;

  /** The input is one encoded message, for a live process. */
  private static final int MESSAGE = 3;

  /** The input is all that a stranger sends to a port with TLS. */
  private static final int TLS = 4;

  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final Address ANY_PORT = new Address("127.0.0.1", 0);
  private static final Member SELF = new Member(new NodeId("node", 1), ANY_PORT, "zone");
  private static final int INPUTS_FOR_ONE_NODE = 20_000;

  private final Transport secured;
  private Node node = new Node();

  /** It is replaced when its process has been ended, as a peer may, so that its number stays. */
  private static final class Node {
    final ManualClock clock = new ManualClock();
    final Engine engine = Engine.start(EngineSettings.of(SELF.id()).withWorkers(1), clock);
    final MemoryNetwork network = new MemoryNetwork();
    final StreamManager streamManager =
        new StreamManager(StreamSettings.of("cluster", SELF), network);
    final RemoteProcesses remote = new RemoteProcesses(engine, streamManager, () -> null);
    final AtomicLong handled = new AtomicLong();
    final Pid<Object> process = engine.spawn((_, _) -> handled.incrementAndGet());
    int inputs;

    Node() {
      remote.register(Samples.Plain.class, Samples.Checked.class);
      remote.register(MembershipMessage.class, StateMessage.class, NamesMessage.class);
      streamManager.start();
    }

    /** The bytes come in two pieces. Afterwards every deadline passes, so nothing may be left. */
    void connect(byte[] bytes) {
      Connection.Listener listener = streamManager.accept(network);
      listener.onConnected();
      int cut = bytes.length == 0 ? 0 : (bytes[bytes.length - 1] & 0xFF) * bytes.length / 256;
      listener.onBytes(bytes, 0, cut);
      listener.onBytes(bytes, cut, bytes.length - cut);
      network.pass(Duration.ofMillis(50));
      rest();
      listener.onClosed("the input has ended");
      network.pass(Duration.ofSeconds(11));
      clock.advance(Duration.ofSeconds(3), this::rest);
      check(remote.reachable().isEmpty(), "a stream has outlived its connection");
    }

    private void rest() {
      check(engine.awaitQuiet(PATIENCE), "the workers do not come to rest");
    }
  }

  ClusterPort(Path folder) throws IOException {
    var tls = CertificateAuthority.create(folder, "cluster").issue("node", folder);
    secured = new Transport(StreamSettings.of("cluster", SELF), ANY_PORT, tls);
    secured.start();
  }

  @Override
  public List<byte[]> seeds() {
    var samples = new Samples(node.process);
    var seeds = new ArrayList<byte[]>();
    byte[] checked = messageFrame(node.remote.codec().encode(samples.builtIn().getLast()));
    byte[] text = messageFrame(node.remote.codec().encode("text"));
    for (Object control : samples.of(remoteType("SessionControl")).toList()) {
      byte[] frame = withLength(node.remote.codec().encode(control), Integer.BYTES);
      seeds.add(
          Port.input(
              FRAMES, join(withLength(checked, 2), withLength(frame, 2), withLength(text, 2))));
    }
    Stream.concat(
            samples.builtIn().stream(),
            Stream.of(
                    remoteType("SpawnMessage"),
                    MembershipMessage.class,
                    StateMessage.class,
                    NamesMessage.class)
                .flatMap(samples::of))
        .forEach(message -> seeds.add(Port.input(MESSAGE, node.remote.codec().encode(message))));
    byte[] records = join(segment(text, 0), status(), record(5, withLength(bytes("bye"), 2)));
    seeds.add(Port.input(RECORDS, records));
    seeds.add(Port.input(PLAINTEXT, join(handshake("peer"), records)));
    byte[] attach = record(4, ByteBuffer.allocate(16).putLong(1).putLong(1).array());
    seeds.add(Port.input(PLAINTEXT, join(hello("ahead"), attach, status(), records)));
    seeds.add(Port.input(TLS, Flooder.clientHello()));
    return seeds;
  }

  @Override
  public void feed(int mode, byte[] bytes) throws IOException {
    if (!node.engine.isAlive(node.process) || ++node.inputs > INPUTS_FOR_ONE_NODE) {
      node.engine.close();
      node = new Node();
    }
    switch (mode) {
      case RECORDS -> node.connect(join(handshake("peer"), bytes));
      case FRAMES -> node.connect(join(handshake("peer"), segments(bytes)));
      case MESSAGE -> node.connect(join(handshake("peer"), segment(messageFrame(bytes), 0)));
      case TLS -> {
        Address address = secured.streams().self().address();
        try (var client = new Client(address.host(), address.port())) {
          client.send(bytes).finish();
        }
      }
      default -> node.connect(bytes);
    }
  }

  @Override
  public void checkHealth() throws IOException {
    feed(PLAINTEXT, new byte[0]);
    Node checked = node;
    long before = checked.handled.get();
    checked.connect(
        join(handshake("peer"), segment(messageFrame(checked.remote.codec().encode("text")), 0)));
    check(checked.handled.get() == before + 1, "a valid peer's message has not arrived");
  }

  @Override
  public void close() {
    node.engine.close();
    secured.close();
  }

  private byte[] messageFrame(byte[] value) {
    var frame = new Output().writeInt(value.length);
    return frame
        .write(value, 0, value.length)
        .writeVarint(7)
        .writeVarint(node.process.number())
        .toArray();
  }

  private static byte[] segments(byte[] frames) {
    var all = new ByteArrayOutputStream();
    long position = 0;
    for (int at = 0; at + 2 <= frames.length; ) {
      int end = Math.min(frames.length, at + 2 + ByteBuffer.wrap(frames).getChar(at));
      all.writeBytes(segment(Arrays.copyOfRange(frames, at + 2, end), position));
      position += 5 + end - (at + 2);
      at = end;
    }
    return all.toByteArray();
  }

  // What follows spells out stream.WireFormat, as another implementation of a peer would.

  /** A frame on the live lane, for the channel of the processes. */
  private static byte[] segment(byte[] frame, long position) {
    var body =
        ByteBuffer.allocate(14 + frame.length).put((byte) Lane.LIVE.ordinal()).putLong(position);
    return record(0, body.putInt(frame.length).put((byte) 0).put(frame).array());
  }

  /** That of a peer whose name sorts after the node's, so that the node leads. */
  private static byte[] handshake(String name) {
    return join(hello(name), record(3, new byte[0]), status());
  }

  private static byte[] hello(String name) {
    var body = new ByteArrayOutputStream();
    body.writeBytes(
        ByteBuffer.allocate(20).putInt(1).putInt(ANY_VERSION).putLong(2).putInt(7400).array());
    Stream.of("cluster", name, "zone", "host")
        .forEach(it -> body.writeBytes(withLength(bytes(it), 2)));
    return join(bytes("TROUPE\r\n"), record(2, body.toByteArray()));
  }

  private static byte[] status() {
    int numbers = 3 + Lane.values().length;
    return record(1, ByteBuffer.allocate(numbers * Long.BYTES).putLong(1).putLong(1).array());
  }

  private static byte[] record(int type, byte[] body) {
    return join(new byte[] {(byte) type}, withLength(body, Integer.BYTES));
  }

  private static byte[] withLength(byte[] bytes, int lengthBytes) {
    byte[] length = ByteBuffer.allocate(Integer.BYTES).putInt(bytes.length).array();
    return join(Arrays.copyOfRange(length, Integer.BYTES - lengthBytes, Integer.BYTES), bytes);
  }

  private static byte[] join(byte[]... parts) {
    var all = new ByteArrayOutputStream();
    Arrays.stream(parts).forEach(all::writeBytes);
    return all.toByteArray();
  }

  /** These types are not public. */
  private static Class<?> remoteType(String name) {
    try {
      return Class.forName(RemoteProcesses.class.getPackageName() + "." + name);
    } catch (ClassNotFoundException missing) {
      throw new IllegalStateException(missing);
    }
  }
}
