package dev.troupe.process.schedule;

/** One bounded piece of work. It must not throw. */
@FunctionalInterface
public interface Task {
  /** Does the work on {@code worker}'s thread. */
  void run(TaskThread worker);

  /** Whose work this is, for {@link TaskThread#interrupt}. */
  default Object owner() {
    return this;
  }

  /** Tasks of one kind run the same code, and so tend to be slow together. */
  default Class<?> kind() {
    return getClass();
  }

  /** Tells apart the waiting tasks of one kind, as the type of the message that each is for. */
  default Class<?> subject() {
    return Void.class;
  }

  /**
   * The {@link WorkDate} of the oldest work that waits for this task. Any thread may ask while the
   * task is queued, and may get an old value.
   */
  default int owedSince() {
    return WorkDate.NONE;
  }

  /** Its work has waited until this {@link WorkDate} by its own doing. Any thread, as above. */
  default void excuseUntil(int date) {}

  /** Whether it does as much as dozens of usual tasks, so that a few make a long queue. */
  default boolean isWorthAWakeUp() {
    return false;
  }

  /** Whether the last run was slow, so that the next should get a thread of its own. */
  default boolean isSlow() {
    return false;
  }

  /** Remembers a hint for {@link #isSlow}. */
  default void setSlow(boolean slow) {}
}
