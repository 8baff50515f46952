package dev.troupe.process.runtime;

import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Exit;
import dev.troupe.process.Undelivered;

/**
 * A notice that counts against a mailbox's bounds like a message, because there can be any number
 * of them: an {@link Undelivered}, or the {@link Exit} of an explicit exit signal. The wrapper
 * tells it from a message that happens to be of the same type.
 */
record CountedNotice(Object notice) {
  /** What the wrapper and its notice weigh, beside the message or reason in them. */
  static final int OVERHEAD_BYTES = 64;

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

  /** Whether a behaviour does anything with an {@link Undelivered}. */
  static boolean wantsUndelivered(Behavior<?> behavior) {
    return OVERRIDES.get(behavior.getClass());
  }
}
