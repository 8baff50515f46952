package dev.troupe.cluster.stream;

import dev.troupe.cluster.view.Address;
import dev.troupe.cluster.view.Member;
import dev.troupe.process.NodeId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Stream managers on virtual time and a toy TCP, which cuts bytes anywhere, has a speed, and backs
 * off during a cut as Linux does.
 */
final class ToyWorld {
  static final long MILLISECOND = Timing.MILLISECOND;

  private record Event(long time, long order, Runnable action) {}

  private record Route(Address from, Address to) {}

  final SplittableRandom random;
  final List<Node> nodes = new ArrayList<>();
  long bytesPerSecond = 100_000_000;
  long latency = MILLISECOND / 2;
  UnaryOperator<StreamSettings> settings = UnaryOperator.identity();

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::time).thenComparingLong(Event::order));
  private final Set<Route> cuts = new HashSet<>();
  private final List<Socket> sockets = new ArrayList<>();
  private long now;
  private long order;

  ToyWorld(long seed) {
    random = new SplittableRandom(seed);
  }

  Node start(String name) {
    return start(name, new Address(name, 1));
  }

  Node start(String name, Address address) {
    return start(name, address, Channel.PROCESSES, _ -> {});
  }

  /** A node whose channel for processes is left to {@code serve}, and not to its recorder. */
  Node start(String name, Consumer<Streams> serve) {
    return start(name, new Address(name, 1), Channel.PROTOCOLS, serve);
  }

  private Node start(String name, Address address, Channel recorded, Consumer<Streams> serve) {
    var node = new Node(new Member(new NodeId(name, nodes.size()), address, "zone"), recorded);
    nodes.add(node);
    serve.accept(node.board);
    node.board.start();
    return node;
  }

  long millis() {
    return now / MILLISECOND;
  }

  void run(long millis) {
    runUntil(() -> false, millis);
  }

  /** Returns whether the condition came true in time. */
  boolean runUntil(BooleanSupplier condition, long millis) {
    long end = now + millis * MILLISECOND;
    while (!condition.getAsBoolean()) {
      if (events.isEmpty() || events.element().time() > end) {
        now = end;
        return false;
      }
      Event event = events.remove();
      now = event.time();
      event.action().run();
    }
    return true;
  }

  void cutOneWay(Node from, Node to) {
    cuts.add(new Route(from.address(), to.address()));
  }

  void cut(Node one, Node other) {
    cutOneWay(one, other);
    cutOneWay(other, one);
  }

  void heal() {
    cuts.clear();
  }

  /** Breaks a node's connections, and drops what is under way on them. */
  void reset(Node node) {
    for (Socket socket : sockets) {
      if (socket.owner == node && socket.other != null) {
        socket.onReset();
        socket.other.onReset();
      }
    }
  }

  /** A connection to a node from a test, which speaks for itself. */
  Connection connectAsStranger(Node to, Connection.Listener listener) {
    var stranger =
        new Node(new Member(new NodeId("?", -1), new Address("?", 1), "zone"), Channel.PROCESSES);
    stranger.connect(to.address(), _ -> listener);
    return sockets.getLast();
  }

  long connectionsDialed() {
    return sockets.stream().filter(socket -> socket.dialed).count();
  }

  long connectionsAccepted() {
    return sockets.size() - connectionsDialed();
  }

  private void after(long delay, Runnable action) {
    events.add(new Event(now + delay, order++, action));
  }

  /** One start of one node. */
  final class Node implements Network {
    final Member member;
    final StreamManager board;
    final Recorder recorder;
    private final long clockOffset = random.nextLong();
    private final ArrayDeque<Runnable> postponed = new ArrayDeque<>();
    private boolean paused;
    private boolean hasPower = true;
    boolean dead;
    boolean isShortOfCores;

    private Node(Member member, Channel recorded) {
      this.member = member;
      board = new StreamManager(settings.apply(StreamSettings.of("test", member)), this);
      recorder = new Recorder(board, recorded);
    }

    @Override
    public boolean isShortOfCores() {
      return isShortOfCores;
    }

    Address address() {
      return member.address();
    }

    void keep(Node... others) {
      board.keepOpen(1, Arrays.stream(others).map(other -> other.member).toList());
    }

    /** The newest stream to the other's name. */
    Recorder.End to(Node other) {
      return recorder.to(other.member.name()).getLast();
    }

    boolean reaches(Node other) {
      return recorder.hasOpenStreamTo(other.member.name())
          && to(other).stream().peer().equals(other.member);
    }

    void pause() {
      paused = true;
    }

    void resume() {
      paused = false;
      while (!postponed.isEmpty()) {
        step(postponed.remove());
      }
    }

    /** Its connections close, as when a process is killed. */
    void kill() {
      sockets.stream().filter(socket -> socket.owner == this).forEach(Socket::close);
      dead = true;
    }

    void losePower() {
      hasPower = false;
      dead = true;
    }

    private void step(Runnable task) {
      if (paused) {
        postponed.add(task);
      } else if (!dead) {
        task.run();
      }
    }

    @Override
    public long nanoTime() {
      return now + clockOffset;
    }

    @Override
    public void execute(Runnable task) {
      schedule(0, task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      after(delayNanos, () -> step(task));
    }

    @Override
    public void connect(Address address, Function<Connection, Connection.Listener> dialing) {
      var socket = new Socket(this, address, true);
      socket.listener = dialing.apply(socket);
      after(latency + random.nextLong(latency), socket::arriveAtListener);
    }
  }

  private final class Socket implements Connection {
    private static final byte[] FINISH = {};
    private static final long FIRST_BACKOFF = 200 * MILLISECOND;

    private record Packet(long due, byte[] bytes) {}

    private final Node owner;
    private final Address remote;
    private final boolean dialed;
    private final ArrayDeque<Packet> underWay = new ArrayDeque<>();
    private final List<byte[]> unflushed = new ArrayList<>();
    private @Nullable Listener listener;
    private @Nullable Socket other;
    private long busyUntil;
    private boolean pumping;
    private boolean closed;

    Socket(Node owner, Address remote, boolean dialed) {
      this.owner = owner;
      this.remote = remote;
      this.dialed = dialed;
      sockets.add(this);
    }

    private void arriveAtListener() {
      var target = nodes.stream().filter(node -> !node.dead && node.address().equals(remote));
      if (closed || owner.dead) {
        return;
      }
      if (isCut() || cuts.contains(new Route(remote, owner.address()))) {
        after(1_000 * MILLISECOND, this::arriveAtListener);
      } else {
        target.findFirst().ifPresentOrElse(this::establish, this::onNobodyListening);
      }
    }

    /** A machine without power answers nothing. */
    private void onNobodyListening() {
      if (nodes.stream().noneMatch(node -> node.address().equals(remote) && !node.hasPower)) {
        tell(Listener::onRefused);
      }
      onReset();
    }

    private void establish(Node target) {
      var accepted = new Socket(target, owner.address(), false);
      accepted.other = this;
      other = accepted;
      target.step(() -> accepted.listener = target.board.accept(accepted));
      accepted.tell(Listener::onConnected);
      tell(Listener::onConnected);
    }

    private void tell(Consumer<Listener> event) {
      owner.step(() -> event.accept(Objects.requireNonNull(listener)));
    }

    private boolean isCut() {
      return cuts.contains(new Route(owner.address(), remote));
    }

    private void onReset() {
      underWay.clear();
      if (!closed) {
        closed = true;
        tell(told -> told.onClosed("reset"));
      }
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      for (int at = offset, size; at < offset + length; at += size) {
        size =
            Math.min(offset + length - at, 1 + random.nextInt(random.nextBoolean() ? 40 : 9_000));
        unflushed.add(Arrays.copyOfRange(bytes, at, at + size));
      }
    }

    @Override
    public void flush() {
      if (!closed) {
        unflushed.forEach(this::launch);
      }
      unflushed.clear();
    }

    @Override
    public void close() {
      if (!closed && other != null) {
        launch(FINISH);
      }
      closed = true;
    }

    private void launch(byte[] bytes) {
      busyUntil = Math.max(busyUntil, now) + bytes.length * 1_000_000_000L / bytesPerSecond;
      underWay.add(new Packet(busyUntil + latency + random.nextLong(latency), bytes));
      if (!pumping) {
        pumping = true;
        after(latency, () -> pump(FIRST_BACKOFF));
      }
    }

    private void pump(long backoff) {
      if (isCut() && !underWay.isEmpty() && !owner.dead) {
        after(backoff, () -> pump(2 * backoff));
        return;
      }
      while (!isCut() && !underWay.isEmpty() && underWay.element().due() <= now) {
        Objects.requireNonNull(other).receive(underWay.remove().bytes());
      }
      pumping = !underWay.isEmpty() && !isCut();
      if (pumping) {
        after(underWay.element().due() - now, () -> pump(FIRST_BACKOFF));
      }
    }

    private void receive(byte[] bytes) {
      if (bytes.length == 0) {
        onReset();
      } else if (!closed) {
        tell(told -> told.onBytes(bytes, 0, bytes.length));
      }
    }

    @Override
    public String remote() {
      return remote.toString();
    }
  }
}
