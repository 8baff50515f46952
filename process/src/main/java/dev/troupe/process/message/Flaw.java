package dev.troupe.process.message;

import dev.troupe.process.InvalidMessageException;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Something wrong inside a message. It gathers the path to the field as the walk unwinds, so a walk
 * that finds nothing pays nothing for it.
 */
public final class Flaw extends RuntimeException {
  private static final int MAX_STEPS_SHOWN = 12;

  private final Deque<String> path = new ArrayDeque<>();

  /** {@code problem} completes a sentence that begins with the field's name. */
  public Flaw(String problem) {
    super(problem, null, false, false);
  }

  /** The walk has passed {@link Messages#MAX_DEPTH}. */
  public static Flaw tooDeep() {
    return new Flaw(
        "is nested more than " + Messages.MAX_DEPTH + " deep; use a List instead of a chain");
  }

  /** A codec of the application's has thrown. */
  public static Flaw ofCodec(Exception failure) {
    return new Flaw("was refused by its codec: " + failure);
  }

  /** Adds the step that led here, such as {@code .tags} or {@code [3]}. */
  public Flaw under(String step) {
    path.addFirst(step);
    return this;
  }

  /** The error for the sender of {@code message}. */
  public InvalidMessageException in(Object message) {
    if (message instanceof Traced traced) {
      path.pollFirst();
      return in(traced.message());
    }
    StringBuilder text = new StringBuilder();
    text.append(
        Shape.of(message.getClass()) instanceof Shape.Composite
            ? message.getClass().getSimpleName()
            : "The message");
    path.stream().limit(MAX_STEPS_SHOWN).forEach(text::append);
    text.append(path.size() > MAX_STEPS_SHOWN ? "... " : " ").append(getMessage());
    return new InvalidMessageException(text.toString());
  }
}
