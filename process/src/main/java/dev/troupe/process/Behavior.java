package dev.troupe.process;

/**
 * What a process does. The runtime calls one method at a time, so fields need no locks.
 *
 * <p>A method may block or spin without holding up other processes. If it throws, the process dies
 * with {@link Reason.Crashed}.
 *
 * @param <M> the messages that the process accepts
 */
@FunctionalInterface
public interface Behavior<M> {
  /** Runs before any message. To refuse the start, throw or call {@link Context#stop(Reason)}. */
  default void onStart(Context<M> self) throws Exception {}

  /** Handles one message. */
  void onMessage(Context<M> self, M message) throws Exception;

  /** A monitored process has died or cannot be reached. */
  default void onDown(Context<M> self, Down down) throws Exception {}

  /**
   * An exit signal has arrived while the process {@linkplain Context#trapExits traps exits}. By
   * default one from the {@linkplain Context#parent parent} stops the process, which is how a
   * supervisor asks for that. An override should do the same.
   */
  default void onExit(Context<M> self, Exit exit) throws Exception {
    if (self.parent().filter(exit.pid()::equals).isPresent()) {
      self.stop(exit.reason());
    }
  }

  /**
   * A message that this process sent by name has been dropped. It may be sent again, but later ones
   * may have gone ahead. What is lost after it has left is told only by a monitor. Unless this is
   * overridden or the name is monitored, a drop turns the process's normal end into {@link
   * Reason#SENDS_DROPPED}.
   *
   * <p>These notices count against the mailbox like messages. So a process that overrides this, and
   * sends in vain faster than it takes them, dies with {@link Reason#MAILBOX_OVERFLOW}.
   */
  default void onUndelivered(Context<M> self, Undelivered undelivered) throws Exception {}

  /**
   * Nothing has arrived within the {@linkplain Context#idleTimeout idle timeout}. A process that
   * the cluster keeps alive may stop here, and loses no message that was sent to it by name. If
   * this or its callbacks keep a sender waiting for a second, that stop is called off, so free
   * resources in {@link #onStop}.
   */
  default void onIdle(Context<M> self) throws Exception {}

  /**
   * Runs after the process has stopped itself or thrown, before anyone is told. It does not run if
   * a signal killed the process or if {@link #onStart} failed.
   */
  default void onStop(Context<M> self, Reason reason) throws Exception {}
}
