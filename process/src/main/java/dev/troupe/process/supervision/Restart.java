package dev.troupe.process.supervision;

import dev.troupe.process.Reason;
import java.util.function.Predicate;

/** Which deaths of a child lead to a restart. */
public enum Restart implements Predicate<Reason> {
  /** All of them. */
  PERMANENT,

  /** Those that are not {@linkplain Reason#isOrderly orderly}. */
  TRANSIENT,

  /** None. The child is forgotten, even when it is only stopped along with a sibling. */
  TEMPORARY;

  /** Whether a child that ended with {@code reason} is restarted. */
  @Override
  public boolean test(Reason reason) {
    return switch (this) {
      case PERMANENT -> true;
      case TRANSIENT -> !reason.isOrderly();
      case TEMPORARY -> false;
    };
  }
}
