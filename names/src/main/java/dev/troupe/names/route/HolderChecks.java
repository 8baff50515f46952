package dev.troupe.names.route;

import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/**
 * One sender's questions to other nodes: "which of your processes holds this name?". They let a
 * send to a bystander go ahead of messages whose holder is slow to be found. The sender's lock
 * guards this.
 */
final class HolderChecks {
  /** After an answer that keeps a send waiting. */
  static final long BETWEEN_QUESTIONS = Duration.ofMillis(20).toNanos();

  private static final class Check {
    /** The number of the sender's newest send when the last answered question was asked. */
    long covers;

    LongPredicate mayBeHolder = _ -> true;

    /** Not empty exactly while a question is open. */
    final Set<SendQueue> waiting = new LinkedHashSet<>(2);
  }

  private final Router router;
  private final Sender sender;
  private final Consumer<SendQueue> answered;
  private final Map<String, Map<NodeId, Check>> byName = new HashMap<>(2);

  /** What watchers have said of themselves since the sender's death. */
  private final Map<Pid<?>, List<String>> namesHeld = new HashMap<>(0);

  HolderChecks(Router router, Sender sender, Consumer<SendQueue> answered) {
    this.router = router;
    this.sender = sender;
    this.answered = answered;
  }

  /**
   * Whether the node of a queue's first receiver has said that this process does not hold the name.
   * If not, the node is asked, and the queue is passed on once it has answered. Only a question
   * that followed the send counts, since the process may have got the name just before that.
   */
  boolean rulesOut(Pid<?> receiver, String name, SendQueue queue) {
    if (namesHeld.get(receiver) instanceof List<String> held && !held.contains(name)) {
      return true;
    }
    Check check =
        byName
            .computeIfAbsent(name, _ -> new HashMap<>(2))
            .computeIfAbsent(receiver.node(), _ -> new Check());
    boolean covered = check.covers >= queue.first().number();
    if (covered && !check.mayBeHolder.test(receiver.number())) {
      return true;
    }
    boolean open = !check.waiting.isEmpty();
    check.waiting.add(queue);
    if (!open && covered) {
      router.after(BETWEEN_QUESTIONS, () -> sender.step(() -> ask(receiver.node(), name, check)));
    } else if (!open) {
      ask(receiver.node(), name, check);
    }
    return false;
  }

  void onNamesKnown(Pid<?> receiver, List<String> held) {
    namesHeld.put(receiver, held);
  }

  void forget(String name) {
    byName.remove(name);
  }

  private void ask(NodeId node, String name, Check check) {
    long covers = sender.newestSend();
    router.resolver.askForHolder(
        node,
        name,
        answer ->
            sender.step(
                () -> {
                  check.covers = covers;
                  check.mayBeHolder = answer;
                  check.waiting.forEach(answered);
                  check.waiting.clear();
                }));
  }
}
