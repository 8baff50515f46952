package dev.troupe.cluster.remote;

import dev.troupe.cluster.stream.Channel;
import dev.troupe.cluster.stream.Receiver;
import dev.troupe.cluster.stream.Stream;
import dev.troupe.cluster.stream.Streams;
import dev.troupe.cluster.view.Address;
import dev.troupe.cluster.view.Member;
import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;
import dev.troupe.process.runtime.Engine;
import dev.troupe.process.runtime.EngineSettings;
import dev.troupe.process.schedule.Scheduler;
import dev.troupe.process.time.ManualClock;
import java.util.Collection;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A real engine in virtual time, on a {@link FakeNetwork}. */
final class TestNode implements Streams {
  final ManualClock clock = new ManualClock();
  final HoldingScheduler scheduler;
  final Engine engine;
  final RemoteProcesses cluster;

  private final Member self;
  private @Nullable Function<Stream, Receiver> opened;

  TestNode(NodeId id) {
    self = new Member(id, new Address(id.name(), 1), "zone");
    scheduler = new HoldingScheduler(new Scheduler("troupe-" + id.name(), 2));
    engine = Engine.start(EngineSettings.of(id), clock, scheduler);
    cluster = new RemoteProcesses(engine, this, () -> null);
  }

  /** A pid as this node would decode it. */
  <M> Pid<M> see(Pid<M> pid) {
    return cluster.pidOf(pid.node(), pid.number());
  }

  Receiver open(Stream stream) {
    return Objects.requireNonNull(opened).apply(stream);
  }

  @Override
  public Member self() {
    return self;
  }

  @Override
  public void serve(Channel channel, Function<Stream, Receiver> opened) {
    this.opened = opened;
  }

  @Override
  public void dial(Address address) {}

  @Override
  public void keepOpen(long view, Collection<Member> members) {}
}
