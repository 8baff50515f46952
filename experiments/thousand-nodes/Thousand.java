import dev.troupe.cluster.codec.Codec;
import dev.troupe.cluster.membership.*;
import dev.troupe.cluster.protocol.*;
import dev.troupe.cluster.view.*;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Placement;
import dev.troupe.names.directory.Sighting;
import dev.troupe.names.keeping.*;
import dev.troupe.names.protocol.NamesProtocol;
import dev.troupe.names.runtime.StateLedger;
import dev.troupe.names.wire.*;
import dev.troupe.process.*;
import dev.troupe.state.service.StateService;
import dev.troupe.state.disk.MemoryStorage;
import dev.troupe.state.gateway.ProcessPort;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.Callable;
import java.util.function.*;
import java.util.random.RandomGenerator;

/**
 * What membership, names and state cost together as the cluster grows. The protocols are the real
 * ones, in simulated time; the streams never fail and send no pings. After bin/verify has built:
 * java -Xmx24g -cp 'verify/target/lib/*' Thousand.java NODES KEPT_PROCESSES_PER_NODE
 */
class Thousand {
  static final long MILLISECOND = 1_000_000;
  static final TreeMap<Long, ArrayDeque<Runnable>> timeline = new TreeMap<>();
  static final List<Node> nodes = new ArrayList<>();
  static final Map<Address, Node> byAddress = new HashMap<>();
  static final Map<NodeId, Node> byId = new HashMap<>();
  static final Map<String, Node> running = new HashMap<>();
  static final Map<String, long[]> sentByKind = new TreeMap<>();
  static final Codec codec = new Codec();
  static final SplittableRandom random = new SplittableRandom(1);
  static long now, pids, started;

  static Address address(int index) {
    return new Address("host" + index, 7400);
  }

  /** Time moves in quarters of a millisecond, which keeps the timeline short. */
  static void at(long time, Runnable task) {
    timeline.computeIfAbsent(Math.ceilDiv(time, 250_000) * 250_000, _ -> new ArrayDeque<>()).add(task);
  }

  static class Node implements Hosts, Disk {
    final Member member;
    final Map<String, Part<?>> parts = new LinkedHashMap<>();
    final Set<Node> streams = new HashSet<>();
    final StateService state;
    final NamesProtocol names;
    View view;
    byte[] file;
    boolean dead;
    long sent;

    Node(int index, int founders) {
      member = new Member(new NodeId("n" + index, random.nextLong()), address(index), "z" + index % 5);
      byAddress.put(member.address(), this);
      byId.put(member.id(), this);
      state = new StateService(this, new MemoryStorage(), 3, codec, noProcesses());
      names = install(NamesProtocol.NAME, NamesMessage.class,
          host -> new NamesProtocol(host, new StateLedger(state.ownState(), () -> Shards.DEFAULT_COUNT), (_, _, then) -> then.run(), Runnable::run));
      var kind = new Kind("room", KeepAliveOptions.DEFAULT, (name, _) -> new Puppet(this, name), _ -> {});
      names.site.soon(() -> names.keeper.declare(kind));
      var settings = MembershipSettings.of(List.of(address(0), address(1), address(2)));
      install(Membership.NAME, MembershipMessage.class,
          host -> new Membership(host, this, settings, this::publish, this::settledView, _ -> {})).init(founders);
    }

    long settledView() {
      return Math.min(state.settledView(), names.replica.settledView());
    }

    ProcessPort noProcesses() {
      return (ProcessPort) Proxy.newProxyInstance(ProcessPort.class.getClassLoader(), new Class<?>[] {ProcessPort.class},
          (_, method, arguments) -> switch (method.getName()) {
            case "node" -> member.id();
            case "execute" -> { ((Runnable) arguments[0]).run(); yield null; }
            default -> throw new UnsupportedOperationException(method.getName());
          });
    }

    public <M, P extends Protocol<M>> P install(String name, Class<M> type, Function<Host<M>, P> make) {
      codec.register(type);
      var part = new Part<M>(this, name);
      parts.put(name, part);
      after(0, () -> part.protocol.onStart());
      P protocol = make.apply(part);
      part.protocol = protocol;
      return protocol;
    }

    public void publish(View newer) {
      if (view == null || newer.number() > view.number()) {
        view = newer;
        parts.values().forEach(part -> after(0, () -> part.protocol.onView(newer)));
        newer.members().values().forEach(other -> dial(other.address()));
      }
    }

    void dial(Address address) {
      Node peer = byAddress.get(address);
      if (peer != null && peer != this && !peer.dead && streams.add(peer)) {
        peer.streams.add(this);
        after(5 * MILLISECOND, () -> meet(peer));
        peer.after(5 * MILLISECOND, () -> peer.meet(this));
      }
    }

    void meet(Node peer) {
      parts.values().forEach(part -> part.protocol.onPeerUp(peer.member));
    }

    void die() {
      dead = true;
      nodes.remove(this);
      running.values().removeIf(this::equals);
      for (Node peer : streams) {
        peer.after(3000 * MILLISECOND, () -> {
          peer.streams.remove(this);
          peer.parts.values().forEach(part -> part.protocol.onPeerDown(member.id()));
        });
      }
    }

    void after(long nanos, Runnable task) {
      at(now + nanos, () -> { if (!dead) task.run(); });
    }

    public Optional<byte[]> read(String name) { return Optional.ofNullable(file); }
    public void write(String name, byte[] content) { file = content; }
  }

  static class Part<M> implements Host<M> {
    final Node node;
    final String name;
    Protocol<M> protocol;

    Part(Node node, String name) {
      this.node = node;
      this.name = name;
    }

    @SuppressWarnings("unchecked")
    public boolean send(NodeId to, Lane lane, M message) {
      Node peer = byId.get(to);
      if (peer != node) {
        if (!node.streams.contains(peer)) return false;
        node.sent++;
        sentByKind.computeIfAbsent(message.getClass().getSimpleName(), _ -> new long[1])[0]++;
      }
      var other = (Part<M>) peer.parts.get(name);
      peer.after(peer == node ? 0 : MILLISECOND / 2, () -> other.protocol.onMessage(node.member.id(), message));
      return true;
    }

    public <T> void offload(Callable<T> work, Consumer<T> done, Consumer<Exception> failed) {
      node.after(2 * MILLISECOND, () -> {
        try {
          done.accept(work.call());
        } catch (Exception e) {
          throw new IllegalStateException(e);
        }
      });
    }

    public Scheduled schedule(Duration delay, Runnable task) {
      boolean[] cancelled = {false};
      node.after(delay.toNanos(), () -> { if (!cancelled[0]) task.run(); });
      return () -> cancelled[0] = true;
    }

    public void dial(Address address) { node.dial(address); }
    public void execute(Runnable task) { node.after(0, task); }
    public Member self() { return node.member; }
    public long nanoTime() { return now; }
    public RandomGenerator random() { return random; }
    public long backlog(NodeId to, Lane lane) { return 0; }
  }

  static class Puppet implements Worker {
    final long number = ++pids;

    Puppet(Node node, String name) {
      if (running.put(name, node) != null) throw new IllegalStateException(name + " runs twice");
    }

    public long number() { return number; }
    public boolean isAlive() { return true; }
    public void evict(Reason reason) { throw new IllegalStateException("evicted: " + reason); }
    public boolean wasDisplaced() { return false; }
    public void stopAfterBacklog(Reason reason) { evict(reason); }
    public int countIdleness() { return 1; }
  }

  static void phase(String name, BooleanSupplier done) {
    long began = now;
    sentByKind.clear();
    nodes.forEach(node -> node.sent = 0);
    do {
      long until = now + 50 * MILLISECOND;
      while (timeline.firstKey() < until) {
        now = timeline.firstKey();
        ArrayDeque<Runnable> due = timeline.get(now);
        while (!due.isEmpty()) due.poll().run();
        timeline.remove(now);
      }
      now = until;
      if (now - began > 60e9) throw new IllegalStateException("stuck in " + name);
    } while (!done.getAsBoolean());
    double seconds = (now - began) / 1e9;
    long[] sent = nodes.stream().mapToLong(node -> node.sent).sorted().toArray();
    var kinds = new StringJoiner(", ");
    sentByKind.forEach((kind, count) -> {
      double rate = count[0] / seconds / nodes.size();
      if (rate >= 2) kinds.add("%s %.0f".formatted(kind, rate));
    });
    System.out.printf("%-16s %5.2f s | sent a second: median node %5.0f, busiest %5.0f | %s%n",
        name, seconds, sent[sent.length / 2] / seconds, sent[sent.length - 1] / seconds, kinds);
  }

  static void pass(String name, int seconds) {
    long until = now + seconds * 1000 * MILLISECOND;
    phase(name, () -> now >= until);
  }

  static void printSpread(String what, ToLongFunction<Node> count) {
    long[] counts = nodes.stream().mapToLong(count).sorted().toArray();
    System.out.printf("  %s: least %d, median %d, most %d%n", what, counts[0], counts[counts.length / 2], counts[counts.length - 1]);
  }

  public static void main(String[] arguments) {
    int size = Integer.parseInt(arguments[0]), each = Integer.parseInt(arguments[1]);
    for (int i = 0; i < size; i++) {
      int index = i;
      at(random.nextLong(1000 * MILLISECOND), () -> nodes.add(new Node(index, size)));
    }
    pass("boot", 1);
    phase("found", () -> nodes.stream().allMatch(node -> node.settledView() > 0));
    printSpread("homes", node -> node.view.groups().stream().filter(group -> group.homes().contains(node.member.name())).count());
    for (Node node : nodes) {
      for (int i = 0; i < each; i++) {
        String name = Keys.kept("room", node.member.name() + "-" + i);
        node.after(0, () -> node.names.seeker.start(name, Placement.NEAR_CALLER,
            sighting -> started += sighting instanceof Sighting.Found ? 1 : 0));
      }
    }
    phase("start processes", () -> started == (long) size * each);
    pass("settle", 2);
    pass("calm", 2);
    nodes.get(size / 2).die();
    phase("one dies", () -> running.size() == size * each);
    printSpread("rows", node -> node.state.state().metrics().rows());
  }
}
