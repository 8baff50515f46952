package dev.troupe.process.runtime;

import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Undelivered;

/**
 * An {@link Undelivered} notice in its sender's mailbox. It holds a whole message, and a sender can
 * cause any number of them, so it counts against the bounds like a message. The wrapper tells it
 * from an {@code Undelivered} that somebody sent.
 */
record Returned(Undelivered undelivered) {
  private static final ClassValue<Boolean> OVERRIDES =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          try {
            var method = type.getMethod("onUndelivered", Context.class, Undelivered.class);
            return method.getDeclaringClass() != Behavior.class;
          } catch (NoSuchMethodException | LinkageError _) {
            return true;
          }
        }
      };

  /** Whether a behaviour does anything with such a notice. */
  static boolean isWantedBy(Behavior<?> behavior) {
    return OVERRIDES.get(behavior.getClass());
  }
}
