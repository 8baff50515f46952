package dev.troupe.process;

import java.time.Duration;
import java.util.Collection;
import java.util.Optional;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * What a process can do. Use it only inside that process's handlers; hand other threads {@link
 * #pid}. Once the process has been killed, its requests throw {@link KilledError}.
 */
public interface Context<M> extends Spawner {
  /** Code that runs later as a turn of this process, like any handler. */
  @FunctionalInterface
  interface Callback<T> {
    /** If this throws, the process dies. */
    void accept(T value) throws Exception;
  }

  /** This process. */
  Pid<M> pid();

  /** The process that spawned this one with a link, if any. It may be dead. */
  Optional<Pid<?>> parent();

  /** The node that this process runs on. */
  Processes processes();

  /** Sends one message to many. It is checked once, and crosses to each other node once. */
  <T> void sendAll(Collection<? extends Pid<? super T>> receivers, T message);

  /**
   * Calls without blocking: other messages are handled until {@code then} runs, exactly once. The
   * reply keeps its place among the replier's messages.
   */
  <Q, R> void ask(
      Recipient<Q> target,
      Function<Pid<R>, ? extends Q> request,
      Duration timeout,
      Callback<Outcome<R>> then);

  /** Runs one of the two callbacks when {@code stage} completes, if this process is still alive. */
  <T> void onComplete(CompletionStage<T> stage, Callback<T> then, Callback<Throwable> otherwise);

  /** Runs {@code then} when {@code stage} completes. If the stage fails, this process crashes. */
  default <T> void onComplete(CompletionStage<T> stage, Callback<T> then) {
    onComplete(
        stage,
        then,
        failure -> {
          throw failure instanceof Exception exception ? exception : new Exception(failure);
        });
  }

  /** Watches a process: {@link Behavior#onDown} runs once when it is dead or out of reach. */
  Monitor monitor(Recipient<?> target);

  /**
   * Ties two fates: when either process ends, the other gets an exit signal. There is one link per
   * pair. Linking to a dead process gives the signal {@link Reason#NO_PROCESS}.
   */
  void link(Pid<?> other);

  /** Removes a link. An {@link Exit} that is already queued stays. */
  void unlink(Pid<?> other);

  /**
   * Whether exit signals go to {@link Behavior#onExit}. Otherwise any reason but {@link
   * Reason#NORMAL} ends this process at once, with that reason.
   */
  void trapExits(boolean trap);

  /**
   * Whether this process takes its turns ahead of the others, however long their queue is. This is
   * for the few that keep a lease or a heartbeat, and do little in each turn. Beside a full load,
   * urgent processes together get only a fourteenth to a half of the workers' time. No message
   * changes its order.
   */
  void setUrgent(boolean urgent);

  /** Sends an exit signal. It needs no link and removes none. */
  void exit(Pid<?> target, Reason reason);

  /**
   * Ends a process at once with {@link Reason#KILLED}, even if it is busy or traps exits.
   *
   * <p>What it has already sent arrives before its {@code Down}. So that, and the release of its
   * names, wait for its open look-ups: a round trip, or up to 3.5 s in a fault.
   */
  void kill(Pid<?> target);

  /** Sends this process a message after a delay. */
  Timer sendAfter(Duration delay, M message);

  /** Sends this process a message again and again, each a period after the last was taken up. */
  Timer sendEvery(Duration period, M message);

  /** Runs {@link Behavior#onIdle} after {@code timeout}, unless anything else is handled first. */
  void idleTimeout(Duration timeout);

  /** Handles {@code message} next, ahead of the mailbox. */
  void continueWith(M message);

  /** Handles what follows with {@code next}, beginning with the postponed messages, in order. */
  void become(Behavior<M> next);

  /**
   * Keeps the message being handled until the next {@link #become}. It still counts against the
   * mailbox.
   */
  void postpone();

  /** Blocks for the oldest message that matches. Those skipped stay in order. */
  Optional<M> receive(Predicate<? super M> matches, Duration timeout);

  /** Blocks for the next message. */
  default Optional<M> receive(Duration timeout) {
    return receive(_ -> true, timeout);
  }

  /** Blocks for the oldest message of a type. */
  default <T extends M> Optional<T> receive(Class<T> type, Duration timeout) {
    return receive(type::isInstance, timeout).map(type::cast);
  }

  /** Blocks for the oldest signal that matches. Everything else stays in order. */
  Optional<Signal> receiveSignal(Predicate<? super Signal> matches, Duration timeout);

  /** How many messages wait in the mailbox, so that a process can shed load. */
  int backlog();

  /** Ends this process when the handler returns: {@link Behavior#onStop}, then the signals. */
  void stop(Reason reason);

  /** Ends this process with {@link Reason#NORMAL} when the handler returns. */
  default void stop() {
    stop(Reason.NORMAL);
  }

  /**
   * Stops, and replies after {@link Behavior#onStop} but before anyone sees the death. An entity
   * that stops in order replies only once the cluster has stored its end, and not at all if it
   * crashes first.
   */
  <R> void stopAndReply(Reason reason, Pid<R> caller, R reply);
}
