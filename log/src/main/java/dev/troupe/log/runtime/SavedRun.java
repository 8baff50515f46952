package dev.troupe.log.runtime;

import dev.troupe.log.Saved;
import dev.troupe.log.wire.Reminder;
import dev.troupe.process.Bytes;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.spi.Caller;
import dev.troupe.process.spi.Pause;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The saved state as one run of a process sees it. Only that process changes it. */
final class SavedRun<S> extends Pause implements Saved<S> {
  /** Later than that is never, and sums of it do not overflow. */
  private static final long NEVER_MILLIS = 1L << 56;

  /**
   * A state.
   *
   * @param foreign its bytes, if they may hold what only another version knows
   */
  private record Value<S>(S state, @Nullable Bytes foreign) {}

  private record Save<S>(CompletableFuture<S> future, S state) {}

  /** What one handler has saved. */
  private static final class Staged<S> {
    final Value<S> before;
    final Deque<Save<S>> saves = new ConcurrentLinkedDeque<>();

    /** Those that let the process go on. */
    final Deque<Save<S>> aside = new ConcurrentLinkedDeque<>();

    /** Null if only reminders have changed. */
    @Nullable Bytes bytes;

    Staged(Value<S> before) {
      this.before = before;
    }
  }

  private final SavedKind<S> kind;
  private final HeldLog log;
  private final @Nullable Pid<?> process = Caller.currentProcess();
  private volatile Value<S> value;
  private @Nullable Staged<S> staged;

  /** Saves aside that share a commit are confirmed in order, each behind the one before. */
  private @Nullable CompletableFuture<?> lastAside;

  /** Null until it has had one. */
  private volatile @Nullable Reminders reminders;

  /** Inside the new process. */
  SavedRun(SavedKind<S> kind, HeldLog log) {
    this.kind = kind;
    this.log = log;
    Bytes stored = log.load();
    S state = kind.decode(log.id(), stored);
    boolean isOwn = stored.length() == 0 || kind.isOwn(state, stored);
    value = new Value<>(state, isOwn ? null : stored);
    if (!log.reminders().isEmpty()) {
      reminders = new Reminders(kind, log, this::batch);
    }
  }

  @Override
  public String id() {
    return log.id();
  }

  @Override
  public S get() {
    return value.state();
  }

  @Override
  public CompletableFuture<S> save(S state) {
    S next = kind.immutable(state);
    Bytes own = kind.encode(next);
    Bytes whole = value.foreign() instanceof Bytes old ? kind.carryOver(id(), old, own) : own;
    return stage(new Value<>(next, whole.equals(own) ? null : whole), whole);
  }

  @Override
  public void saveAside(Context<?> self, S state, Context.Callback<S> then) {
    self.onComplete(save(state), then);
    Staged<S> batch = Objects.requireNonNull(staged);
    batch.aside.add(batch.saves.removeLast());
  }

  @Override
  public CompletableFuture<S> overwrite(S state) {
    S next = kind.immutable(state);
    return stage(new Value<>(next, null), kind.encode(next));
  }

  @Override
  public CompletableFuture<S> clear() {
    return stage(new Value<>(kind.initial, null), Bytes.EMPTY);
  }

  @Override
  public <M> CompletableFuture<S> remind(Context<M> self, String name, Duration delay, M message) {
    long millis = millisOf(delay);
    return schedule(name, dueAfter(millis), -Math.max(1, millis), message);
  }

  @Override
  public <M> CompletableFuture<S> remindAt(Context<M> self, String name, Instant time, M message) {
    return schedule(name, millisOf(Duration.between(Instant.EPOCH, time)), 0, message);
  }

  @Override
  public <M> CompletableFuture<S> remindEvery(
      Context<M> self, String name, Duration period, M message) {
    long millis = millisOf(period);
    if (period.compareTo(Duration.ofMillis(1)) < 0) {
      throw new IllegalArgumentException("A period must be 1 ms or more, not " + period);
    }
    return schedule(name, dueAfter(millis), millis, message);
  }

  @Override
  public CompletableFuture<S> cancelReminder(String name) {
    return stageReminder(bytesOf(name), null);
  }

  @Override
  public Map<String, Instant> reminders() {
    return reminders instanceof Reminders some ? some.times() : Map.of();
  }

  @Override
  public CompletionStage<?> begin() {
    List<Reminder> next = reminders instanceof Reminders some ? some.toCommit() : List.of();
    Staged<S> batch = Objects.requireNonNull(staged);
    CompletableFuture<Boolean> commit = log.commit(batch.bytes, next);
    if (batch.aside.isEmpty()) {
      return commit;
    }
    List<Save<S>> saves = List.copyOf(batch.aside);
    batch.aside.clear();
    log.keepNameUntilSaved();
    Runnable confirm = () -> saves.forEach(save -> save.future().complete(save.state()));
    lastAside =
        lastAside == null ? commit.thenRun(confirm) : commit.runAfterBoth(lastAside, confirm);
    return batch.saves.isEmpty() ? CompletableFuture.completedFuture(true) : commit;
  }

  @Override
  public void end() {
    Staged<S> over = Objects.requireNonNull(staged);
    staged = null;
    log.ifRunDies(null);
    over.saves.forEach(save -> save.future().complete(save.state()));
  }

  @Override
  public void cancel() {
    Staged<S> over = Objects.requireNonNull(staged);
    staged = null;
    value = over.before;
    if (reminders instanceof Reminders some) {
      some.rollBack();
    }
    log.ifRunDies(null);
    fail(over);
  }

  private CompletableFuture<S> stage(Value<S> next, Bytes bytes) {
    checkCaller();
    kind.checkSavable(id(), bytes);
    batch().bytes = bytes;
    value = next;
    return confirmation();
  }

  private CompletableFuture<S> schedule(
      String name, long dueMillis, long periodMillis, Object message) {
    var reminder =
        new Reminder(
            bytesOf(name), Math.max(0, dueMillis), periodMillis, kind.encodeReminder(message));
    return stageReminder(reminder.name(), reminder);
  }

  private CompletableFuture<S> stageReminder(Bytes name, @Nullable Reminder next) {
    checkCaller();
    kind.checkSavable(id(), Bytes.EMPTY);
    Reminders own =
        reminders instanceof Reminders some ? some : new Reminders(kind, log, this::batch);
    reminders = own;
    own.put(name, next);
    return confirmation();
  }

  private static Bytes bytesOf(String name) {
    return Bytes.copyOf(name.getBytes(StandardCharsets.UTF_8));
  }

  /** The present millisecond has begun already. */
  private long dueAfter(long millis) {
    return kind.nowMillis() + (millis == 0 ? 0 : millis + 1);
  }

  /** Rounded up. */
  private static long millisOf(Duration span) {
    long millis = Math.clamp(TimeUnit.MILLISECONDS.convert(span), 0, NEVER_MILLIS);
    return span.compareTo(Duration.ofMillis(millis)) > 0 ? millis + 1 : millis;
  }

  private void checkCaller() {
    if (Caller.currentProcess() != process) {
      throw new IllegalStateException(
          "Only the process '%s' itself may save its state, in one of its handlers"
              .formatted(id()));
    }
  }

  private CompletableFuture<S> confirmation() {
    var future = new StagedFuture<S>(this::takeNow);
    Objects.requireNonNull(staged).saves.add(new Save<>(future, value.state()));
    return future;
  }

  /** As an effect, so that a run which is dead cannot touch what it shares with its successor. */
  private Staged<S> batch() {
    return Caller.act(this::openBatch);
  }

  private Staged<S> openBatch() {
    if (staged == null) {
      var batch = new Staged<>(value);
      staged = batch;
      log.ifRunDies(() -> fail(batch));
      request();
    }
    return staged;
  }

  private void fail(Staged<S> batch) {
    var failure =
        kind.problem(
            id(), "may or may not have been replaced: its process has crashed or died", null);
    batch.saves.forEach(save -> save.future().completeExceptionally(failure));
    batch.aside.forEach(save -> save.future().completeExceptionally(failure));
  }
}
