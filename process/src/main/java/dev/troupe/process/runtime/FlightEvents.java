package dev.troupe.process.runtime;

import dev.troupe.process.spi.ProcessInfo;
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

  static void crashed(ProcessInfo process, Object cause) {
    if (FlightRecorder.isInitialized()) {
      var event = new Crash();
      event.reason = cause.toString();
      event.commitFor(process);
    }
  }

  static void overflowed(ProcessInfo process) {
    if (FlightRecorder.isInitialized()) {
      var event = new Overflow();
      event.messages = process.backlog();
      event.bytes = process.backlogBytes();
      event.commitFor(process);
    }
  }

  @Category("Troupe")
  @StackTrace(false)
  private abstract static class OfProcess extends Event {
    String pid = "";
    String behavior = "";

    void commitFor(ProcessInfo process) {
      pid = process.pid().toString();
      behavior = process.behavior().getName();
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
}
