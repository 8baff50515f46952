package dev.troupe.process.supervision;

import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.spi.AnyPid;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Which deaths of a child lead to a restart. */
public enum Restart implements Predicate<Reason> {
  /** All of them. */
  PERMANENT,

  /**
   * Those that are not {@linkplain Reason#isOrderly orderly}, and those that came through a link
   * from another node, a process that was moved or a supervisor that gave up, or with the closing
   * of the child's own node. Such a shutdown does not mean that this child's work is done.
   */
  TRANSIENT,

  /** None. The child is forgotten, even when it is only stopped along with a sibling. */
  TEMPORARY;

  /** Whether a child that ended with {@code reason}, for a cause on its own node, is restarted. */
  @Override
  public boolean test(Reason reason) {
    return switch (this) {
      case PERMANENT -> true;
      case TRANSIENT -> !reason.isOrderly() && !reason.equals(Reason.SENDS_DROPPED);
      case TEMPORARY -> false;
    };
  }

  /** Asks a rule about a death. Another node's orderly end is to it like a lost connection. */
  static boolean isDue(Predicate<? super Reason> rule, @Nullable Pid<?> child, Reason reason) {
    if (reason instanceof Reason.Shutdown(String why)
        && child != null
        && AnyPid.of(child).isVictimOfAnEscalation()) {
      return rule.test(new Reason.Failed(why));
    }
    boolean othersShutdown =
        reason.isOrderly() && child != null && AnyPid.isVictimOfAnotherNode(child);
    return rule.test(othersShutdown ? Reason.NO_CONNECTION : reason);
  }
}
