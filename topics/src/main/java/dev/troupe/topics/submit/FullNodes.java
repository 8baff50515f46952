package dev.troupe.topics.submit;

import dev.troupe.process.NodeId;
import dev.troupe.process.schedule.BriefLock;
import dev.troupe.topics.Receipt;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The nodes that have lately refused a request for being full as a whole. Most of what they would
 * refuse is refused here instead, since the trip costs a node that is already behind. Thread-safe,
 * and it takes no lock while no node is full.
 *
 * <p>A request to such a node takes a <i>credit</i>, and any answer but that refusal gives back a
 * tenth more. So the node refuses about one request for ten that it takes, however many are made.
 */
final class FullNodes {
  /**
   * A node is full until, for this long, it has not said so, nor answered while it was spared
   * requests. A slow store answers in batches.
   */
  private static final long FULL_FOR = RetryAfter.QUIET;

  private static final int A_REQUEST = 10;
  private static final int AN_ANSWER = 11;

  /** The answers to one round of commits come together. */
  private static final int MOST_CREDIT = 4096 * A_REQUEST;

  /** At the door, so many answers make up for one refusal behind it. */
  private static final int ANSWERS_FOR_A_REFUSAL = 4;

  /** The door is late by what waits behind it. It is not to make up for more than this. */
  private static final int LARGEST_BALANCE = 1024;

  private static final class Full {
    long saidAt;
    int credit;
    boolean hasRunOutOfCredit;
    Receipt.Overloaded refusal = new Receipt.Overloaded();
  }

  private final BriefLock lock = new BriefLock();
  private final Map<NodeId, Full> byNode = new HashMap<>();
  private volatile long lastSaidAt;
  private volatile int count;

  /** The answers of full nodes, less the weight of their refusals and of those in their place. */
  private volatile int balance;

  FullNodes(long now) {
    lastSaidAt = now - FULL_FOR;
  }

  boolean areAny(long now) {
    return now - lastSaidAt < FULL_FOR;
  }

  /** What that node would probably answer, or null if the request is to be sent. */
  Receipt.@Nullable Overloaded refusal(NodeId node, long now) {
    lock.lock();
    try {
      if (!(find(node, now) instanceof Full full)) {
        return null;
      }
      if (full.credit >= A_REQUEST) {
        full.credit -= A_REQUEST;
        return null;
      }
      full.hasRunOutOfCredit = true;
      weigh(-ANSWERS_FOR_A_REFUSAL);
      return full.refusal;
    } finally {
      lock.unlock();
    }
  }

  void onFull(NodeId node, Receipt.Overloaded refusal, long now) {
    lock.lock();
    try {
      if (!(find(node, now) instanceof Full)) {
        byNode.values().removeIf(it -> now - it.saidAt >= FULL_FOR);
        balance = byNode.isEmpty() ? 0 : balance;
      }
      Full full = byNode.computeIfAbsent(node, _ -> new Full());
      full.saidAt = lastSaidAt = now;
      full.refusal = refusal;
      count = byNode.size();
      weigh(-ANSWERS_FOR_A_REFUSAL);
    } finally {
      lock.unlock();
    }
  }

  /** Any other answer. */
  void onAnswer(NodeId node, long now) {
    if (areAny(now)) {
      lock.lock();
      try {
        if (find(node, now) instanceof Full full) {
          full.credit = Math.min(MOST_CREDIT, full.credit + AN_ANSWER);
          weigh(1);
          if (full.hasRunOutOfCredit) { // It may only be silent because it is spared the rest.
            full.hasRunOutOfCredit = false;
            full.saidAt = lastSaidAt = now;
          }
        }
      } finally {
        lock.unlock();
      }
    }
  }

  /**
   * While there {@link #areAny}: whether the door should refuse in their place, which costs less
   * still. It cannot tell where a request goes, so it does only if most of the {@code nodes} are
   * full. The answers to the {@code open} requests must be enough to open it again, long before
   * they have all come.
   */
  boolean shutTheDoor(boolean toRetries, int nodes, int open) {
    int lacking = (toRetries ? LARGEST_BALANCE / 2 : 0) - balance;
    return 2 * count > nodes && lacking > 0 && open > 4 * lacking;
  }

  private @Nullable Full find(NodeId node, long now) {
    Full full = byNode.get(node);
    if (full != null && now - full.saidAt >= FULL_FOR) {
      byNode.remove(node);
      count = byNode.size();
      return null;
    }
    return full;
  }

  private void weigh(int change) {
    balance = Math.clamp(balance + change, -LARGEST_BALANCE, LARGEST_BALANCE);
  }
}
