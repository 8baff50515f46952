package dev.troupe.process.testing;

import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Down;
import dev.troupe.process.Exit;
import dev.troupe.process.Monitor;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.Recipient;
import dev.troupe.process.Signal;
import dev.troupe.process.SpawnOptions;
import dev.troupe.process.message.Opaque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/**
 * A process that a test looks into. It keeps its messages and signals in one queue, in the order of
 * arrival, and it traps exits.
 *
 * <p>Each {@code expect} takes the <i>next</i> arrival, and throws {@link AssertionError} if that
 * is something else or if nothing comes within {@link Testbed#PATIENCE}. None moves the clock.
 */
public final class Probe<M> {
  private static final int CAPACITY = 1_000_000;

  /** Code for a probe to run as its own. */
  @FunctionalInterface
  public interface Action<M, R> {
    /** May block, like any handler. */
    R apply(Context<M> self) throws Exception;
  }

  private record Task<M>(Context.Callback<Context<M>> body) implements Opaque {}

  private final Testbed testbed;
  private final BlockingQueue<Object> arrivals = new LinkedBlockingQueue<>(CAPACITY);
  private final Pid<Object> pid;

  Probe(Testbed testbed) {
    this.testbed = testbed;
    this.pid = testbed.start(new Recorder());
  }

  /** Where to send to this probe. */
  @SuppressWarnings("unchecked") // It takes anything.
  public Pid<M> pid() {
    return (Pid<M>) pid;
  }

  /** The next message. */
  @SuppressWarnings("unchecked")
  public M expectMessage() {
    Object arrival = next("a message");
    if (arrival instanceof Signal) {
      throw unexpected("a message", arrival);
    }
    return (M) arrival;
  }

  /** The next message, which must be of this type. */
  public <T extends M> T expectMessage(Class<T> type) {
    Object arrival = next("a " + type.getSimpleName());
    if (!type.isInstance(arrival)) {
      throw unexpected("a " + type.getSimpleName(), arrival);
    }
    return type.cast(arrival);
  }

  /** The next messages must equal these, in this order. */
  @SafeVarargs
  public final void expect(M... messages) {
    for (M message : messages) {
      Object arrival = next(message);
      if (!message.equals(arrival)) {
        throw unexpected(message, arrival);
      }
    }
  }

  /** A monitor of {@code target} must fire next. Returns its reason. */
  public Reason expectDown(Pid<?> target) {
    return expectSignal(Down.class, target);
  }

  /** An exit signal from {@code source} must come next. Returns its reason. */
  public Reason expectExit(Pid<?> source) {
    return expectSignal(Exit.class, source);
  }

  /** Nothing more may have arrived by the time that all processes are quiet. */
  public void expectNothing() {
    List<Object> rest = drain();
    if (!rest.isEmpty()) {
      throw unexpected("nothing", rest);
    }
  }

  /** Waits until all processes are quiet, then takes all messages and signals. */
  public List<Object> drain() {
    testbed.settle();
    var all = new ArrayList<>();
    arrivals.drainTo(all);
    return all;
  }

  /** Monitors {@code target}, for {@link #expectDown}. */
  public Monitor monitor(Recipient<?> target) {
    return get(self -> self.monitor(target));
  }

  /** Links to {@code other}, for {@link #expectExit}. */
  public void link(Pid<?> other) {
    run(self -> self.link(other));
  }

  /** Starts a process whose parent this probe is. */
  public <T> Pid<T> startLinked(Behavior<T> behavior) {
    return get(self -> self.start(behavior, SpawnOptions.LINKED, Testbed.PATIENCE));
  }

  /** Runs {@code action} inside the probe, and waits for it; see {@link #get}. */
  public void run(Context.Callback<Context<M>> action) {
    get(
        self -> {
          action.accept(self);
          return true;
        });
  }

  /** Runs {@code action} inside the probe. What it throws is thrown here; the probe lives on. */
  public <R> R get(Action<M, R> action) {
    return testbed.await(submit(action));
  }

  /**
   * Like {@link #get}, without waiting: for an action that blocks until the test moves the clock.
   */
  public <R> CompletableFuture<R> submit(Action<M, R> action) {
    var result = new CompletableFuture<R>();
    pid.send(
        new Task<M>(
            self -> {
              try {
                result.complete(action.apply(self));
              } catch (Exception | AssertionError thrown) {
                result.completeExceptionally(thrown);
              }
            }));
    return result;
  }

  private Reason expectSignal(Class<? extends Signal> type, Pid<?> source) {
    String wanted = "the " + type.getSimpleName() + " of " + source;
    Object arrival = next(wanted);
    if (type.isInstance(arrival) && type.cast(arrival).pid().equals(source)) {
      return type.cast(arrival).reason();
    }
    throw unexpected(wanted, arrival);
  }

  private Object next(Object wanted) {
    try {
      Object arrival = arrivals.poll(Testbed.PATIENCE.toNanos(), TimeUnit.NANOSECONDS);
      if (arrival == null) {
        throw new AssertionError(
            "Probe %s expected %s, but nothing came. %s".formatted(pid, wanted, testbed.hint()));
      }
      return arrival;
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw new AssertionError("Interrupted while expecting " + wanted, interrupted);
    }
  }

  private AssertionError unexpected(Object wanted, Object arrival) {
    return new AssertionError("Probe %s expected %s, but got %s".formatted(pid, wanted, arrival));
  }

  private final class Recorder implements Behavior<Object> {
    @Override
    public void onStart(Context<Object> self) {
      self.trapExits(true);
    }

    @Override
    @SuppressWarnings("unchecked")
    public void onMessage(Context<Object> self, Object message) throws Exception {
      if (message instanceof Task<?> task) {
        ((Task<Object>) task).body().accept(self);
      } else {
        arrivals.add(message);
      }
    }

    @Override
    public void onDown(Context<Object> self, Down down) {
      arrivals.add(down);
    }

    @Override
    public void onExit(Context<Object> self, Exit exit) {
      arrivals.add(exit);
    }
  }
}
