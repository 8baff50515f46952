package dev.troupe.node.admin;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.Lane;
import dev.troupe.cluster.protocol.Protocol;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Carries a request to another node, and its reply back. It needs a stream, and neither a view nor
 * a free worker, so it works when little else does.
 *
 * <p>Invariant: every request gets one reply, if only to say that the other node gave none.
 */
final class AdminRelay implements Protocol<AdminRelay.Message> {
  static final String NAME = "admin";

  /** A reply shares its stream with live traffic, and one too large to send would stop the node. */
  private static final int MOST_BYTES = 8 << 20;

  sealed interface Message {
    record Ask(long id, AdminRequest request) implements Message {}

    record Answer(long id, AdminReply reply) implements Message {}
  }

  private record Waiting(NodeId node, CompletableFuture<AdminReply> reply) {}

  private final Host<Message> host;
  private final BiConsumer<AdminRequest, Consumer<AdminReply>> server;
  private final Map<Long, Waiting> waiting = new ConcurrentHashMap<>();
  private final AtomicLong ids = new AtomicLong();

  /** {@code server} must not block. */
  AdminRelay(Host<Message> host, BiConsumer<AdminRequest, Consumer<AdminReply>> server) {
    this.host = host;
    this.server = server;
  }

  /** Thread-safe. */
  CompletableFuture<AdminReply> ask(NodeId node, AdminRequest request, Duration timeout) {
    long id = ids.incrementAndGet();
    var reply = new CompletableFuture<AdminReply>();
    waiting.put(id, new Waiting(node, reply));
    host.execute(
        () -> {
          if (!host.send(node, Lane.LIVE, new Message.Ask(id, request))) {
            reply.complete(AdminReply.error(503, node.name() + " is out of reach"));
          }
        });
    return reply
        .orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS)
        .exceptionally(_ -> AdminReply.error(503, node.name() + " did not answer in time"))
        .whenComplete((_, _) -> waiting.remove(id));
  }

  @Override
  public void onMessage(NodeId from, Message message) {
    switch (message) {
      case Message.Ask(long id, AdminRequest request) ->
          server.accept(
              request,
              reply ->
                  host.execute(
                      () -> host.send(from, Lane.LIVE, new Message.Answer(id, fit(reply)))));
      case Message.Answer(long id, AdminReply reply) -> {
        Waiting asker = waiting.get(id);
        if (asker != null && asker.node().equals(from)) {
          asker.reply().complete(reply);
        }
      }
    }
  }

  @Override
  public void onPeerDown(NodeId peer) {
    for (Waiting asker : waiting.values()) {
      if (asker.node().equals(peer)) {
        asker
            .reply()
            .complete(AdminReply.error(503, peer.name() + " went out of reach. See 'status'"));
      }
    }
  }

  private static AdminReply fit(AdminReply reply) {
    return reply.body().length() <= MOST_BYTES
        ? reply
        : AdminReply.error(
            503, "The answer is too large to pass on. Lower the limit, or ask that node");
  }
}
