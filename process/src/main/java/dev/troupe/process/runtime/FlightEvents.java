package dev.troupe.process.runtime;

import dev.troupe.process.Reason;
import jdk.jfr.Category;
import jdk.jfr.DataAmount;
import jdk.jfr.Event;
import jdk.jfr.FlightRecorder;
import jdk.jfr.Label;
import jdk.jfr.Name;
import jdk.jfr.StackTrace;

/** Tells Flight Recorder of failures. In a JVM that never records, no event class is loaded. */
final class FlightEvents {
  private FlightEvents() {}

  static void crashed(Mailbox<?> process, Object cause) {
    if (FlightRecorder.isInitialized()) {
      var event = new Crash();
      event.reason = cause.toString();
      event.commitFor(process);
    }
  }

  static void overflowed(Mailbox<?> process) {
    if (FlightRecorder.isInitialized()) {
      var event = new Overflow();
      event.messages = process.backlog();
      event.bytes = process.backlogBytes();
      event.commitFor(process);
    }
  }

  static void restarted(String supervisor, Object child, Reason reason) {
    if (FlightRecorder.isInitialized()) {
      var event = new Restart();
      event.supervisor = supervisor;
      event.child = child.toString();
      event.reason = reason.toString();
      event.commit();
    }
  }

  @Category("Troupe")
  @StackTrace(false)
  private abstract static class OfProcess extends Event {
    String pid = "";
    String behavior = "";

    void commitFor(Mailbox<?> process) {
      pid = process.toString();
      behavior = process.kind().getName();
      commit();
    }
  }

  @Name("troupe.Crash")
  @Label("Process Crashed")
  private static final class Crash extends OfProcess {
    String reason = "";
  }

  @Name("troupe.MailboxOverflow")
  @Label("Mailbox Overflowed")
  private static final class Overflow extends OfProcess {
    int messages;
    @DataAmount long bytes;
  }

  @Name("troupe.Restart")
  @Label("Child Restarted")
  @Category("Troupe")
  @StackTrace(false)
  private static final class Restart extends Event {
    String supervisor = "";
    String child = "";
    String reason = "";
  }
}
