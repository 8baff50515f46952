package dev.troupe.cluster.remote;

import dev.troupe.cluster.Cluster;
import dev.troupe.cluster.Factory;
import dev.troupe.cluster.NodeEvent;
import dev.troupe.cluster.codec.Codec;
import dev.troupe.cluster.stream.Channel;
import dev.troupe.cluster.stream.Streams;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import dev.troupe.process.Behavior;
import dev.troupe.process.Bytes;
import dev.troupe.process.Context;
import dev.troupe.process.Monitor;
import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;
import dev.troupe.process.SpawnOptions;
import dev.troupe.process.message.Messages;
import dev.troupe.process.spi.AnyPid;
import dev.troupe.process.spi.Caller;
import dev.troupe.process.spi.RemotingEngine;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Joins one node's processes to its streams. */
public final class RemoteProcesses implements Cluster {
  private final Member self;
  private final Supplier<@Nullable View> view;
  private final RemoteSpawner remoteSpawner;
  private final RemotePeers peers;

  /**
   * Takes the channel for processes, so the node must not be on the network yet.
   *
   * @param view gives the newest view, if there is one
   */
  public RemoteProcesses(RemotingEngine engine, Streams streams, Supplier<@Nullable View> view) {
    this.self = streams.self();
    this.view = view;
    this.remoteSpawner = new RemoteSpawner(engine);
    this.peers = new RemotePeers(engine, engine.endpoint(remoteSpawner::accept), view);
    peers.codec.register(SpawnMessage.class);
    streams.serve(Channel.PROCESSES, peers::open);
  }

  /** The node's codec, which knows how to read and write pids. */
  public Codec codec() {
    return peers.codec;
  }

  /** The node is about to end its processes, which their supervisors elsewhere must be told. */
  public void onClosing() {
    peers.closing = true;
  }

  /** The pid with this address, on any node, whether or not its process is alive. */
  public <M> Pid<M> pidOf(NodeId node, long number) {
    return peers.pid(node, number);
  }

  @Override
  public Member self() {
    return self;
  }

  @Override
  public Optional<View> view() {
    return Optional.ofNullable(view.get());
  }

  @Override
  public List<Member> reachable() {
    return peers.events.reachable();
  }

  @Override
  public boolean isCongested(NodeId node) {
    return !node.equals(self.id())
        && peers.sessionWith(node) instanceof Session session
        && (session.throttle.isCongested() || session.throttle.isPeerBehind());
  }

  @Override
  public void register(Class<?>... messageTypes) {
    peers.codec.register(messageTypes);
  }

  @Override
  public <M> Monitor subscribe(Pid<M> subscriber, Function<NodeEvent, ? extends M> asMessage) {
    if (!subscriber.node().equals(self.id())) {
      throw new IllegalArgumentException(subscriber + " must subscribe on its own node");
    }
    return peers.events.subscribe(AnyPid.of(subscriber), asMessage);
  }

  @Override
  public void onOverdue(Consumer<NodeId> listener) {
    peers.events.onOverdue(listener);
  }

  @Override
  public <A, M> void define(Factory<A, M> factory, Function<A, ? extends Behavior<M>> make) {
    register(factory.argument(), factory.messages());
    remoteSpawner.define(
        factory.name(),
        argument -> make.apply(peers.codec.decode(argument.toArray(), factory.argument())));
  }

  @Override
  public <A, M> Pid<M> start(String node, Factory<A, M> factory, A argument, Duration timeout) {
    return starting(node, factory, argument, timeout).run(null, SpawnOptions.DEFAULT);
  }

  @Override
  public <A, M> Pid<M> start(
      Context<?> self,
      String node,
      Factory<A, M> factory,
      A argument,
      SpawnOptions options,
      Duration timeout) {
    return starting(node, factory, argument, timeout).run(self, options);
  }

  @Override
  public <A, M> CompletableFuture<Pid<M>> launch(
      String node, Factory<A, M> factory, A argument, Duration timeout) {
    RemoteStart<M> start = starting(node, factory, argument, timeout);
    // The start itself is made by a worker, which would not know that its caller is dead.
    return Caller.act(
        () ->
            CompletableFuture.supplyAsync(
                () -> start.run(null, SpawnOptions.DEFAULT), peers.engine));
  }

  private <A, M> RemoteStart<M> starting(
      String node, Factory<A, M> factory, A argument, Duration timeout) {
    register(factory.argument(), factory.messages());
    Messages.weigh(Messages.frozen(argument));
    return new RemoteStart<>(
        peers, node, factory, Bytes.copyOf(peers.codec.encode(argument)), timeout);
  }
}
