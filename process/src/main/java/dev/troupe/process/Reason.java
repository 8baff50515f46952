package dev.troupe.process;

/** Why a process ended, or why a watcher lost sight of it. */
public sealed interface Reason {
  /** The process finished its work. Linked processes live on. */
  Reason NORMAL = Standard.NORMAL;

  /** The process was asked to stop, or a supervisor gave up. */
  Reason SHUTDOWN = Standard.SHUTDOWN;

  /** The process was {@linkplain Processes#kill killed}. */
  Reason KILLED = Standard.KILLED;

  /** The process was already dead when it was linked, monitored or called. */
  Reason NO_PROCESS = Standard.NO_PROCESS;

  /** The process's node cannot be reached. The process may live on; messages may be lost. */
  Reason NO_CONNECTION = Standard.NO_CONNECTION;

  /**
   * The mailbox passed its bound, or was among the furthest behind when the node passed its budget.
   */
  Reason MAILBOX_OVERFLOW = Standard.MAILBOX_OVERFLOW;

  /** The process could no longer prove that it holds its cluster-wide name. */
  Reason NAME_LOST = Standard.NAME_LOST;

  /** A call or a start was not answered in time. */
  Reason TIMEOUT = Standard.TIMEOUT;

  /** A process made a blocking call to itself. */
  Reason CALLING_SELF = Standard.CALLING_SELF;

  /**
   * Stands for {@link #NORMAL} if the process has finished its work, but a message that it sent by
   * name was dropped, and it has not learned of that, by {@link Behavior#onUndelivered} or by the
   * {@link Down} of a name. A transient child that ends so is not restarted.
   */
  Reason SENDS_DROPPED = new Failed("it has ended, but its last messages by name were dropped");

  /** The reasons that the runtime gives, for use in a switch. */
  enum Standard implements Reason {
    /** See {@link Reason#NORMAL}. */
    NORMAL,
    /** See {@link Reason#SHUTDOWN}. */
    SHUTDOWN,
    /** See {@link Reason#KILLED}. */
    KILLED,
    /** See {@link Reason#NO_PROCESS}. */
    NO_PROCESS,
    /** See {@link Reason#NO_CONNECTION}. */
    NO_CONNECTION,
    /** See {@link Reason#MAILBOX_OVERFLOW}. */
    MAILBOX_OVERFLOW,
    /** See {@link Reason#NAME_LOST}. */
    NAME_LOST,
    /** See {@link Reason#TIMEOUT}. */
    TIMEOUT,
    /** See {@link Reason#CALLING_SELF}. */
    CALLING_SELF;

    @Override
    public boolean isOrderly() {
      return this == NORMAL || this == SHUTDOWN;
    }
  }

  /** An orderly end with an explanation. Supervisors treat it like {@link #SHUTDOWN}. */
  record Shutdown(String detail) implements Reason {
    @Override
    public boolean isOrderly() {
      return true;
    }
  }

  /** A failure that the application names. */
  record Failed(String detail) implements Reason {
    @Override
    public boolean isOrderly() {
      return false;
    }
  }

  /** A handler threw. The stack trace is in the log of the process's node. */
  record Crashed(String exception, String message) implements Reason {
    private static final int MAX_MESSAGE_LENGTH = 500;

    /** Describes {@code thrown} briefly, since a reason may be copied to many watchers. */
    public static Crashed by(Throwable thrown) {
      String message = String.valueOf(thrown.getMessage());
      return new Crashed(
          thrown.getClass().getName(),
          message.substring(0, Math.min(message.length(), MAX_MESSAGE_LENGTH)));
    }

    @Override
    public boolean isOrderly() {
      return false;
    }
  }

  /** Whether this is a normal end or a shutdown, after which a transient child stays down. */
  // Not a default method: that would make Standard initialize this interface first, and the
  // constants above would be null whenever Standard happened to be used first.
  boolean isOrderly();
}
