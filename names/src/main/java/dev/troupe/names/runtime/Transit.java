package dev.troupe.names.runtime;

import dev.troupe.names.route.SendTrail;
import dev.troupe.names.rpc.NamesRpc;
import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;
import dev.troupe.process.spi.AnyPid;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;

/**
 * Waits for messages that have left their sender's node to be in their receivers' mailboxes. No
 * answer within this protocol shows that, since it can overtake a message that is being decoded.
 * Use this in a step of the protocol; {@code then} runs in this one or a later one.
 */
record Transit(NamesRpc rpc, BiFunction<NodeId, Long, Pid<?>> pids) {
  /** Waits for all that has reached this node for one of its processes. */
  void afterMessagesFor(long receiver, Runnable then) {
    afterAll(rpc.peers(), (node, done) -> node.afterArrivalsFor(receiver, done), then);
  }

  /** Waits for all that a process of this node has sent along its trail. */
  void afterMessagesFrom(long sender, SendTrail trail, Runnable then) {
    List<NodeId> nodes = rpc.peers().stream().filter(trail::mayLeadTo).toList();
    afterAll(nodes, (node, done) -> node.afterArrivalsFrom(sender, done), then);
  }

  private void afterAll(List<NodeId> nodes, BiConsumer<AnyPid<?>, Runnable> wait, Runnable then) {
    var outstanding = new AtomicInteger(nodes.size() + 1);
    Runnable done =
        () -> {
          if (outstanding.decrementAndGet() == 0) {
            rpc.soon(then);
          }
        };
    nodes.forEach(node -> wait.accept(AnyPid.of(pids.apply(node, 0L)), done));
    if (outstanding.decrementAndGet() == 0) {
      then.run();
    }
  }
}
