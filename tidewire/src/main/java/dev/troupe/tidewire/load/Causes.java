package dev.troupe.tidewire.load;

import dev.troupe.process.Reason;
import dev.troupe.tidewire.ledger.Cause;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The ledger's words for the runtime's reasons. */
final class Causes {
  private static final Logger LOG = LoggerFactory.getLogger(Causes.class);
  private static volatile boolean logged;

  private Causes() {}

  static Cause of(Reason reason) {
    return switch (reason) {
      case Reason.Standard.NO_CONNECTION -> Cause.NO_CONNECTION;
      case Reason.Standard.NAME_LOST -> Cause.NAME_LOST;
      case Reason.Standard.NO_PROCESS -> Cause.NO_PROCESS;
      case Reason.Standard.TIMEOUT -> Cause.TIMEOUT;
      case Reason.Standard.MAILBOX_OVERFLOW -> Cause.MAILBOX_OVERFLOW;
      case Reason.Standard.SHUTDOWN -> Cause.MOVED;
      case Reason.Shutdown _ -> Cause.MOVED;
      case Reason.Crashed crash when Crashes.caused(crash) -> Cause.PLANNED_CRASH;
      default -> unexpected(reason);
    };
  }

  private static Cause unexpected(Reason reason) {
    if (!logged) {
      logged = true;
      LOG.warn("The first unexpected reason that a session was given: {}", reason);
    }
    return Cause.UNEXPECTED;
  }
}
