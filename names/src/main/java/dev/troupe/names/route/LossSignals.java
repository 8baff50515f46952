package dev.troupe.names.route;

import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;
import dev.troupe.process.runtime.AnyPid;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Tells a name's holder that a process's message to it was dropped before the holder was found. The
 * sender's lock guards this.
 *
 * <p>That matters only if one of the two watches the other. So the nodes that watch the sender, and
 * those that it watches, are asked whether they have the holder, which takes neither a view nor the
 * name's replicas.
 *
 * <p>Invariant: a dropped send keeps its place in the {@link SendOrder} until each of those nodes
 * has answered or has lost its stream. So the holder gets the signal before any later message.
 */
final class LossSignals {
  /** One round of questions about one name, shared by the sends that were made before it. */
  private static final class Round {
    final String name;
    final List<SendByName> dropped = new ArrayList<>();

    /** The number of the sender's newest send when the questions were asked. */
    long covers = Long.MAX_VALUE;

    int unanswered;

    Round(String name) {
      this.name = name;
    }
  }

  private final Router router;
  private final Sender sender;
  private final Consumer<SendByName> signalled;
  private final Map<String, Round> newest = new HashMap<>(2);

  LossSignals(Router router, Sender sender, Consumer<SendByName> signalled) {
    this.router = router;
    this.sender = sender;
    this.signalled = signalled;
  }

  /** Passes the send on in a later step, once its holder has been told or need not be. */
  void add(Pid<?> author, SendByName send) {
    if (newest.get(send.name) instanceof Round open && open.covers >= send.number()) {
      open.dropped.add(send);
      return;
    }
    var round = new Round(send.name);
    round.dropped.add(send);
    newest.put(send.name, round);
    // Sends expire in batches, and the rest of this batch can still join.
    router.engine.execute(() -> sender.step(() -> ask(author, round)));
  }

  private void ask(Pid<?> author, Round round) {
    List<NodeId> nodes = sender.nodesTiedTo(author);
    round.covers = sender.newestSend();
    round.unanswered = nodes.size();
    for (NodeId node : nodes) {
      router.resolver.findHolderOn(
          node, round.name, holder -> sender.step(() -> onAnswer(author, round, holder)));
    }
    endIfAnswered(round);
  }

  private void onAnswer(Pid<?> author, Round round, Optional<Pid<?>> holder) {
    // Otherwise the news of its death tells the holder, and with the true reason.
    if (sender.goesOn()) {
      holder.ifPresent(pid -> AnyPid.of(pid).signalLoss(author.number()));
    }
    round.unanswered--;
    endIfAnswered(round);
  }

  private void endIfAnswered(Round round) {
    if (round.unanswered == 0) {
      newest.remove(round.name, round);
      round.dropped.forEach(signalled);
    }
  }
}
