package dev.troupe.process.runtime;

import dev.troupe.process.Behavior;
import dev.troupe.process.CallFailedException;
import dev.troupe.process.Launch;
import dev.troupe.process.MailboxLimit;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.SpawnOptions;
import dev.troupe.process.schedule.Wait;
import dev.troupe.process.spi.AnyPid;
import dev.troupe.process.spi.Attachment;
import dev.troupe.process.spi.Labelled;
import dev.troupe.process.spi.UnstartedProcess;
import dev.troupe.process.time.Clock;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One request to spawn. The name, link, monitor and attachment are in place before the new process
 * is first scheduled, which is what makes them atomic with the spawn.
 *
 * @param spawner the process that asks, if one does
 */
record Spawning<T>(
    EngineCore engine,
    @Nullable Process<?> spawner,
    Behavior<T> behavior,
    SpawnOptions options,
    @Nullable Attachment attachment) {

  /** A killed process is buried within moments; this only keeps the wait from being endless. */
  private static final long EXIT_CLEANUP_NANOS = Duration.ofSeconds(30).toNanos();

  Spawning {
    Objects.requireNonNull(behavior, "behavior");
    if (spawner == null && (options.linked() || options.monitored())) {
      throw new IllegalArgumentException(
          "Only a process can link or monitor: spawn through its Context, or use whenDown");
    }
  }

  Pid<T> spawn() {
    return spawn(null);
  }

  UnstartedProcess<T> prepare(@Nullable AnyPid<?> parent) {
    var process = new Process<>(engine, behavior, mailboxLimit(), parent);
    admit(process);
    return new PreparedSpawn<>(process);
  }

  Launch<T> launch() {
    var started = new CompletableFuture<Pid<T>>();
    // The stages of the future are application code, so they get a task of their own.
    return new Launch<>(
        spawn((pid, failure) -> engine.execute(() -> Startup.complete(started, pid, failure))),
        started);
  }

  Pid<T> start(Duration timeout) {
    var started = new CompletableFuture<Pid<T>>();
    WaitDeadline patience = WaitDeadline.of(engine.clock, Clock.nanos(timeout));
    var inTime = new Wait();
    var atLast = new Wait();
    Process<T> process =
        spawn(
            (pid, failure) -> {
              Startup.complete(started, pid, failure);
              inTime.open();
              atLast.open();
            });
    Turn.ofCaller().await(inTime, patience);
    boolean tooSlow = process.abandonStart();
    if (tooSlow) {
      process.terminate(Reason.KILLED);
    }
    if (!started.isDone()) {
      Turn.ofCaller().await(atLast, WaitDeadline.of(engine.clock, EXIT_CLEANUP_NANOS));
    }
    if (tooSlow) {
      throw new CallFailedException("The start of " + process, Reason.TIMEOUT);
    }
    if (started.isCompletedExceptionally()) {
      var failure = (CallFailedException) started.exceptionNow();
      throw new CallFailedException("The start of " + process, failure.reason(), failure.isLoss());
    }
    return process;
  }

  private Process<T> spawn(@Nullable BiConsumer<Pid<T>, @Nullable CallFailedException> onStarted) {
    var process =
        new Process<>(engine, behavior, mailboxLimit(), options.linked() ? spawner : null);
    Turn turn = Turn.ofCaller();
    turn.enter();
    try {
      admit(process);
      ProcessMonitor monitor = null;
      if (spawner != null && options.linked()) {
        spawner.link(process);
      }
      if (spawner != null && options.monitored()) {
        monitor = ProcessMonitor.start(spawner, process);
      }
      if (onStarted != null) {
        process.report(
            new Startup(process, monitor, failure -> onStarted.accept(process, failure)));
      }
      process.scheduleStart();
    } finally {
      turn.leave();
    }
    return process;
  }

  private MailboxLimit mailboxLimit() {
    return options.mailbox() != null ? options.mailbox() : engine.settings.mailbox();
  }

  private void admit(Process<T> process) {
    if (attachment != null) {
      process.attach(attachment);
    }
    if (attachment instanceof Labelled labelled) {
      engine.table.add(process, labelled.label());
    } else {
      engine.table.add(process);
    }
    if (engine.endsAll()) {
      process.terminate(Reason.SHUTDOWN);
      throw new IllegalStateException("Node " + engine.id() + " has been closed");
    }
    if (options.name() instanceof LocalNames.Name<?> name && !name.claim(process)) {
      process.terminate(Reason.SHUTDOWN);
      throw new IllegalStateException("The " + name + " is taken");
    }
  }
}
