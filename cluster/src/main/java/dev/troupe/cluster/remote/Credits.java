package dev.troupe.cluster.remote;

import dev.troupe.process.runtime.MailboxFit;
import dev.troupe.process.schedule.GatedLock;
import dev.troupe.process.spi.AnyPid;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * How much may still be offered to each process on the other node. Thread-safe.
 *
 * <p>Invariant: offers from this node never exceed, by more than one for each sender, the room that
 * the receiver last granted. A warning from a full mailbox would come too late, since more than
 * fills it can be under way. So the sender asks ahead, in line with its messages, and the receiving
 * node keeps no state.
 *
 * <p>The same holds for all receivers together, and the room in their node's budget, which comes
 * with every answer. Only what a node has granted while it had none is not counted against that.
 * Such grants, and the offers on trust, could still fill it. So each answer also tells the room
 * below the brim of that budget, and beyond that a heavy offer goes only to a receiver that was
 * idle when it answered, and has been offered nothing since.
 *
 * <p>Any number of processes may poll this, and the network's thread brings the answers. So offers
 * take the lock in turn, and one to a receiver that is known to be full takes none.
 */
final class Credits {
  private static final long REVIEW_NANOS = 250_000_000;

  /** How long a question may stay unanswered before offers stop waiting for it. */
  private static final long ANSWER_NANOS = 100_000_000;

  /** An answer may be used up by what was sent since the question, or by other senders. */
  private static final int MAX_WAITS = 3;

  /** About what a message weighs in a mailbox, beyond its own weight. */
  private static final int BYTES_PER_LETTER = 32;

  private final class Account {
    final long receiver;

    // The first offer goes on trust, so that one now and then never waits.
    long messages = 1;
    long bytes = 1;
    volatile SessionControl.Room granted = new SessionControl.Room(0, 2, 2, 0, 0, false);
    long messagesSinceAsking;
    long bytesSinceAsking;
    long spentOnNodeAtAsking;
    volatile boolean asking;
    boolean overdue;
    boolean used;
    boolean isIdle;
    @Nullable WaitingSenders waiting;

    Account(long receiver) {
      this.receiver = receiver;
    }

    boolean isFull() {
      SessionControl.Room room = granted;
      return room.messages() == 0 || room.bytes() == 0;
    }

    boolean isLow() {
      return messages <= granted.messages() / 2
          || bytes <= granted.bytes() / 2
          || !nodeHasOver(lastNodeBytes / 2);
    }

    boolean nodeHasOver(long least) {
      return granted.nodeBytes() == 0 || mostOnNode - spentOnNode > least;
    }

    /** Whether the brim of the node's budget lets this offer go. */
    boolean fitsNode(int weight) {
      used = true;
      return !MailboxFit.isBudgeted(weight) || isIdle || spentOnNode < mostBelowBrim;
    }

    boolean spend(int weight) {
      used = true;
      if (messages <= 0 || bytes <= 0 || !nodeHasOver(0)) {
        return false;
      }
      if (weight > bytes && weight >= AnyPid.HEAVY_BYTES) {
        out.accept(new SessionControl.Overdraft(receiver, 1, weight));
      }
      spendOnNode(weight);
      messages--;
      bytes -= weight;
      bytesSinceAsking += weight;
      return true;
    }

    void spendOnNode(int weight) {
      spentOnNode += (long) weight + BYTES_PER_LETTER;
      messagesSinceAsking++;
      isIdle = false;
    }

    void wake(Executor workers) {
      if (waiting != null) {
        waiting.release(workers);
        waiting = null;
      }
    }
  }

  /** What one attempt to spend has come to. */
  private sealed interface Attempt {
    record Decided(boolean spent) implements Attempt {}

    record Waiting(Account account, WaitingSenders crowd) implements Attempt {}
  }

  private final Consumer<SessionControl> out;
  private final SessionTimer later;
  private final Map<Long, Account> accounts = new ConcurrentHashMap<>();
  private final Executor workers;
  private final GatedLock lock = new GatedLock();
  private volatile boolean closed;

  /** The weight of all offers so far, and how far the other node has let that rise. */
  private long spentOnNode;

  private long mostOnNode;
  private long lastNodeBytes;

  /** How far heavy offers to busy receivers may let it rise. The very first goes on trust. */
  private long mostBelowBrim = 1;

  Credits(Consumer<SessionControl> out, SessionTimer later, Executor workers) {
    this.workers = workers;
    this.out = out;
    this.later = later;
  }

  /** Whether the receiver's last word was that it has no room. */
  boolean isFull(long receiver) {
    Account account = accounts.get(receiver);
    return account != null && account.isFull();
  }

  /**
   * Takes credit for one message. An offer that has merely outrun its credit is not refused, but
   * waits for the answer that is under way.
   */
  boolean spend(long receiver, int weight) {
    for (int waits = 0; ; waits++) {
      if (accounts.get(receiver) instanceof Account known && known.asking && known.isFull()) {
        return closed;
      }
      int waited = waits;
      switch (lock.getInTurn(() -> attempt(receiver, weight, waited))) {
        case Attempt.Decided(boolean spent) -> {
          return spent;
        }
        case Attempt.Waiting(Account account, WaitingSenders crowd) -> {
          if (!crowd.await(ANSWER_NANOS)) {
            lock.runInTurn(() -> onUnanswered(account, crowd));
          }
        }
      }
    }
  }

  void onRoom(SessionControl.Room room) {
    lock.run(
        () -> {
          if (accounts.get(room.from()) instanceof Account account) {
            account.granted = room;
            account.messages = room.messages() - account.messagesSinceAsking;
            account.bytes = room.bytes() - account.bytesSinceAsking;
            mostOnNode = account.spentOnNodeAtAsking + room.nodeBytes();
            lastNodeBytes = room.nodeBytes();
            mostBelowBrim = account.spentOnNodeAtAsking + room.belowBrim();
            account.isIdle = room.isIdle() && account.messagesSinceAsking == 0;
            account.asking = false;
            account.overdue = false;
            account.wake(workers);
          }
        });
  }

  /** Without a stream an offer succeeds and does nothing, like one to a dead process. */
  void close() {
    lock.run(
        () -> {
          closed = true;
          accounts.values().forEach(account -> account.wake(workers));
        });
  }

  private Attempt attempt(long receiver, int weight, int waits) {
    Account account = open(receiver);
    boolean fitsNode = account.fitsNode(weight);
    if (closed || (fitsNode && account.spend(weight))) {
      return new Attempt.Decided(true);
    }
    boolean isRefusedByNode = !fitsNode && waits > 0 && account.granted.belowBrim() == 0;
    if (account.isFull() || account.overdue || isRefusedByNode || waits >= MAX_WAITS) {
      return new Attempt.Decided(false);
    }
    if (!fitsNode) {
      ask(account);
    }
    if (account.waiting == null) {
      account.waiting = new WaitingSenders();
    }
    return new Attempt.Waiting(account, account.waiting);
  }

  private void onUnanswered(Account account, WaitingSenders crowd) {
    if (account.waiting == crowd) {
      account.overdue = true;
      account.wake(workers);
    }
  }

  private Account open(long receiver) {
    Account account = accounts.get(receiver);
    if (account == null) {
      if (accounts.isEmpty()) {
        reviewLater();
      }
      account = new Account(receiver);
      accounts.put(receiver, account);
    }
    askIfLow(account);
    return account;
  }

  private void askIfLow(Account account) {
    if (account.isLow()) {
      ask(account);
    }
  }

  private void ask(Account account) {
    if (!account.asking) {
      account.asking = true;
      account.messagesSinceAsking = 0;
      account.bytesSinceAsking = 0;
      account.spentOnNodeAtAsking = spentOnNode;
      out.accept(new SessionControl.AskRoom(account.receiver));
    }
  }

  /** Forgets idle accounts, but keeps up with full receivers, which must get no offer on trust. */
  private void review() {
    accounts.values().removeIf(account -> !account.used && !account.asking && !account.isFull());
    accounts.forEach(
        (_, account) -> {
          account.used = false;
          if (account.isFull()) {
            askIfLow(account);
          }
        });
    if (!accounts.isEmpty()) {
      reviewLater();
    }
  }

  private void reviewLater() {
    later.run(REVIEW_NANOS, () -> lock.run(this::review));
  }
}
