package dev.troupe.topics;

/** One process's interest in one topic. It ends by itself when the process dies. Thread-safe. */
public interface Subscription {
  /** Ends it. What is already on its way to the mailbox still arrives. */
  void cancel();
}
