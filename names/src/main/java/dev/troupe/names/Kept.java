package dev.troupe.names;

import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.spi.Moves;
import java.util.concurrent.CompletableFuture;

/**
 * A process that the cluster keeps alive. A send, a call or a monitor starts it if it is not
 * running.
 *
 * <p>From then on it is restarted in place when it crashes, started on a survivor when its node is
 * lost, and started again after a restart of the whole cluster, each time with a new pid and a
 * fresh behaviour. That lasts until it is {@linkplain #stop stopped}, ends in an {@linkplain
 * Reason#isOrderly orderly} way, or exceeds its restart limit. In the last case it is given up: it
 * {@linkplain KeepAliveOptions#rest rests}, and only then does a use start it again.
 *
 * <p>When it is moved, it first finishes its work: it handles all that was sent to it by name, also
 * what it has postponed, and runs the callbacks of its {@code ask} and {@code onComplete}. Then it
 * stops with {@link #MOVED}. Timers are not waited for. A message that is sent meanwhile waits a
 * second at most, and then goes to it or to its successor.
 *
 * <p>It may be passivated, that is, stopped until its next use, by calling {@code stop()} in {@code
 * onIdle} or with {@link KeepAliveOptions#withIdleTimeout}. Neither loses a message sent by name.
 *
 * <p>Its watchers are told of an orderly end of its own, and the reply of {@code stopAndReply}
 * leaves, only once three disks have that end. If that takes over 3.5 s, they get {@code
 * NAME_LOST}. If its node has begun to close, they get {@code SHUTDOWN}, and so does {@code
 * onStop}. In both cases the reply is not sent, and it may run again.
 *
 * <p>Its messages by name never overtake those of its earlier runs, and the monitors of a former
 * run fire within 5 s of its successor's start. One that always has a callback outstanding, as in a
 * long poll, uses up its whole stop timeout at each move.
 */
public interface Kept<M> extends Named<M> {
  /**
   * Why a process stops when it is handed to another node. It has handled all that was sent to it
   * by name.
   */
  Reason MOVED = Moves.MOVED;

  /**
   * Why a process stops when it is to be moved or stopped, but has not finished its work within the
   * {@linkplain KeepAliveOptions#stopTimeout time allowed}. Its callbacks and the messages to its
   * pid are lost, and its calls fail. In a move, whatever else was sent to it by any name and is
   * unhandled or postponed goes to its successor, in order and ahead of newer messages. That is so
   * too if it has to be killed, but for the message in hand.
   */
  Reason UNFINISHED = new Reason.Failed("stopped before it had finished its work");

  /** The id that was passed to {@link KeepAlive#get}. */
  String id();

  /**
   * Starts the process unless it is running, also if it was given up and is still resting.
   *
   * @param placement matters only if it is not running
   * @return completes once it has been spawned and its id is on disk, or fails with {@link
   *     NameUnavailableException} after 10 s, in which case it may be running all the same. If
   *     thousands are asked for at once, the wait for its turn does not count
   */
  CompletableFuture<Pid<M>> start(Placement placement);

  /** Starts it where the kind's options say. */
  CompletableFuture<Pid<M>> start();

  /**
   * Waits until the process runs within reach, and starts it if need be, as a message would. This
   * is how to find it again after a {@code Down}: waiting through a partition costs nothing, and
   * however many wait, they are served at a pace that leaves room for live traffic.
   *
   * @return a pid to monitor, since it may have died already. Fails with {@link
   *     NameUnavailableException} if the process was given up and is resting, or after about a
   *     minute. It may also fail, and start nothing, once the calling process has ended for any
   *     reason but {@code NORMAL}
   */
  CompletableFuture<Pid<M>> reach();

  /**
   * Hands the process to the node of that name, as a drain would. That is no restart. Like a {@link
   * Placement} it is a wish: if that node fails or is slow just then, the process starts on
   * another.
   *
   * @return true once it has left for that node, or if it is there; false if it is not running, or
   *     that node is out of reach, draining or has not declared the kind. Fails with {@link
   *     NameUnavailableException} after 10 s, in which case it may move all the same
   */
  CompletableFuture<Boolean> moveTo(String node);

  /**
   * Stops the process with {@link Reason#SHUTDOWN} once it has finished its work, as in a move, and
   * forgets its id. A later message starts it anew. The stop, and its 10 s, begin only once the
   * messages that the caller has sent by this name have left, or have been dropped, and this node's
   * search for the holder on behalf of earlier monitors has ended. A {@link #start} or {@link
   * #reach} that has not completed may take effect before the stop or after it.
   *
   * <p>The stop is confirmed once it is on three disks, where it leaves one small row for good: no
   * start that was written before it, however late that arrives, brings the process back. Two of
   * those must be its homes, so it can fail on the larger side of a cut too.
   *
   * @return whether it was running; fails with {@link NameUnavailableException} if the stop is not
   *     confirmed within 10 s, in which case the process may come back
   */
  CompletableFuture<Boolean> stop();
}
