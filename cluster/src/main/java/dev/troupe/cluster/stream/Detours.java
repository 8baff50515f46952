package dev.troupe.cluster.stream;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.troupe.cluster.protocol.Lane;
import dev.troupe.process.NodeId;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Connects two members whose link is cut through a third. A detour is a {@link Connection} like any
 * other, with the same handshake, whose bytes travel as frames on the two streams of the third
 * node. That node keeps nothing. The stream moves to a direct connection as soon as there is one.
 *
 * <p>Invariant: a detour delivers a prefix of what was written. A frame is lost only if one of the
 * two streams ends, and each end of a detour closes with the stream that it began on.
 */
final class Detours {
  /** A frame is one of these, the detour's id, the names of its sender and receiver, and bytes. */
  private enum Kind {
    OPEN,
    DATA,
    CLOSE
  }

  private record Key(String peer, long id) {}

  private final NodeId self;
  private final Network network;
  private final OpenStreams streams;
  private final BiFunction<Connection, Boolean, Connection.Listener> begin;

  /** For each member that has no stream, when to look for a way to it. */
  private final Map<String, Long> due = new HashMap<>();

  private final Map<String, Integer> tries = new HashMap<>();
  private long opened;

  /** {@code begin} is given each new connection, and whether this node has dialed it. */
  Detours(
      NodeId self,
      Network network,
      OpenStreams streams,
      BiFunction<Connection, Boolean, Connection.Listener> begin) {
    this.self = self;
    this.network = network;
    this.streams = streams;
    this.begin = begin;
    streams.serve(Channel.DETOURS, Neighbour::new);
  }

  /** Of two members, the one with the lesser name tries its neighbours in turn. */
  void tick(Set<String> members, long now) {
    due.keySet().removeIf(name -> streams.get(name) != null || !members.contains(name));
    tries.keySet().retainAll(members);
    for (String name : members) {
      if (self.name().compareTo(name) < 0
          && streams.get(name) == null
          && now - due.computeIfAbsent(name, _ -> now + Timing.DETOUR) >= 0) {
        due.put(name, now + Timing.REDIAL);
        open(name);
      }
    }
  }

  /** The node through which a connection leads, if it is a detour. */
  static Optional<NodeId> bridgeOf(Connection connection) {
    return connection instanceof Detour detour
        ? Optional.of(detour.via.stream.peer().id())
        : Optional.empty();
  }

  private void open(String peer) {
    List<OpenStream> ways = streams.all().stream().filter(this::isDirect).toList();
    // Pairs begin at different neighbours, so that none carries them all.
    int turn = tries.merge(peer, 1, Integer::sum) + Objects.hash(self.name(), peer);
    if (!ways.isEmpty()
        && ways.get(Math.floorMod(turn, ways.size())).receiver(Channel.DETOURS)
            instanceof Neighbour via) {
      var key = new Key(peer, self.incarnation() + ++opened);
      via.send(frame(Kind.OPEN, key.id, self.name(), peer));
      via.add(key, true);
    }
  }

  private boolean isDirect(OpenStream stream) {
    return stream.isHealthy(network.nanoTime()) && !stream.isDetoured();
  }

  private static byte[] frame(Kind kind, long id, String from, String to) {
    byte[] sender = from.getBytes(UTF_8);
    byte[] receiver = to.getBytes(UTF_8);
    return ByteBuffer.allocate(1 + Long.BYTES + 2 * Short.BYTES + sender.length + receiver.length)
        .put((byte) kind.ordinal())
        .putLong(id)
        .putShort((short) sender.length)
        .put(sender)
        .putShort((short) receiver.length)
        .put(receiver)
        .array();
  }

  private static String readName(ByteBuffer in) {
    byte[] name = new byte[Short.toUnsignedInt(in.getShort())];
    in.get(name);
    return new String(name, UTF_8);
  }

  /** One stream, and the detours that end at this node and lead through it. */
  private final class Neighbour implements Receiver {
    private final Stream stream;
    private final Map<Key, Detour> detours = new LinkedHashMap<>();

    Neighbour(Stream stream) {
      this.stream = stream;
    }

    @Override
    public void onFrame(byte[] bytes, int offset, int length) {
      ByteBuffer in = ByteBuffer.wrap(bytes, offset, length);
      Kind kind = Kind.values()[in.get()];
      long id = in.getLong();
      var key = new Key(readName(in), id);
      String to = readName(in);
      boolean endsHere = to.equals(self.name());
      if (!endsHere && streams.get(to) instanceof OpenStream next && !next.isDetoured()) {
        next.send(Lane.LIVE, Channel.DETOURS, bytes, offset, length);
      } else if (endsHere && kind == Kind.OPEN) {
        add(key, false);
      } else if (endsHere && detours.get(key) instanceof Detour detour) {
        if (kind == Kind.DATA) {
          byte[] data = Arrays.copyOfRange(bytes, in.position(), in.limit());
          detour.tell(listener -> listener.onBytes(data, 0, data.length));
        } else {
          detour.forget();
        }
      } else if (kind != Kind.CLOSE) {
        send(frame(Kind.CLOSE, id, to, key.peer));
      }
    }

    @Override
    public void onEnded(StreamEnding ending) {
      List.copyOf(detours.values()).forEach(Detour::forget);
    }

    void add(Key key, boolean dialed) {
      var detour = new Detour(this, key);
      detours.put(key, detour);
      detour.listener = begin.apply(detour, dialed);
      detour.tell(Connection.Listener::onConnected);
    }

    void send(byte[] frame) {
      stream.send(Lane.LIVE, Channel.DETOURS, frame, 0, frame.length);
    }
  }

  private final class Detour implements Connection {
    private final Neighbour via;
    private final Key key;
    private final byte[] header;
    private final ByteArrayOutputStream unflushed = new ByteArrayOutputStream();
    private @Nullable Listener listener;

    Detour(Neighbour via, Key key) {
      this.via = via;
      this.key = key;
      header = frame(Kind.DATA, key.id, self.name(), key.peer);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      if (unflushed.size() == 0) {
        unflushed.writeBytes(header);
      }
      unflushed.write(bytes, offset, length);
    }

    @Override
    public void flush() {
      if (unflushed.size() > 0 && via.detours.get(key) == this) {
        via.send(unflushed.toByteArray());
      }
      unflushed.reset();
    }

    @Override
    public void close() {
      if (forget()) {
        via.send(frame(Kind.CLOSE, key.id, self.name(), key.peer));
      }
    }

    @Override
    public boolean isDetour() {
      return true;
    }

    @Override
    public String remote() {
      return key.peer + " by way of " + via.stream.peer().name();
    }

    boolean forget() {
      boolean wasOpen = via.detours.remove(key, this);
      if (wasOpen) {
        tell(listener -> listener.onClosed("the detour has closed"));
      }
      return wasOpen;
    }

    /** Each call of a listener is a step of its own. */
    void tell(Consumer<Listener> event) {
      network.execute(() -> event.accept(Objects.requireNonNull(listener)));
    }
  }
}
