package dev.troupe.log;

import dev.troupe.process.Context;
import dev.troupe.process.Reason;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The state of one kept process, which outlives its crashes, its moves, its node and a restart of
 * the whole cluster. It is loaded before the behaviour is made. Only that process may save.
 *
 * <p>What a handler saves is written when the handler returns, and not at all if it throws. The
 * process then handles nothing more until the save is on three disks, so no later handler can
 * reveal state that might be lost. The handler that saves can: let it reply in a callback.
 *
 * {@snippet :
 * self.onComplete(balance.save(balance.get() + sum), caller::send);
 * }
 *
 * <p>If too few replicas have worked on the save for 5 s, the process dies with {@link
 * Reason#NAME_LOST}. Its successor then starts with either the old state or the new one, and that
 * choice stands.
 *
 * <p>{@code onStart} and {@code onStop} may save too. A blocking {@code receive} writes nothing,
 * except in a script, which has no handlers. A later throw does not undo a save that the handler
 * has joined.
 *
 * <p>Loading costs two round trips and two syncs. When many processes start at once they take turns
 * at it, and a start fails only if too few of its replicas have worked on it for 5 s.
 *
 * @param <S> any type that a message may have
 */
public interface Saved<S> {
  /** The most bytes that an encoded state may take. */
  int MAX_BYTES = 1 << 20;

  /**
   * The most bytes that a process's reminders may take together: 24 each, their names and messages.
   */
  int MAX_REMINDER_BYTES = 64 << 10;

  /** The id of the process. */
  String id();

  /** The state as it was last saved, by this handler too, or else the kind's initial one. */
  S get();

  /**
   * Replaces the state. Fields that only another version of the application knows are carried over.
   *
   * @return completes with {@code next} once that is on three disks. Its callbacks run before the
   *     next message. A handler that joins it has the save written at once, and waits for that
   *     whatever its timeout. It fails only if the handler has thrown or the process has died
   * @throws SavedStateException if the state is too large, or has no place for what only another
   *     version knows, or the cluster has fewer than three members. Nothing has changed then
   * @throws dev.troupe.process.InvalidMessageException if it is mutable, or would not read back
   *     equal
   * @throws IllegalStateException if the caller is not the process
   */
  CompletableFuture<S> save(S next);

  /**
   * Like {@link #save}, but the process goes on at once, unless the same handler saves in another
   * way too. So later handlers see state that may yet be lost, and must not reveal it. That suits a
   * process that serves many callers, each of which needs a save.
   *
   * @param then runs in the process once {@code next} or a later state is on three disks, and after
   *     those of earlier saves aside
   */
  void saveAside(Context<?> self, S next, Context.Callback<S> then);

  /** Like {@link #save}, but drops whatever only another version knows. */
  CompletableFuture<S> overwrite(S next);

  /**
   * Deletes the state, so that it is the kind's initial one again. Reminders stay. Otherwise like
   * {@link #save}.
   */
  CompletableFuture<S> clear();

  /**
   * Has the process get a message after a delay, at least once, wherever it runs by then. If it
   * does not run, it is started for that, also after a stop. This replaces any reminder of that
   * name.
   *
   * <p>It is saved together with whatever else the handler saves. It goes with the save of the
   * handler that gets it, so what that saves counts once. If that throws, it comes again.
   *
   * <p>After a throw it comes again in 5 s. For a process that is not running it is about a second
   * late, or up to 8 s while a node is down.
   *
   * @param self the process's own context, which fixes the type of the message
   * @param message of a type that is registered with the node
   * @return as from {@link #save}
   * @throws SavedStateException if the reminders would be too large, or the cluster has fewer than
   *     three members. Nothing has changed then
   */
  <M> CompletableFuture<S> remind(Context<M> self, String name, Duration delay, M message);

  /** Like {@link #remind}, for a time of day. If that has passed, it is due at once. */
  <M> CompletableFuture<S> remindAt(Context<M> self, String name, Instant time, M message);

  /**
   * Like {@link #remind}, after each period from now on, until it is cancelled. Those that could
   * not be delivered in their time come as one.
   *
   * @throws IllegalArgumentException if the period is below a millisecond
   */
  <M> CompletableFuture<S> remindEvery(Context<M> self, String name, Duration period, M message);

  /** Takes away the reminder of that name, if there is one. Otherwise like {@link #save}. */
  CompletableFuture<S> cancelReminder(String name);

  /** When each reminder is next due, by name. One is listed until its handler has ended. */
  Map<String, Instant> reminders();
}
