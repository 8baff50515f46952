package dev.troupe.state.handle;

import dev.troupe.process.MailboxLimit;
import dev.troupe.process.Pid;
import dev.troupe.process.WorkClass;
import dev.troupe.process.spi.AfterOwnEnd;
import dev.troupe.state.StateUnavailableException;
import dev.troupe.state.Subscription;
import dev.troupe.state.WrongTypeException;
import dev.troupe.state.crdt.Places;
import dev.troupe.state.crdt.Row;
import dev.troupe.state.gateway.Backlogs;
import dev.troupe.state.gateway.ProcessPort;
import dev.troupe.state.read.Follower;
import dev.troupe.state.read.MirrorSubject;
import dev.troupe.state.read.Transition;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One subscription: it turns a mirror's transitions into messages for a process, and ends when that
 * process dies. It is a single object, as a node may have one for each of its processes.
 *
 * <p>Invariant: the protocol's thread only queues rows here. A worker decodes them, since that runs
 * the application's constructors, and then calls {@code toMessage}.
 */
final class StateSubscriber<C, M>
    implements Subscription, Follower, Lookouts.Listener, Consumer<Pid<?>> {
  private static final Logger LOG = LoggerFactory.getLogger(StateSubscriber.class);
  private static final int MAX_WAITING = MailboxLimit.DEFAULT.messages();
  private static final long MAX_WAITING_BYTES = MailboxLimit.DEFAULT.bytes();
  private static final long REFERENCE_BYTES = 4;

  /** Decodes and sends one change, which holds on to so many bytes; or ends a {@link #catchUp}. */
  private record Sending(
      long bytes, Runnable task, Runnable ifDropped, Backlogs.@Nullable Charge charge) {
    void release() {
      if (charge != null) {
        charge.release();
      }
    }
  }

  private final SharedHandle<?, C> handle;
  private final Pid<M> process;
  private final Function<? super C, ? extends M> toMessage;
  private final boolean ownsProcess;

  /** The snapshot has the class of the work that subscribed. */
  private final WorkClass madeIn = WorkClass.current();

  private @Nullable Runnable unwatch;
  private @Nullable Runnable endLookout;
  private @Nullable CompletableFuture<Subscription> ended;
  private volatile boolean closed;

  /** Only if they are records. It belongs to the worker that is sending. */
  private @Nullable ElementRows children;

  /** It is null unless a worker is running them. */
  private @Nullable Queue<Sending> waiting;

  private long waitingBytes;

  private StateSubscriber(
      SharedHandle<?, C> handle,
      Pid<M> process,
      Function<? super C, ? extends M> toMessage,
      boolean ownsProcess) {
    this.handle = handle;
    this.process = process;
    this.toMessage = toMessage;
    this.ownsProcess = ownsProcess;
  }

  static <C, M> Subscription ofProcess(
      SharedHandle<?, C> handle, Pid<M> process, Function<? super C, ? extends M> toMessage) {
    return new StateSubscriber<>(handle, process, toMessage, false).start();
  }

  /** The listener gets a process of its own, whose mailbox is its bounded queue. */
  static <C> Subscription ofListener(SharedHandle<?, C> handle, Consumer<? super C> listener) {
    var made = new CompletableFuture<StateSubscriber<C, C>>();
    Pid<C> process =
        handle
            .location
            .gateway()
            .processes()
            .spawn(change -> made.join().guard(() -> listener.accept(change)));
    made.complete(new StateSubscriber<>(handle, process, change -> change, true));
    return made.join().start();
  }

  private synchronized Subscription start() {
    boolean mustCheck = handle.location.stem() != null;
    if (mustCheck) {
      // As if a worker were sending, so that nothing is sent until the lookout has answered.
      waiting = new ArrayDeque<>(2);
    }
    try {
      handle.location.gateway().follow(this);
      if (mustCheck && !closed) {
        endLookout = handle.location.lookOutFor(this);
      }
    } catch (IllegalStateException tooMany) {
      close();
      throw tooMany;
    }
    if (!closed) {
      unwatch = processes().watch(process, this);
    } else if (endLookout != null) {
      endLookout.run();
    }
    return this;
  }

  @Override
  public void onClear() {
    sendWaiting();
  }

  @Override
  public void onOtherSpelling() {
    end(handle.location.hasOtherSpellings("subscribed to by itself"));
  }

  @Override
  public void onFailed(Throwable failure) {
    end(failure);
  }

  @Override
  public MirrorSubject subject() {
    return handle.location.subject();
  }

  @Override
  public void onSnapshot(List<Row> rows) {
    guard(() -> onWorker(null, 0, () -> madeIn.run(() -> sendSnapshot(rows))));
  }

  private void sendSnapshot(List<Row> rows) {
    List<Row> shown = handle.location.ownAmong(handle.location.checked(rows));
    children = handle.mayRespellChildren() ? new ElementRows(handle.location, rows) : null;
    convertAndSend(handle.snapshot(shown));
  }

  private void sendChange(List<Row> arrived, List<Difference> differences) {
    var _ = handle.location.checked(arrived);
    List<Difference> shown =
        children == null ? handle.location.ownOf(differences) : children.inOneSpelling(differences);
    if (!shown.isEmpty()) {
      handle.change(shown).ifPresent(this::convertAndSend);
    }
  }

  @Override
  public void onChange(Transition transition) {
    guard(
        () -> {
          List<Difference> differences = handle.differences(transition);
          List<Row> arrived = transition.arrived(handle.location.place());
          // The other rows of a changed entry are shared with the mirror, or were counted when they
          // left it.
          long bytes = Row.bytes(arrived) + transition.displacedBytes();
          for (Difference difference : differences) {
            bytes += REFERENCE_BYTES * (difference.before().size() + difference.after().size());
          }
          onWorker(
              transition,
              bytes,
              () -> handle.classOfChanges().run(() -> sendChange(arrived, differences)));
        });
  }

  @Override
  public void onWrongType(String held) {
    end(new WrongTypeException(handle.location.key(), Places.type(handle.location.place()), held));
  }

  @Override
  public void onStopped() {
    close();
  }

  /** Its process has died. */
  @Override
  public void accept(Pid<?> dead) {
    String why = "The listener fell too far behind, or its node is stopping";
    processes().execute(() -> end(ownsProcess ? new IllegalStateException(why) : null));
  }

  @Override
  public CompletableFuture<Subscription> ended() {
    return AfterOwnEnd.of(process, () -> !closed, future().copy());
  }

  @Override
  public CompletableFuture<Subscription> catchUp() {
    return handle.location.gateway().confirm(this).thenCompose(_ -> whenAllIsSent());
  }

  private synchronized CompletableFuture<Subscription> whenAllIsSent() {
    var sent = new CompletableFuture<Subscription>();
    Runnable fail =
        () ->
            sent.completeExceptionally(
                new StateUnavailableException("The subscription to " + handle + " has ended"));
    if (closed) {
      fail.run();
    } else if (waiting == null) {
      sent.complete(this);
    } else {
      waiting.add(new Sending(0, WorkClass.inherit(() -> sent.complete(this)), fail, null));
    }
    return sent;
  }

  @Override
  public void close() {
    end(null);
  }

  private void onWorker(@Nullable Transition source, long bytes, Runnable sending) {
    if (enqueue(source, bytes, sending)) {
      processes().execute(this::sendWaiting);
    }
  }

  /** Returns whether it is the first, so that nobody is sending yet. */
  private synchronized boolean enqueue(@Nullable Transition source, long bytes, Runnable task) {
    if (closed) {
      return false;
    }
    boolean first = waiting == null;
    Backlogs backlogs = handle.location.gateway().backlogs();
    if (waiting == null) {
      waiting = new ArrayDeque<>(2);
    } else if (waiting.size() >= MAX_WAITING
        || waitingBytes > MAX_WAITING_BYTES
        || (waiting.size() > 1 && !backlogs.letsGrow(waitingBytes))) {
      throw new IllegalStateException(
          "It is %d changes of %d bytes behind. Look for a slow toMessage function or constructor"
              .formatted(waiting.size(), waitingBytes));
    }
    // Nearly every change finds none before it, and so touches no shared count.
    Backlogs.Charge charge = source == null || first ? null : backlogs.shared(source, bytes);
    if (charge != null) {
      charge.hold();
    }
    waiting.add(new Sending(bytes, task, () -> {}, charge));
    waitingBytes += bytes;
    return first;
  }

  private synchronized @Nullable Runnable dequeue() {
    Sending next = waiting == null ? null : waiting.poll();
    if (next == null) {
      waiting = null;
      return null;
    }
    waitingBytes -= next.bytes;
    next.release();
    return next.task;
  }

  private void sendWaiting() {
    guard(
        () -> {
          for (Runnable sending; (sending = dequeue()) != null; ) {
            sending.run();
          }
        });
  }

  private void convertAndSend(C change) {
    process.send(toMessage.apply(change));
  }

  /** The application's code and its values must not take the protocol down. */
  private void guard(Runnable step) {
    try {
      if (!closed) {
        step.run();
      }
    } catch (Throwable failure) {
      end(failure);
    }
  }

  private void end(@Nullable Throwable failure) {
    Runnable release;
    Runnable releaseLookout;
    Queue<Sending> dropped;
    synchronized (this) {
      if (closed) {
        return;
      }
      closed = true;
      release = unwatch;
      releaseLookout = endLookout;
      dropped = waiting;
      waiting = null;
    }
    if (dropped != null) {
      dropped.forEach(Sending::release);
      processes().execute(() -> dropped.forEach(sending -> sending.ifDropped.run()));
    }
    handle.location.gateway().unfollow(this);
    if (release != null) {
      release.run();
    }
    if (releaseLookout != null) {
      releaseLookout.run();
    }
    if (ownsProcess) {
      processes().stop(process);
    }
    if (failure == null) {
      processes().execute(() -> future().complete(this));
    } else {
      LOG.warn("A subscription to {} has ended: {}", handle, failure.toString());
      processes().execute(() -> future().completeExceptionally(failure));
    }
  }

  private synchronized CompletableFuture<Subscription> future() {
    if (ended == null) {
      ended = new CompletableFuture<>();
    }
    return ended;
  }

  private ProcessPort processes() {
    return handle.location.gateway().processes();
  }
}
