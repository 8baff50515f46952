package dev.troupe.process.testing;

import dev.troupe.process.Behavior;
import dev.troupe.process.Pid;
import dev.troupe.process.Processes;
import dev.troupe.process.SpawnOptions;
import dev.troupe.process.runtime.Engine;
import dev.troupe.process.runtime.EngineSettings;
import dev.troupe.process.time.ManualClock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** The processes of one node, without a network, for one test. */
public final class Testbed implements AutoCloseable {
  /** How long, in real time, a test waits for something before it fails. */
  public static final Duration PATIENCE = Duration.ofSeconds(30);

  /** So that processes race even on a small machine. */
  private static final int MIN_WORKERS = 2;

  private static final int MAX_WORKERS = 8;
  private static final int MAX_NAMED = 5;

  private final @Nullable ManualClock clock;
  private final Engine engine;

  private Testbed(@Nullable ManualClock clock) {
    var settings = EngineSettings.named("test");
    settings = settings.withWorkers(Math.clamp(settings.workers(), MIN_WORKERS, MAX_WORKERS));
    this.clock = clock;
    this.engine = clock == null ? Engine.start(settings) : Engine.start(settings, clock);
  }

  /** A testbed whose time stands still between calls of {@link #advance}. */
  public static Testbed withVirtualTime() {
    return new Testbed(new ManualClock());
  }

  /** A testbed whose timers follow the machine's clock. */
  public static Testbed withRealTime() {
    return new Testbed(null);
  }

  /** What the code under test is given in place of a node's processes. */
  public Processes processes() {
    return engine;
  }

  /** Spawns a process and waits until it has started. */
  public <M> Pid<M> start(Behavior<M> behavior) {
    return engine.start(behavior, SpawnOptions.DEFAULT, PATIENCE);
  }

  /** A new probe. */
  public <M> Probe<M> probe() {
    return new Probe<>(this);
  }

  /**
   * Waits until nothing more happens without time passing: every process is idle, or blocked in a
   * receive, a call, a start or {@link Processes#sleep}.
   *
   * @throws AssertionError if a process keeps running, or blocks on something else
   */
  public void settle() {
    if (clock == null) {
      awaitQuiet();
    } else {
      advance(Duration.ZERO);
    }
  }

  /** Moves virtual time from timer to timer, and {@linkplain #settle settles} around each. */
  public void advance(Duration time) {
    if (clock == null) {
      throw new IllegalStateException("Real time cannot be advanced; use withVirtualTime()");
    }
    if (time.isNegative()) {
      throw new IllegalArgumentException("Time cannot go back, as by " + time);
    }
    clock.advance(time, this::awaitQuiet);
  }

  /**
   * The result of {@code future}. If that failed with an unchecked exception, it is thrown as is.
   */
  public <T> T await(Future<T> future) {
    try {
      return future.get(PATIENCE.toNanos(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException failed) {
      switch (failed.getCause()) {
        case RuntimeException unchecked -> throw unchecked;
        case Error error -> throw error;
        case null, default -> throw new AssertionError("The future failed", failed.getCause());
      }
    } catch (TimeoutException _) {
      throw new AssertionError("The future did not complete. " + hint());
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw new AssertionError("Interrupted while awaiting a future", interrupted);
    }
  }

  /** Ends all processes, without running their stop hooks. */
  @Override
  public void close() {
    engine.close();
  }

  /** What to look at when a wait was in vain. */
  String hint() {
    List<String> running = new ArrayList<>();
    engine.forEachProcess(
        process -> {
          if (process.running() && running.size() < MAX_NAMED) {
            running.add(process.pid() + " " + process.behavior().getName());
          }
        });
    return "Inside a handler: %s.%s"
        .formatted(
            running, clock == null ? "" : " Time is virtual: no timer fires until advance().");
  }

  private void awaitQuiet() {
    if (!engine.awaitQuiet(PATIENCE)) {
      throw new AssertionError(
          "The processes did not settle: one keeps running, or blocks outside the runtime. "
              + hint());
    }
  }
}
