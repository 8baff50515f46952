package dev.troupe.tidewire.membership;

import dev.troupe.log.Saved;
import dev.troupe.process.Context;
import dev.troupe.process.Context.Callback;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/**
 * One run of a real {@link Clerk}, with a mailbox and a saved note that keep their contracts. It
 * may die between any two steps, and goes on beside its successor until it next saves.
 */
final class Run {
  private interface Step {
    void run() throws Exception;
  }

  final int number;

  private final World world;
  private final Clerk clerk;
  private final Context<ClerkMessage> context = World.stub(Context.class, this::onContext);
  private final Deque<Step> mailbox = new ArrayDeque<>();
  private final List<CompletableFuture<Note>> saves = new ArrayList<>();
  private @Nullable Callback<Note> aside;

  /** Of those that it has waited for. Each includes all earlier saves. */
  private int stores;

  private Note note;
  private boolean hasReminder;
  private boolean isAlive = true;
  private boolean isBusy;
  private boolean isConfirming;

  Run(World world, int number) {
    this.world = world;
    this.number = number;
    note = world.note;
    hasReminder = world.hasReminder;
    clerk = new Clerk(world.officeOf(this), World.stub(Saved.class, this::onSaved));
    post(() -> clerk.onStart(context));
  }

  boolean isAlive() {
    return isAlive;
  }

  void die() {
    isAlive = false;
  }

  void send(ClerkMessage message) {
    post(() -> clerk.onMessage(context, message));
  }

  /** As after a stop that was called off, which may come at any time. */
  void callIdle() {
    post(() -> clerk.onIdle(context));
  }

  private void post(Step step) {
    if (isConfirming) {
      mailbox.addFirst(step);
    } else {
      mailbox.add(step);
    }
    wake();
  }

  private void wake() {
    if (!isBusy && !mailbox.isEmpty()) {
      isBusy = true;
      world.agenda.after(Duration.ofNanos(world.agenda.random.nextInt(200_000)), this::step);
    }
  }

  private void step() {
    if (!isAlive) {
      return;
    }
    try {
      mailbox.remove().run();
    } catch (Exception failure) {
      throw new AssertionError("The clerk has crashed", failure);
    }
    if (aside != null) {
      storeAside(aside);
      aside = null;
    }
    if (saves.isEmpty()) {
      isBusy = false;
      wake();
    } else {
      world.agenda.later(this::store);
    }
    world.afterAStepOf(this);
  }

  private void storeAside(Callback<Note> then) {
    Note next = note;
    boolean withReminder = hasReminder;
    int before = stores;
    world.agenda.later(
        () -> {
          if (stores > before || world.store(this, next, withReminder)) {
            world.agenda.later(() -> post(() -> then.accept(next)));
          } else {
            die();
          }
        });
  }

  private void store() {
    if (world.store(this, note, hasReminder)) {
      stores++;
      world.agenda.later(this::confirm);
    } else {
      die();
    }
  }

  private void confirm() {
    isConfirming = true;
    saves.forEach(save -> save.complete(note));
    saves.clear();
    isConfirming = false;
    isBusy = false;
    wake();
  }

  private CompletableFuture<Note> stage(Note next, boolean withReminder) {
    note = next;
    hasReminder = withReminder;
    saves.add(new CompletableFuture<>());
    return saves.getLast();
  }

  @SuppressWarnings("unchecked") // The arguments are those of the method of that name.
  private @Nullable Object onSaved(String method, Object[] arguments) {
    return switch (method) {
      case "get" -> note;
      case "reminders" -> hasReminder ? Map.of("resume", Instant.EPOCH) : Map.of();
      case "save" -> stage((Note) arguments[0], hasReminder);
      case "saveAside" -> {
        note = (Note) arguments[1];
        aside = (Callback<Note>) arguments[2];
        yield null;
      }
      case "clear" -> stage(Note.NONE, hasReminder);
      case "remindEvery" -> stage(note, true);
      case "cancelReminder" -> stage(note, false);
      default -> throw new UnsupportedOperationException(method);
    };
  }

  @SuppressWarnings("unchecked") // The arguments are those of the method of that name.
  private @Nullable Object onContext(String method, Object[] arguments) {
    switch (method) {
      case "onComplete" -> {
        var then = (Callback<Object>) arguments[1];
        var otherwise = (Callback<Throwable>) arguments[2];
        var _ =
            ((CompletionStage<Object>) arguments[0])
                .whenComplete(
                    (value, failure) ->
                        post(
                            failure == null
                                ? () -> then.accept(value)
                                : () -> otherwise.accept(failure)));
      }
      case "sendEvery" -> tick((Duration) arguments[0], (ClerkMessage) arguments[1]);
      case "idleTimeout" -> callIdle();
      case "stop" -> die();
      default -> throw new UnsupportedOperationException(method);
    }
    return null;
  }

  private void tick(Duration period, ClerkMessage message) {
    if (isAlive) {
      world.agenda.after(
          period,
          () -> {
            send(message);
            tick(period, message);
          });
    }
  }
}
