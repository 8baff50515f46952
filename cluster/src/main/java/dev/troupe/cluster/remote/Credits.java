package dev.troupe.cluster.remote;

import dev.troupe.process.schedule.Wait;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * How much may still be offered to each process on the other node. Thread-safe.
 *
 * <p>Invariant: offers from this node never exceed, by more than one for each sender, the room that
 * the receiver last granted. A warning from a full mailbox would come too late, since more than
 * fills it can be under way. So the sender asks ahead, in line with its messages, and the receiving
 * node keeps no state.
 */
final class Credits {
  private static final long REVIEW_NANOS = 250_000_000;

  /** How long a question may stay unanswered before offers stop waiting for it. */
  private static final long ANSWER_NANOS = 100_000_000;

  /** An answer may be used up by what was sent since the question, or by other senders. */
  private static final int MAX_WAITS = 3;

  private static final class Account {
    // The first offer goes on trust, so that one now and then never waits.
    long messages = 1;
    long bytes = 1;
    Control.Room granted = new Control.Room(0, 2, 2);
    long messagesSinceAsking;
    long bytesSinceAsking;
    boolean asking;
    boolean overdue;
    boolean used;
    final List<Wait> waiting = new ArrayList<>(0);

    boolean isFull() {
      return granted.messages() == 0 || granted.bytes() == 0;
    }

    boolean isLow() {
      return messages <= granted.messages() / 2 || bytes <= granted.bytes() / 2;
    }

    boolean spend(int count, long weight) {
      used = true;
      if (messages <= 0 || bytes <= 0) {
        return false;
      }
      messages -= count;
      messagesSinceAsking += count;
      bytes -= weight;
      bytesSinceAsking += weight;
      return true;
    }

    void wake() {
      waiting.forEach(Wait::open);
      waiting.clear();
    }
  }

  private final Consumer<Control> out;
  private final Later later;
  private final Map<Long, Account> accounts = new HashMap<>();
  private boolean closed;

  Credits(Consumer<Control> out, Later later) {
    this.out = out;
    this.later = later;
  }

  /** Whether the receiver's last word was that it has no room. */
  synchronized boolean isFull(long receiver) {
    Account account = accounts.get(receiver);
    return account != null && account.isFull();
  }

  /**
   * Takes credit for one message. An offer that has merely outrun its credit is not refused, but
   * waits for the answer that is under way.
   */
  boolean spend(long receiver, int weight) {
    for (int waits = 0; ; waits++) {
      Account account;
      Control.Room before;
      Wait answer;
      synchronized (this) {
        account = open(receiver);
        if (closed || account.spend(1, weight)) {
          return true;
        }
        if (account.isFull() || account.overdue || waits == MAX_WAITS) {
          return false;
        }
        before = account.granted;
        answer = new Wait();
        account.waiting.add(answer);
      }
      answer.await(ANSWER_NANOS);
      synchronized (this) {
        if (account.granted == before) {
          account.overdue = true;
          account.wake();
        }
      }
    }
  }

  /** Takes credit for one message from each of so many nodes, if there is some now. */
  synchronized boolean spendShare(long receiver, int weight, int nodes) {
    return closed || open(receiver).spend(nodes, (long) weight * nodes);
  }

  synchronized void onRoom(Control.Room room) {
    Account account = accounts.get(room.from());
    if (account != null) {
      account.granted = room;
      account.messages = room.messages() - account.messagesSinceAsking;
      account.bytes = room.bytes() - account.bytesSinceAsking;
      account.asking = false;
      account.overdue = false;
      account.wake();
    }
  }

  /** Without a stream an offer succeeds and does nothing, like one to a dead process. */
  synchronized void close() {
    closed = true;
    accounts.values().forEach(Account::wake);
  }

  private Account open(long receiver) {
    Account account = accounts.get(receiver);
    if (account == null) {
      if (accounts.isEmpty()) {
        later.run(REVIEW_NANOS, this::review);
      }
      account = new Account();
      accounts.put(receiver, account);
    }
    askIfLow(receiver, account);
    return account;
  }

  private void askIfLow(long receiver, Account account) {
    if (!account.asking && account.isLow()) {
      account.asking = true;
      account.messagesSinceAsking = 0;
      account.bytesSinceAsking = 0;
      out.accept(new Control.AskRoom(receiver));
    }
  }

  /** Forgets idle accounts, but keeps up with full receivers, which must get no offer on trust. */
  private synchronized void review() {
    accounts.values().removeIf(account -> !account.used && !account.asking && !account.isFull());
    accounts.forEach(
        (receiver, account) -> {
          account.used = false;
          if (account.isFull()) {
            askIfLow(receiver, account);
          }
        });
    if (!accounts.isEmpty()) {
      later.run(REVIEW_NANOS, this::review);
    }
  }
}
