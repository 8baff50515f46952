package dev.troupe.log.runtime;

import dev.troupe.log.Saved;
import dev.troupe.process.Bytes;
import dev.troupe.process.Pid;
import dev.troupe.process.runtime.Engine;
import dev.troupe.process.runtime.Pause;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** The saved state as one run of a process sees it. Only that process changes it. */
final class SavedRun<S> extends Pause implements Saved<S> {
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
    final Queue<Save<S>> saves = new ConcurrentLinkedQueue<>();
    Bytes bytes = Bytes.EMPTY;

    Staged(Value<S> before) {
      this.before = before;
    }
  }

  private final SavedKind<S> kind;
  private final HeldLog log;
  private final @Nullable Pid<?> process = Engine.currentProcess();
  private volatile Value<S> value;
  private @Nullable Staged<S> staged;

  /** Inside the new process. */
  SavedRun(SavedKind<S> kind, HeldLog log) {
    this.kind = kind;
    this.log = log;
    Bytes stored = log.load();
    S state = kind.decode(log.id(), stored);
    boolean isOwn = stored.length() == 0 || kind.encode(state).equals(stored);
    value = new Value<>(state, isOwn ? null : stored);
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
  public CompletableFuture<S> save(S next) {
    Bytes own = kind.encode(next);
    Bytes whole = value.foreign() instanceof Bytes old ? kind.carryOver(id(), old, own) : own;
    return stage(new Value<>(next, whole.equals(own) ? null : whole), whole);
  }

  @Override
  public CompletableFuture<S> overwrite(S next) {
    return stage(new Value<>(next, null), kind.encode(next));
  }

  @Override
  public CompletableFuture<S> clear() {
    return stage(new Value<>(kind.initial, null), Bytes.EMPTY);
  }

  @Override
  protected CompletionStage<?> begin() {
    return log.commit(Objects.requireNonNull(staged).bytes);
  }

  @Override
  protected void end() {
    Staged<S> over = Objects.requireNonNull(staged);
    staged = null;
    log.ifRunDies(null);
    over.saves.forEach(save -> save.future().complete(save.state()));
  }

  @Override
  protected void cancel() {
    Staged<S> over = Objects.requireNonNull(staged);
    staged = null;
    value = over.before;
    log.ifRunDies(null);
    fail(over);
  }

  private CompletableFuture<S> stage(Value<S> next, Bytes bytes) {
    if (Engine.currentProcess() != process) {
      throw new IllegalStateException(
          "Only the process '%s' itself may save its state, in one of its handlers"
              .formatted(id()));
    }
    kind.checkSavable(id(), bytes);
    // As an effect, so that a run which is dead cannot touch what it shares with its successor.
    Staged<S> batch = Engine.act(this::openBatch);
    var future = new Confirmation<S>();
    batch.saves.add(new Save<>(future, next.state()));
    batch.bytes = bytes;
    value = next;
    return future;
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
  }

  /** A handler that waited for the end of its own turn would wait for ever. */
  private final class Confirmation<T> extends CompletableFuture<T> {
    @Override
    public <U> CompletableFuture<U> newIncompleteFuture() {
      return new Confirmation<>();
    }

    @Override
    public T join() {
      saveNow();
      return super.join();
    }

    @Override
    public T get() throws InterruptedException, ExecutionException {
      saveNow();
      return super.get();
    }

    @Override
    public T get(long timeout, TimeUnit unit)
        throws InterruptedException, ExecutionException, TimeoutException {
      saveNow();
      return super.get(timeout, unit);
    }

    private void saveNow() {
      if (!isDone()) {
        takeNow();
      }
    }
  }
}
