package dev.troupe.cluster.stream;

import dev.troupe.cluster.protocol.Lane;
import dev.troupe.cluster.view.Member;
import org.jspecify.annotations.Nullable;

/** One connection, from the dial through the handshake to carrying a stream. */
final class Carrier implements Connection.Listener, RecordReader.Sink {
  /** Decides what becomes of connections that carry no stream yet. */
  interface Reception {
    void onConnected(Carrier carrier);

    void onHello(Carrier carrier, StreamControl.Hello hello);

    void onReady(Carrier carrier, Member peer);

    void onAttach(Carrier carrier, Member peer, StreamControl.Attach attach);

    void onRefused(Carrier carrier, StreamControl.Refuse refusal);

    void turnAway(Carrier carrier, String reason);

    /** See {@link Connection#hasBeenPoor}. This one may carry a stream. */
    default void onPoor(Carrier carrier) {}
  }

  private final Connection connection;
  private final Reception reception;
  private final RecordReader reader = new RecordReader(this);
  private final boolean dialed;
  private final long createdAt;
  private Runnable whenConnected = () -> {};
  private boolean connected;
  private boolean closed;
  private boolean refused;
  private @Nullable Member peer;
  private long peersFounding;
  private @Nullable OpenStream stream;

  Carrier(Connection connection, Reception reception, boolean dialed, long now) {
    this.connection = connection;
    this.reception = reception;
    this.dialed = dialed;
    this.createdAt = now;
  }

  @Override
  public void onConnected() {
    if (!closed) {
      connected = true;
      whenConnected.run();
      connection.write(WireFormat.PREAMBLE, 0, WireFormat.PREAMBLE.length);
      reception.onConnected(this);
    }
  }

  @Override
  public void onBytes(byte[] bytes, int offset, int length) {
    if (!closed && stream != null) {
      stream.onHeard();
    }
    try {
      reader.read(bytes, offset, length);
    } catch (MalformedException malformed) {
      String reason = String.valueOf(malformed.getMessage());
      if (stream == null) {
        reception.turnAway(this, reason);
      } else {
        stream.finish(new StreamEnding(StreamEnding.Cause.UNDECODABLE, reason));
      }
    }
  }

  @Override
  public void onClosed(String why) {
    closed = true;
  }

  @Override
  public void onRefused() {
    refused = true;
  }

  @Override
  public void onControl(StreamControl control) {
    switch (control) {
      case StreamControl.Status status when stream != null -> stream.onStatus(status);
      case StreamControl.Warning _ when stream != null -> stream.onWarning();
      case StreamControl.End end when stream != null -> stream.onEndedByPeer(end);
      case StreamControl.Refuse refusal -> {
        reception.onRefused(this, refusal);
        if (stream != null) {
          stream.onEndedByPeer(refusal.reason());
        }
        close();
      }
      case StreamControl.Hello hello when peer == null -> {
        peer = hello.member();
        peersFounding = hello.founding();
        reception.onHello(this, hello);
      }
      case StreamControl.Ready _ when peer != null && stream == null ->
          reception.onReady(this, peer);
      case StreamControl.Attach attach when peer != null && stream == null ->
          reception.onAttach(this, peer, attach);
      default ->
          throw new MalformedException(
              "it sent " + control.getClass().getSimpleName() + " out of turn");
    }
  }

  @Override
  public void onSegment(Lane lane, long position, byte[] bytes, int offset, int length) {
    if (stream == null) {
      throw new MalformedException("it sent data before the handshake was complete");
    }
    stream.onSegment(lane, position, bytes, offset, length);
  }

  void whenConnected(Runnable task) {
    whenConnected = task;
  }

  void carry(OpenStream carried) {
    stream = carried;
  }

  void write(StreamControl control) {
    byte[] record = WireFormat.encode(control);
    connection.write(record, 0, record.length);
  }

  void writeSegment(Lane lane, long position, byte[] bytes, int offset, int length) {
    byte[] header = WireFormat.segmentHeader(lane, position, length);
    connection.write(header, 0, header.length);
    connection.write(bytes, offset, length);
  }

  void flush() {
    connection.flush();
  }

  void send(StreamControl control) {
    write(control);
    flush();
  }

  void closeWith(StreamControl lastWords) {
    if (connected && !closed) {
      send(lastWords);
    }
    close();
  }

  void close() {
    if (!closed) {
      closed = true;
      checkQuality();
      connection.close();
    }
  }

  @Override
  public boolean isClosed() {
    return closed;
  }

  boolean isConnected() {
    return connected;
  }

  /** See {@link Connection.Listener#onRefused}. */
  boolean wasRefused() {
    return refused;
  }

  /** A poor connection is soon replaced, so this is also asked of each as it closes. */
  void checkQuality() {
    if (connection.hasBeenPoor()) {
      reception.onPoor(this);
    }
  }

  Connection connection() {
    return connection;
  }

  boolean isDialed() {
    return dialed;
  }

  /** Who has said hello on it. */
  @Nullable Member peer() {
    return peer;
  }

  /** See {@link StreamControl.Hello}. It is 0 before the hello too. */
  long peersFounding() {
    return peersFounding;
  }

  /** See {@link Connection#resolved}. */
  String resolved() {
    return connection.resolved();
  }

  boolean isGreeted() {
    return peer != null;
  }

  /** Whether it is still on its way to carrying a stream. */
  boolean isPending() {
    return !closed && stream == null;
  }

  long age(long now) {
    return now - createdAt;
  }

  /** For the log. */
  String describe() {
    return peer == null ? connection.remote() : peer.id() + " at " + connection.remote();
  }
}
