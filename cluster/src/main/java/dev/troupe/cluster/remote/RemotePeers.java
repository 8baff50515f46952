package dev.troupe.cluster.remote;

import dev.troupe.cluster.NodeEvent;
import dev.troupe.cluster.codec.Codec;
import dev.troupe.cluster.codec.PidMapping;
import dev.troupe.cluster.stream.Receiver;
import dev.troupe.cluster.stream.Stream;
import dev.troupe.cluster.view.View;
import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.message.Traced;
import dev.troupe.process.spi.AnyPid;
import dev.troupe.process.spi.RemotingEngine;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The nodes that this one has heard of, and the way from an address to a pid. */
final class RemotePeers implements PidMapping {
  /** Where a node takes requests to start a process. No process has a negative number. */
  static final long REMOTE_SPAWNER = -1;

  private static final int ADDRESSING_SINCE_VERSION = 10;

  final RemotingEngine engine;
  final Codec codec;
  final NodeEvents events;

  /** The size of all sessions' {@link HeldFrames}. */
  final AtomicLong heldBytes = new AtomicLong();

  /** Whether this node has begun to end its processes. */
  volatile boolean closing;

  private final AnyPid<?> remoteSpawner;
  private final Map<String, Peer> byName = new ConcurrentHashMap<>();
  private final AtomicInteger made = new AtomicInteger();

  private final Supplier<@Nullable View> view;

  /** Racy on purpose: the version never falls. */
  private boolean speaksOfAddressing;

  RemotePeers(RemotingEngine engine, AnyPid<?> remoteSpawner, Supplier<@Nullable View> view) {
    this.view = view;
    this.engine = engine;
    this.events = new NodeEvents(engine);
    this.remoteSpawner = remoteSpawner;
    this.codec = new Codec(this).register(SessionControl.class, NodeEvent.class, Traced.class);
  }

  /** Whether a local process that ends now, for this reason, is taken to end with its node. */
  boolean isDueToClosing(Reason reason) {
    return (closing || engine.isClosed()) && reason.isOrderly() && reason != Reason.NORMAL;
  }

  /** Whether every node reads the addressing in an {@link Envelope}. */
  boolean speaksOfAddressing() {
    if (!speaksOfAddressing
        && view.get() instanceof View newest
        && newest.version() >= ADDRESSING_SINCE_VERSION) {
      speaksOfAddressing = true;
    }
    return speaksOfAddressing;
  }

  Receiver open(Stream stream) {
    return named(stream.peer().name()).open(stream);
  }

  <M> AnyPid<M> pid(NodeId node, long number) {
    return node.equals(engine.id())
        ? local(number)
        : new RemotePid<>(named(node.name()), node, number);
  }

  @Override
  public Pid<?> resolve(NodeId node, long number) {
    return pid(node, number);
  }

  @Override
  public Pid<?> resolveReply(NodeId node, long number, long caller) {
    return node.equals(engine.id())
        ? engine.replyPid(number, caller)
        : new RemotePid.ForReply<>(named(node.name()), node, number, caller);
  }

  @SuppressWarnings("unchecked") // Numbers are untyped.
  <M> AnyPid<M> local(long number) {
    return number == REMOTE_SPAWNER ? (AnyPid<M>) remoteSpawner : engine.pid(number);
  }

  Peer named(String name) {
    Peer known = byName.get(name);
    return known != null
        ? known
        : byName.computeIfAbsent(name, _ -> new Peer(this, made.getAndIncrement()));
  }

  @Nullable Session sessionWith(NodeId node) {
    return byName.get(node.name()) instanceof Peer peer ? peer.sessionWith(node) : null;
  }
}
