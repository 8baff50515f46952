package dev.troupe.process;

/**
 * The parts of the heap that a node's queues and tables may take by default. Whatever grows with
 * the load takes its bound from here.
 *
 * <p>An overload can fill all the queues at once. Together they fit into the two thirds of the heap
 * that a node should have beyond its live data. The tables are live data, and all shares together
 * fit into the heap. On a heap of under 4 GiB some are raised, so that the largest message fits.
 */
public enum HeapShare {
  /** All mailboxes. */
  MAILBOXES(1 / 4.0, 1),

  /**
   * What has been read from disk and not yet passed on. For topics it follows the mailboxes'
   * budget.
   */
  PAGES(1 / 16.0, 1),

  /** What the streams to other nodes have yet to send. */
  STREAMS(1 / 16.0, 1),

  /**
   * The unread messages of a protocol: that of names, shared state, the logs' seats or their
   * holder.
   */
  PROTOCOL_INBOX(1 / 72.0, 4),

  /** Durable messages on their way to disk. */
  DURABLE_WRITES(1 / 32.0, 1),

  /** Records on their way to disk. Those that are read count as the unread mail of the holder. */
  RECORD_COMMITS(1 / 64.0, 1),

  /** What is left for the application's own queues, such as those to its clients. */
  APPLICATION(3 / 16.0, 1),

  /** The keys by which topics know a retry. */
  RETRY_KEYS(1 / 8.0, 0),

  /** The recent keys that durable topics have read back after a change of owner. */
  KEYS_READ_BACK(1 / 32.0, 0),

  /** The older keys that durable topics have read from disk for a late retry. More go to a file. */
  STORED_KEYS(1 / 32.0, 0),

  /** What waits for a stuck subscription to shared state, or for a group that is out of reach. */
  STATE_BACKLOGS(1 / 32.0, 0),

  /** This node's subscriptions to shared state, at 256 bytes each. */
  SUBSCRIPTIONS(1 / 16.0, 0),

  /** What one port holds for connections that have yet to show a right to it. */
  STRANGERS(3 / 64.0, 0);

  private final double fraction;

  /** How many queues have such a share. It is 0 for what an overload does not fill. */
  private final int queues;

  HeapShare(double fraction, int queues) {
    this.fraction = fraction;
    this.queues = queues;
  }

  /** The share in this JVM. */
  public long bytes() {
    return (long) (Runtime.getRuntime().maxMemory() * fraction);
  }

  /** The most that it ever takes of the heap. */
  double atMost() {
    return fraction * Math.max(1, queues);
  }

  /** The part of the heap that it takes in the worst overload. */
  double inAnOverload() {
    return fraction * queues;
  }
}
