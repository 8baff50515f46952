package dev.troupe.cluster.stream;

import dev.troupe.cluster.view.Member;
import dev.troupe.process.HeapShare;

/**
 * Who a node says it is, and how much it may queue for others.
 *
 * @param cluster nodes that name another cluster are turned away
 * @param peerBudgetBytes a stream ends when a frame finds this much waiting on it
 * @param nodeBudgetBytes when all streams together hold more to send, or more that is half
 *     received, the fullest ends
 */
public record StreamSettings(
    String cluster, Member self, long peerBudgetBytes, long nodeBudgetBytes) {
  /** Checks the budgets. */
  public StreamSettings {
    if (peerBudgetBytes <= 0 || nodeBudgetBytes <= 0) {
      throw new IllegalArgumentException("the budgets for outgoing bytes must be above zero");
    }
  }

  /** 128 MiB for a peer. All share {@link HeapShare#STREAMS}, with room for one longest frame. */
  public static StreamSettings of(String cluster, Member self) {
    long share = HeapShare.STREAMS.bytes();
    long onASmallHeap = Math.clamp(4 * share, Stream.MAX_FRAME_BYTES + (32L << 20), 256L << 20);
    long node = Math.max(share, onASmallHeap);
    return new StreamSettings(cluster, self, 128L << 20, node);
  }

  /** The same with other budgets. */
  public StreamSettings withBudgets(long peerBytes, long nodeBytes) {
    return new StreamSettings(cluster, self, peerBytes, nodeBytes);
  }
}
