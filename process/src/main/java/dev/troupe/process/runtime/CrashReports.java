package dev.troupe.process.runtime;

import dev.troupe.process.MailboxLimit;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.spi.ProcessInfo;
import dev.troupe.process.time.Clock;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Logs crashes and overloads. The first of a kind is logged in full; the like ones that follow are
 * counted, and the count is logged every few seconds.
 */
final class CrashReports {
  private static final Logger LOG = LoggerFactory.getLogger("dev.troupe.process");
  private static final Duration WINDOW = Duration.ofSeconds(5);
  private static final int MAX_KINDS = 1000;

  private record Kind(Level level, String summary) {}

  final LongAdder crashes = new LongAdder();
  final LongAdder overflows = new LongAdder();

  private final Clock clock;
  private final OmittedTraces omitted = new OmittedTraces();
  private final Map<Kind, Long> repeats = new LinkedHashMap<>();

  CrashReports(Clock clock) {
    this.clock = clock;
  }

  /** Returns the reason that the process dies with. */
  Reason crashed(ProcessInfo process, @Nullable String handling, Throwable thrown) {
    String occasion = handling == null ? "" : " handling " + handling;
    String place = nameOf(process) + " crashed" + occasion;
    Throwable shown = thrown;
    String remark = "";
    if (!OmittedTraces.isStripped(thrown)) {
      omitted.note(place, thrown);
    } else if (omitted.likeOne(place, thrown) instanceof Throwable earlier) {
      shown = earlier;
      remark = " (from a like crash before, since the JVM omitted this one's details)";
    } else {
      remark = " (%s; start the JVM with -XX:-OmitStackTraceInFastThrow for more)".formatted(place);
    }
    Reason.Crashed brief = Reason.Crashed.by(shown);
    String description = shown + remark;
    crashes.increment();
    FlightEvents.crashed(process, description);
    // Not the exception's text, which often holds an id and would make each crash a kind.
    report(
        new Kind(Level.ERROR, place + ": " + origin(shown)),
        () -> "%s crashed%s: %s".formatted(introduce(process), occasion, description),
        shown);
    return new Reason.Crashed(brief.exception(), brief.message() + remark);
  }

  /** Never throws. For a crash that could not be reported when it happened. */
  void ranOutOfMemory(Pid<?> process, Class<?> kind) {
    try {
      LOG.error(
          "Process {} ({}) crashed, and the heap was too full to say more",
          process,
          kind.getName());
    } catch (Throwable _) {
      // It is full again. The process's watchers are told all the same.
    }
  }

  void stopped(ProcessInfo process, Reason reason) {
    crashes.increment();
    FlightEvents.crashed(process, reason);
    report(
        new Kind(Level.WARN, nameOf(process) + " stopped abnormally"),
        () -> introduce(process) + " stopped: " + reason,
        null);
  }

  void highMark(ProcessInfo process, MailboxLimit limit) {
    report(
        new Kind(Level.WARN, nameOf(process) + " passed its mailbox's high mark"),
        () ->
            "%s is falling behind: %s are past the high mark, half of %s. Senders that use offer() now hold back"
                .formatted(introduce(process), backlog(process), limit),
        null);
  }

  void overflow(ProcessInfo process, MailboxLimit limit) {
    overflows.increment();
    FlightEvents.overflowed(process);
    report(
        new Kind(Level.ERROR, nameOf(process) + " ended with MAILBOX_OVERFLOW"),
        () ->
            "%s ends with MAILBOX_OVERFLOW: %s are past %s, and are lost. Send with offer(), or raise the limit"
                .formatted(introduce(process), backlog(process), limit),
        null);
  }

  void overBudget(ProcessInfo process, long budgetBytes) {
    overflows.increment();
    FlightEvents.overflowed(process);
    report(
        new Kind(
            Level.ERROR, nameOf(process) + " ended with MAILBOX_OVERFLOW for the node's budget"),
        () ->
            "%s ends with MAILBOX_OVERFLOW: the node's mailboxes are past their budget of %d bytes, and with %s it is among the furthest behind. Send with offer(), or raise the budget"
                .formatted(introduce(process), budgetBytes, backlog(process)),
        null);
  }

  /** Logs the counts so far. A kind that has not recurred is forgotten. */
  void flush() {
    Map<Kind, Long> counted;
    synchronized (this) {
      repeats.values().removeIf(count -> count == 0);
      counted = new LinkedHashMap<>(repeats);
      repeats.replaceAll((_, _) -> 0L);
      if (!repeats.isEmpty()) {
        clock.after(WINDOW.toNanos(), this::flush);
      }
    }
    counted.forEach(
        (kind, count) -> LOG.atLevel(kind.level()).log("{} more times: {}", count, kind.summary()));
  }

  private void report(Kind kind, Supplier<String> text, @Nullable Throwable cause) {
    synchronized (this) {
      if (repeats.isEmpty()) {
        clock.after(WINDOW.toNanos(), this::flush);
      }
      if (repeats.size() >= MAX_KINDS && !repeats.containsKey(kind)) {
        repeats.merge(new Kind(Level.ERROR, "other reports, of too many kinds"), 1L, Long::sum);
        return;
      }
      if (repeats.merge(kind, 0L, (count, _) -> count + 1) > 0) {
        return;
      }
    }
    LOG.atLevel(kind.level()).setCause(cause).log(text.get());
  }

  private static String introduce(ProcessInfo process) {
    String supervisor =
        process.parent() != null ? "supervised by " + process.parent() : "unsupervised";
    return "Process %s (%s, %s)".formatted(process.pid(), nameOf(process), supervisor);
  }

  private static String nameOf(ProcessInfo process) {
    return process.behavior().getName();
  }

  private static String backlog(ProcessInfo process) {
    return process.backlog() + " messages of " + process.backlogBytes() + " bytes";
  }

  /** A stack overflow strikes at a different place each time, so its place tells nothing. */
  private static String origin(Throwable thrown) {
    String type = thrown.getClass().getName();
    StackTraceElement[] trace =
        thrown instanceof StackOverflowError ? new StackTraceElement[0] : thrown.getStackTrace();
    return trace.length == 0 ? type : type + " at " + trace[0];
  }
}
