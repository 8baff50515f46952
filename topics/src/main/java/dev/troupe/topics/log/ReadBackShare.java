package dev.troupe.topics.log;

/** The room that one topic has taken for the keys that it reads back from disk. Thread-safe. */
public final class ReadBackShare {
  private final KeyBudget budget;
  private long bytes;
  private boolean isClosed;

  ReadBackShare(KeyBudget budget) {
    this.budget = budget;
  }

  /** Takes room for so many more keys. If there is none, it closes. */
  public synchronized boolean take(int keys) {
    long more = (long) keys * KeyTable.ROW_BYTES;
    if (!isClosed && (more == 0 || budget.tryTake(more, bytes + more))) {
      bytes += more;
    } else {
      close();
    }
    return !isClosed;
  }

  public synchronized boolean isClosed() {
    return isClosed;
  }

  /** Gives all its room back, and takes no more. */
  public synchronized void close() {
    budget.add(-bytes);
    bytes = 0;
    isClosed = true;
  }
}
