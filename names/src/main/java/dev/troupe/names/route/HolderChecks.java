package dev.troupe.names.route;

import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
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
    boolean asking;
  }

  private final Router router;
  private final Sender sender;
  private final Map<String, Map<NodeId, Check>> byName = new HashMap<>(2);

  HolderChecks(Router router, Sender sender) {
    this.router = router;
    this.sender = sender;
  }

  /**
   * Whether a process's node has said that it does not hold the name. If not, the node is asked,
   * and the sender hears of the answer. Only a question that followed the send counts, since the
   * process may have got the name just before that.
   */
  boolean rulesOut(Pid<?> receiver, String name, long send) {
    Check check =
        byName
            .computeIfAbsent(name, _ -> new HashMap<>(2))
            .computeIfAbsent(receiver.node(), _ -> new Check());
    boolean answered = check.covers >= send;
    if (answered && !check.mayBeHolder.test(receiver.number())) {
      return true;
    }
    if (!check.asking) {
      check.asking = true;
      Runnable question = () -> ask(receiver.node(), name, check);
      if (answered) {
        router.after(BETWEEN_QUESTIONS, () -> sender.step(question));
      } else {
        question.run();
      }
    }
    return false;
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
                  check.asking = false;
                }));
  }
}
