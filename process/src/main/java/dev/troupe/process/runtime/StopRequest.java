package dev.troupe.process.runtime;

/**
 * Asks a process to stop without losing work. Whoever makes the request holds new messages back,
 * and may let them through again only after it has {@linkplain #withdraw withdrawn} the request.
 * Thread-safe, and nothing blocks.
 *
 * <p>Invariant: either the process acts on a request or it is withdrawn, never both.
 */
public interface StopRequest {
  /** What {@link #workLeft} gives until the process has come to the request. */
  int IN_MAILBOX = Integer.MAX_VALUE;

  /** For a process that has ended already. */
  StopRequest OF_THE_DEAD =
      new StopRequest() {
        @Override
        public void submit() {}

        @Override
        public void callOff() {}

        @Override
        public boolean withdraw() {
          return false;
        }

        @Override
        public int workLeft() {
          return 0;
        }

        @Override
        public boolean awaitsMail() {
          return false;
        }

        @Override
        public int handled() {
          return 0;
        }

        @Override
        public int workDone() {
          return 0;
        }
      };

  /** Puts the request behind what is in the mailbox now. Call it once, even after a withdrawal. */
  void submit();

  /** Takes the request back. Returns false if that is too late, or the process is ending anyway. */
  boolean withdraw();

  /** After a withdrawal, tells the process that no other request will follow. */
  void callOff();

  /** How many callbacks and postponed messages the process is waiting for. */
  int workLeft();

  /** Whether a handler of the process is blocked in a receive. It may be stale. */
  boolean awaitsMail();

  /** Changes whenever the process takes something from its mailbox. It may be stale. */
  int handled();

  /**
   * Changes whenever a handler leaves the process with less {@linkplain #workLeft work} than it had
   * before. It goes on from one request to the next, and may be stale.
   */
  int workDone();
}
