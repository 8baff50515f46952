package dev.troupe.process.spi;

import dev.troupe.process.Pid;
import dev.troupe.process.Processes;
import dev.troupe.process.Reason;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** For those that fill local mailboxes, and so must know how much room they have. */
public interface DeliveryEngine extends TaskEngine, Processes {
  /**
   * Delivers a message of about {@code bytes} that the application's code has yet to make. That
   * code runs in the receiver's turn, so a thread with deadlines may call this. An endpoint has no
   * turns, and its message is made at once.
   */
  <M> void deliverLazily(AnyPid<M> local, Supplier<? extends M> message, int bytes);

  /**
   * Sends to receivers that are not known yet. All that the caller sends later waits until they
   * are. The result is their number, and completes on a worker once the message has left.
   *
   * @param isOutOfReach whether nobody could tell the receivers now, so that it holds no sender
   *     back
   * @param unsent makes the failure for a message that its sender's end has dropped
   */
  <M> CompletableFuture<Integer> sendLater(
      CompletableFuture<List<Pid<M>>> receivers,
      M message,
      boolean isOutOfReach,
      Supplier<? extends RuntimeException> unsent);

  /** Whether a pid is a process of this node, as opposed to one that takes a single reply. */
  boolean hasMailbox(Pid<?> pid);

  /** What a local process has room for. A dead one takes anything. */
  MailboxRoom roomIn(Pid<?> local);

  /** How much more all mailboxes together take before offers are refused. */
  long roomInBudget();

  /** Like {@link #roomInBudget}, for heavy offers to busy processes whose mailboxes are empty. */
  long roomBelowBrim();

  /** The most that all mailboxes together may hold. */
  long mailboxBudgetBytes();

  /** About how much they hold now. */
  long mailboxBytes();

  /** Has a local process stop itself once it has handled what is in its mailbox now. */
  void stopAfterBacklog(Pid<?> local, Reason reason);

  /** The names that a local process goes by. */
  List<String> labelsOf(Pid<?> local);

  /** Null unless timers or traces have been turned on. */
  @Nullable Observer observer();
}
