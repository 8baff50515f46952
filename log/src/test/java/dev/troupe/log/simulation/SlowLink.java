package dev.troupe.log.simulation;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.Hosts;
import dev.troupe.cluster.protocol.Lane;
import dev.troupe.cluster.protocol.Marks;
import dev.troupe.cluster.protocol.Protocol;
import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.view.Address;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** One link that the messages of a lane share, each for as long as its size takes. */
final class SlowLink {
  private final Simulation simulation;
  private final Lane lane;
  private final Map<NodeId, Long> liveBacklogs = new HashMap<>();
  private final Map<String, Duration> paces = new HashMap<>();
  private int bytesASecond;
  private long busyUntil;
  private long carried;
  private long workedNanos;
  private BiConsumer<NodeId, Object> watcher = (_, _) -> {};

  /**
   * One for the live lane is a single node's, and what waits in it counts as that node's backlog.
   */
  SlowLink(Simulation simulation, Lane lane) {
    this.lane = lane;
    this.simulation = simulation;
  }

  void limit(int bytesASecond) {
    this.bytesASecond = bytesASecond;
  }

  /** From now on a machine needs so long for each message to a peer, in any lane. */
  void starve(Machine machine, Duration aMessage) {
    paces.put(machine.name(), aMessage);
  }

  void feed(Machine machine) {
    paces.remove(machine.name());
  }

  /** It sees what is sent from now on, in any lane. */
  void watch(Consumer<Object> next) {
    watcher = (_, message) -> next.accept(message);
  }

  /** The same for what is sent to one machine, in addition. */
  void watchSendsTo(Machine machine, Consumer<Object> next) {
    watcher =
        watcher.andThen(
            (to, message) -> {
              if (to.name().equals(machine.name())) {
                next.accept(message);
              }
            });
  }

  /** The offloaded work that is running has taken so much longer, and its clock shows that. */
  void onWorked(Duration time) {
    workedNanos += time.toNanos();
  }

  /** The bytes since it was limited. */
  long carried() {
    return carried;
  }

  /** The protocols that are installed through the result use this link. */
  Hosts under(Hosts hosts) {
    return new Hosts() {
      @Override
      public <M, P extends Protocol<M>> P install(
          String name, Class<M> messages, Function<Host<M>, P> make) {
        return hosts.install(
            name, messages, host -> make.apply(new End<>(SlowLink.this, host, new HashMap<>())));
      }

      @Override
      public void publish(View view) {
        hosts.publish(view);
      }
    };
  }

  private void addBacklog(NodeId to, long bytes) {
    if (lane == Lane.LIVE) {
      liveBacklogs.merge(to, bytes, Long::sum);
    }
  }

  private Duration carry(int bytes) {
    carried += bytes;
    busyUntil = Math.max(busyUntil, simulation.now()) + bytes * 1_000_000_000L / bytesASecond;
    return Duration.ofNanos(busyUntil - simulation.now());
  }

  private record End<M>(SlowLink link, Host<M> host, Map<NodeId, Queue<Runnable>> unsent)
      implements Host<M> {
    @Override
    public boolean send(NodeId to, Lane lane, M message) {
      link.watcher.accept(to, message);
      if (!unsent.containsKey(to) && (pace().isZero() || to.equals(self().id()))) {
        return carry(to, lane, message);
      }
      Queue<Runnable> queue = unsent.computeIfAbsent(to, _ -> new ArrayDeque<>());
      if (queue.isEmpty()) {
        schedule(pace(), () -> sendNext(to, queue));
      }
      return queue.add(() -> carry(to, lane, message));
    }

    private Duration pace() {
      return link.paces.getOrDefault(self().id().name(), Duration.ZERO);
    }

    private void sendNext(NodeId to, Queue<Runnable> queue) {
      queue.remove().run();
      if (queue.isEmpty()) {
        unsent.remove(to);
      } else {
        schedule(pace(), () -> sendNext(to, queue));
      }
    }

    private boolean carry(NodeId to, Lane lane, M message) {
      if (link.bytesASecond == 0 || lane != link.lane || to.equals(self().id())) {
        return host.send(to, lane, message);
      }
      int bytes = link.simulation.codec().encodeBriefly(message).length;
      link.addBacklog(to, bytes);
      schedule(
          link.carry(bytes),
          () -> {
            link.addBacklog(to, -bytes);
            host.send(to, lane, message);
          });
      return true;
    }

    @Override
    public Member self() {
      return host.self();
    }

    @Override
    public long nanoTime() {
      return host.nanoTime() + link.workedNanos;
    }

    @Override
    public Marks marks(String name) {
      return host.marks(name);
    }

    @Override
    public RandomGenerator random() {
      return host.random();
    }

    @Override
    public long backlog(NodeId to, Lane lane) {
      return host.backlog(to, lane)
          + (lane == link.lane ? link.liveBacklogs.getOrDefault(to, 0L) : 0);
    }

    @Override
    public void dial(Address address) {
      host.dial(address);
    }

    @Override
    public Scheduled schedule(Duration delay, Runnable task) {
      return host.schedule(delay, task);
    }

    @Override
    public void execute(Runnable task) {
      host.execute(task);
    }

    @Override
    public <T> void offload(Callable<T> work, Consumer<T> done, Consumer<Exception> failed) {
      host.offload(
          () -> {
            try {
              return work.call();
            } finally {
              link.workedNanos = 0;
            }
          },
          done,
          failed);
    }
  }
}
