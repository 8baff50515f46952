package dev.troupe.process.runtime;

import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Launch;
import dev.troupe.process.Monitor;
import dev.troupe.process.Outcome;
import dev.troupe.process.Pid;
import dev.troupe.process.Processes;
import dev.troupe.process.Reason;
import dev.troupe.process.Recipient;
import dev.troupe.process.Script;
import dev.troupe.process.Signal;
import dev.troupe.process.SpawnOptions;
import dev.troupe.process.Timer;
import dev.troupe.process.message.Messages;
import dev.troupe.process.time.Clock;
import java.time.Duration;
import java.util.Collection;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Checks each request of a handler, and passes it on. It has no state, so a handler may keep it.
 */
record ProcessContext<M>(Process<M> process) implements Context<M> {
  @Override
  public Pid<M> pid() {
    return process;
  }

  @Override
  public Optional<Pid<?>> parent() {
    return Optional.ofNullable(process.parent);
  }

  @Override
  public Processes processes() {
    return process.engine;
  }

  @Override
  public <T> Pid<T> spawn(Behavior<T> behavior, SpawnOptions options) {
    return spawning(behavior, options).spawn();
  }

  @Override
  public <T> Launch<T> launch(Behavior<T> behavior, SpawnOptions options) {
    return spawning(behavior, options).launch();
  }

  @Override
  public <T> Pid<T> start(Behavior<T> behavior, SpawnOptions options, Duration timeout) {
    return spawning(behavior, options).start(timeout);
  }

  @Override
  public <T> void sendAll(Collection<? extends Pid<? super T>> receivers, T message) {
    turn().sendAll(receivers, message);
  }

  @Override
  public <Q, R> void ask(
      Recipient<Q> target,
      Function<Pid<R>, ? extends Q> request,
      Duration timeout,
      Callback<Outcome<R>> onOutcome) {
    requireCallbacks("call()");
    Callback<Outcome<R>> then = Observed.callback(process, onOutcome);
    var callback = new PendingCallback(process, true);
    Call.<Q, R>withListener(
        Destination.of(target),
        request,
        timeout,
        outcome -> callback.post(() -> then.accept(outcome)));
    callback.count();
  }

  @Override
  public <T> void onComplete(
      CompletionStage<T> stage, Callback<T> onValue, Callback<Throwable> onFailure) {
    requireCallbacks("the future's get()");
    Headroom.require();
    Callback<Errand> inTrace = Observed.callback(process, Errand::run);
    var callback = new PendingCallback(process, false);
    stage.whenComplete(
        (value, failure) ->
            callback.post(
                failure == null
                    ? () -> inTrace.accept(() -> onValue.accept(value))
                    : () -> inTrace.accept(() -> onFailure.accept(cause(failure)))));
    if (!AfterOwnEnd.awaitsEndOf(process, stage)) {
      callback.count();
    }
  }

  @Override
  public Monitor monitor(Recipient<?> target) {
    Destination<?> bound = Destination.of(target).bind();
    Turn turn = turn();
    turn.enter();
    try {
      return ProcessMonitor.start(process, bound);
    } finally {
      turn.leave();
    }
  }

  @Override
  public void link(Pid<?> other) {
    turn().act(() -> process.link(AnyPid.of(other)));
    process.requireAlive();
  }

  @Override
  public void unlink(Pid<?> other) {
    turn().act(() -> process.unlink(AnyPid.of(other)));
    process.requireAlive();
  }

  @Override
  public void trapExits(boolean trap) {
    turn();
    process.trapExits(trap);
  }

  @Override
  public void exit(Pid<?> target, Reason reason) {
    Objects.requireNonNull(reason, "reason");
    turn().signal(AnyPid.of(target), pid -> pid.exitFrom(process, reason));
  }

  @Override
  public void kill(Pid<?> target) {
    turn().signal(AnyPid.of(target), pid -> pid.terminate(Reason.KILLED));
  }

  @Override
  public Timer sendAfter(Duration delay, M content) {
    M message = Messages.frozen(content);
    turn().weigh(message);
    return ProcessTimer.once(process, Clock.nanos(delay), message);
  }

  @Override
  public Timer sendEvery(Duration period, M content) {
    M message = Messages.frozen(content);
    turn().weigh(message);
    if (!period.isPositive()) {
      throw new IllegalArgumentException("A period must be positive, not " + period);
    }
    return ProcessTimer.every(process, Clock.nanos(period), message);
  }

  @Override
  public void idleTimeout(Duration timeout) {
    turn();
    process.agenda().idleAfter(Clock.nanos(timeout));
  }

  @Override
  public void continueWith(M content) {
    Turn turn = turn();
    M message = Observed.outgoing(process.engine, content);
    var letter = Letter.message(message, turn.weigh(message));
    turn.act(() -> process.agenda().continueWith(letter));
  }

  @Override
  public void become(Behavior<M> next) {
    turn();
    if (Objects.requireNonNull(next, "next") instanceof Script) {
      throw new IllegalArgumentException("A script can only be spawned; call its run() instead");
    }
    process.become(next);
  }

  @Override
  public void postpone() {
    Turn turn = turn();
    M message = turn.handling == null ? null : messageIn(turn.handling);
    if (message == null) {
      throw new IllegalStateException("Only onMessage can postpone, and only once");
    }
    Letter letter =
        Summons.in(Objects.requireNonNull(turn.handling)) instanceof Summons summons
            ? Letter.notice(summons)
            : Letter.message(message, turn.weigh(message));
    turn.handling = null;
    turn.act(() -> process.agenda().postpone(letter));
  }

  @Override
  public Optional<M> receive(Predicate<? super M> matches, Duration timeout) {
    Letter letter =
        select(
            candidate -> {
              M message = messageIn(candidate);
              return message != null && matches.test(message);
            },
            timeout);
    if (letter != null && letter.content instanceof ProcessTimer timer && !letter.isMessage()) {
      timer.takeUp();
    }
    M message = letter == null ? null : messageIn(letter);
    if (letter != null && Summons.in(letter) instanceof Summons summons) {
      summons.onTaken();
      summons.onEnded(true);
    }
    return Optional.ofNullable(message);
  }

  @Override
  public Optional<Signal> receiveSignal(Predicate<? super Signal> matches, Duration timeout) {
    Letter letter =
        select(
            candidate -> candidate.signal() instanceof Signal signal && matches.test(signal),
            timeout);
    return Optional.ofNullable(letter == null ? null : letter.signal());
  }

  @Override
  public int backlog() {
    return process.backlog();
  }

  @Override
  public void stop(Reason reason) {
    turn();
    process.agenda().stop(Objects.requireNonNull(reason, "reason"), null);
  }

  @Override
  public <R> void stopAndReply(Reason reason, Pid<R> caller, R content) {
    R reply = Messages.frozen(content);
    turn().weigh(reply);
    process.agenda().stop(Objects.requireNonNull(reason, "reason"), () -> caller.send(reply));
  }

  /** The running turn, if this is its thread and the process lives. */
  private Turn turn() {
    process.requireAlive();
    Turn turn = Turn.ofCaller();
    if (turn.process != process) {
      throw new IllegalStateException(
          "The context of %s was used outside its handlers; send a message to its pid instead"
              .formatted(process));
    }
    return turn;
  }

  private <T> Spawning<T> spawning(Behavior<T> behavior, SpawnOptions options) {
    turn();
    return new Spawning<>(process.engine, process, behavior, options, null);
  }

  private void requireCallbacks(String alternative) {
    turn();
    if (Script.class.isAssignableFrom(process.kind())) {
      throw new IllegalStateException(
          "A script has no turns in which a callback could run; wait with " + alternative);
    }
  }

  private @Nullable Letter select(Predicate<Letter> matches, Duration timeout) {
    Turn turn = turn();
    Headroom.require();
    Staging.flush();
    process.reorder();
    Letter letter;
    turn.receiving = true;
    try {
      letter = process.select(matches, Patience.of(process.engine, Clock.nanos(timeout)));
    } finally {
      turn.receiving = false;
    }
    process.mayAct();
    process.requireAlive();
    if (letter != null) {
      process.onReceived(letter);
    }
    return letter;
  }

  /** The message that a letter or its timer carries, if any. */
  @SuppressWarnings("unchecked") // Only a Pid<M> or this context puts messages there.
  private @Nullable M messageIn(Letter letter) {
    if (letter.isMessage()) {
      return letter.content instanceof CountedNotice ? null : (M) letter.open();
    } else if (Summons.in(letter) instanceof Summons summons) {
      return (M) summons.message();
    }
    return letter.content instanceof ProcessTimer timer && !(timer.content instanceof Errand)
        ? (M) timer.content
        : null;
  }

  private static Throwable cause(Throwable failure) {
    return failure instanceof CompletionException && failure.getCause() != null
        ? failure.getCause()
        : failure;
  }
}
