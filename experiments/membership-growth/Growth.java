import static java.time.Duration.ofSeconds;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.cluster.membership.*;
import dev.troupe.cluster.placement.*;
import dev.troupe.cluster.protocol.*;
import dev.troupe.cluster.view.*;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.*;
import java.util.random.RandomGenerator;

/**
 * What membership costs as the cluster grows. It runs the real protocol over streams that never
 * fail and send no pings: the simulator's million sockets at 1,000 nodes would be all that we
 * measured. After bin/verify has built: java -Xmx16g -cp 'verify/target/lib/*' Growth.java 120
 */
class Growth {
  record Event(long at, long order, Node node, Runnable task) {}

  static final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::at).thenComparingLong(Event::order));
  static final Map<Address, Node> nodes = new LinkedHashMap<>();
  static final Map<NodeId, Node> byId = new HashMap<>();
  static final Codec codec = new Codec().register(MembershipMessage.class);
  static final SplittableRandom random = new SplittableRandom(1);
  static final List<Address> seeds = List.of(address(0), address(1), address(2));
  static long now, order, slowestStep, largestMessage;

  static Address address(int index) {
    return new Address("10.0." + index / 250 + "." + index % 250, 7400);
  }

  static class Node implements Host<MembershipMessage>, Disk {
    final Member member;
    final Membership membership;
    final Set<Node> streams = new LinkedHashSet<>();
    final AtomicLong settled = new AtomicLong();
    View view;
    byte[] file;
    boolean dead;
    long messages, bytes, cpu;

    Node(int index, byte[] file, int founders) {
      this.file = file;
      member =
          new Member(new NodeId("node-" + index, random.nextLong()), address(index), "z" + index % 3);
      membership =
          new Membership(this, this, MembershipSettings.of(seeds), this::use, settled::get, _ -> {});
      nodes.put(member.address(), this);
      byId.put(member.id(), this);
      after(random.nextLong(1_000_000_000), membership::onStart);
      if (founders > 0) membership.init(founders);
    }

    void use(View newer) {
      if (view == null || !view.members().equals(newer.members())) {
        newer.members().values().forEach(other -> dial(other.address()));
      }
      view = newer;
      schedule(ofSeconds(3), () -> settled.set(newer.number()));
    }

    void after(long nanos, Runnable task) {
      events.add(new Event(now + nanos, order++, this, task));
    }

    void die() {
      dead = true;
      nodes.remove(member.address());
      for (Node peer : streams) {
        peer.streams.remove(this);
        peer.after(3_000_000_000L, () -> peer.membership.onPeerDown(member.id()));
      }
    }

    public boolean send(NodeId to, Lane lane, MembershipMessage message) {
      Node peer = byId.get(to);
      int size = codec.encodeBriefly(message).length;
      largestMessage = Math.max(largestMessage, size);
      for (Node end : List.of(this, peer)) {
        end.messages++;
        end.bytes += size;
      }
      peer.after(500_000, () -> peer.membership.onMessage(member.id(), message));
      return true;
    }

    public void dial(Address address) {
      Node peer = nodes.get(address);
      if (peer != null && peer != this && streams.add(peer)) {
        peer.streams.add(this);
        after(5_000_000, () -> membership.onPeerUp(peer.member));
        peer.after(5_000_000, () -> peer.membership.onPeerUp(member));
      }
    }

    public <T> void offload(Callable<T> work, Consumer<T> done, Consumer<Exception> failed) {
      after(2_000_000, () -> {
        try {
          done.accept(work.call());
        } catch (Exception e) {
          throw new IllegalStateException(e);
        }
      });
    }

    public Scheduled schedule(Duration delay, Runnable task) {
      after(delay.toNanos(), task);
      return () -> {};
    }

    public void execute(Runnable task) { after(0, task); }
    public Member self() { return member; }
    public long nanoTime() { return now; }
    public RandomGenerator random() { return random; }
    public long backlog(NodeId to, Lane lane) { return 0; }
    public Optional<byte[]> read(String name) { return Optional.ofNullable(file); }
    public void write(String name, byte[] content) { file = content; }
  }

  static void phase(String name, BooleanSupplier done) {
    long began = now;
    slowestStep = largestMessage = 0;
    nodes.values().forEach(node -> node.messages = node.bytes = node.cpu = 0);
    do {
      long until = now + 250_000_000;
      while (events.peek().at() < until) {
        Event event = events.poll();
        now = event.at();
        long start = System.nanoTime();
        if (!event.node().dead) event.task().run();
        long took = System.nanoTime() - start;
        event.node().cpu += took;
        slowestStep = Math.max(slowestStep, took);
      }
      now = until;
      if (now - began > 400e9) throw new IllegalStateException("stuck in " + name);
    } while (!done.getAsBoolean());
    double seconds = (now - began) / 1e9;
    List<Node> all = new ArrayList<>(nodes.values());
    all.sort(Comparator.comparingLong(node -> node.bytes));
    Node median = all.get(all.size() / 2), most = all.getLast();
    System.out.printf(
        "%-22s %6.2f s | median node %6.0f msg/s %7.1f KB/s | busiest %6.0f msg/s %8.1f KB/s %5.1f%% core"
            + " | largest message %6d B, slowest step %4d ms%n",
        name, seconds, median.messages / seconds, median.bytes / seconds / 1e3,
        most.messages / seconds, most.bytes / seconds / 1e3, most.cpu / seconds / 1e7,
        largestMessage, slowestStep / 1_000_000);
  }

  static boolean allUp() {
    return nodes.values().stream().allMatch(n -> n.view != null && n.view.members().size() == nodes.size());
  }

  static boolean balanced() {
    View view = nodes.values().iterator().next().view;
    return allUp() && Placement.next(view, Conditions.allSettled(view, Set.of())).equals(view.groups());
  }

  static void stopAll() {
    nodes.values().forEach(node -> node.dead = true);
    nodes.clear();
    byId.clear();
    events.clear();
  }

  public static void main(String[] arguments) {
    int size = Integer.parseInt(arguments[0]);
    for (int i = 0; i < size; i++) new Node(i, null, size);
    phase("found " + size, Growth::balanced);
    long warm = now + 5_000_000_000L, calm = warm + 10_000_000_000L;
    phase("(settling)", () -> now >= warm);
    phase("calm", () -> now >= calm);
    new Node(size, null, 0);
    phase("one joins", Growth::allUp);
    phase("  and gets its share", Growth::balanced);
    nodes.get(address(size / 2)).die();
    phase("one dies, is removed", Growth::balanced);
    List<Node> before = List.copyOf(nodes.values());
    stopAll();
    before.forEach(old -> new Node(Integer.parseInt(old.member.name().substring(5)), old.file, 0));
    phase("all restart", Growth::allUp);
    stopAll();
    for (int i = 0; i < 3; i++) new Node(i, null, 3);
    phase("found 3", Growth::allUp);
    for (int i = 3; i < size; i++) new Node(i, null, 0);
    phase("the rest join at once", Growth::allUp);
    phase("  and get their share", Growth::balanced);
  }
}
