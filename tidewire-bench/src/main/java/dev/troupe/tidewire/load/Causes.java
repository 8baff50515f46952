package dev.troupe.tidewire.load;

import dev.troupe.process.Reason;
import dev.troupe.tidewire.chat.Notice;
import dev.troupe.tidewire.ledger.Cause;
import dev.troupe.tidewire.ledger.Entry.Answer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The ledger's words for the runtime's reasons and the chat's answers. */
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

  static Cause of(dev.troupe.topics.Event.Cause gap) {
    return switch (gap) {
      case EVICTED -> Cause.EVICTED;
      case NEW_EPOCH -> Cause.NEW_EPOCH;
      case INVALID_POSITION -> Cause.INVALID_POSITION;
      case UNREADABLE -> Cause.UNREADABLE;
    };
  }

  static Answer answer(Notice.Answer notice) {
    return switch (notice) {
      case Notice.Accepted _, Notice.Done _, Notice.Members _, Notice.History _ -> Answer.ACCEPTED;
      case Notice.Reads _, Notice.Conversations _ -> Answer.ACCEPTED;
      case Notice.Forbidden _ -> Answer.UNAVAILABLE;
      case Notice.Unconfirmed _ -> Answer.UNCONFIRMED;
      case Notice.Refused refused ->
          switch (refused.why()) {
            case OVERLOADED -> Answer.OVERLOADED;
            case NOT_IN_ROOM -> Answer.NOT_IN_ROOM;
            case TOO_LATE -> Answer.TOO_LATE;
            case UNAVAILABLE, BAD_NAME, TOO_MANY_ROOMS, FORBIDDEN -> Answer.UNAVAILABLE;
            case INVALID_POSITION, TOO_MANY_MEMBERS, NOT_DURABLE, NO_SUCH_POST ->
                Answer.UNAVAILABLE;
          };
    };
  }

  static Cause unexpected(Object reason) {
    if (!logged) {
      logged = true;
      LOG.warn("The first unexpected reason that a session was given: {}", reason);
    }
    return Cause.UNEXPECTED;
  }
}
