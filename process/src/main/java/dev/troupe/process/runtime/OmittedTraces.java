package dev.troupe.process.runtime;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Makes up for the exceptions that the JVM strips. Once compiled code has thrown a null pointer, a
 * bad cast or the like a few thousand times, the JVM throws one shared instance with no message and
 * no stack, unless it was started with {@code -XX:-OmitStackTraceInFastThrow}. The earlier ones
 * were whole, so this keeps one of them for each place. Thread-safe.
 */
final class OmittedTraces {
  private static final int MOST_PLACES = 1000;
  private static final Set<Class<?>> STRIPPABLE =
      Set.of(
          NullPointerException.class,
          ClassCastException.class,
          ArithmeticException.class,
          ArrayIndexOutOfBoundsException.class,
          ArrayStoreException.class);

  private record Key(String place, Class<?> type) {}

  /** A handler may fail on several lines. The line that is stripped is the one that fails most. */
  private record Example(Throwable thrown, StackTraceElement line, long lead) {}

  private final SequencedMap<Key, Example> examples = new LinkedHashMap<>();

  static boolean isStripped(Throwable thrown) {
    return STRIPPABLE.contains(thrown.getClass())
        && thrown.getStackTrace().length == 0
        && thrown.getMessage() == null;
  }

  /** Notes a whole exception. {@code place} names the behaviour and what it was handling. */
  void note(String place, Throwable thrown) {
    if (STRIPPABLE.contains(thrown.getClass())
        && thrown.getStackTrace() instanceof StackTraceElement[] trace
        && trace.length > 0) {
      vote(new Key(place, thrown.getClass()), new Example(thrown, trace[0], 1));
    }
  }

  /** A whole exception of the same type from the same place, if there has been one. */
  synchronized @Nullable Throwable likeOne(String place, Throwable stripped) {
    Example example = examples.get(new Key(place, stripped.getClass()));
    return example == null ? null : example.thrown;
  }

  /** The majority vote of Boyer and Moore. */
  private synchronized void vote(Key key, Example latest) {
    Example held = examples.get(key);
    if (held == null || held.lead == 0) {
      examples.putLast(key, latest);
    } else if (held.line.equals(latest.line)) {
      examples.putLast(key, new Example(latest.thrown, held.line, held.lead + 1));
    } else {
      examples.putLast(key, new Example(held.thrown, held.line, held.lead - 1));
    }
    if (examples.size() > MOST_PLACES) {
      examples.pollFirstEntry();
    }
  }
}
