package dev.troupe.process.spi;

import dev.troupe.process.Pid;
import dev.troupe.process.Processes;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What operators and metrics may see of a node's processes. */
public interface InspectedEngine extends TaskEngine, Processes {
  /** Totals since the start, and what is there now. */
  public record Counts(int processes, long mailboxBytes, long crashes, long overflows) {}

  /** Figures for metrics. Calls that await a reply count as processes. */
  Counts counts();

  /** Visits the live processes without disturbing them. */
  void forEachProcess(Consumer<ProcessInfo> visitor);

  /** One local process, or null if it is dead. */
  @Nullable ProcessInfo describe(Pid<?> local);

  /** Where the handler of a local process is, if one runs. The innermost frame comes first. */
  List<StackTraceElement> stackOf(Pid<?> local);

  /** What a local process is linked to. */
  List<Pid<?>> linksOf(Pid<?> local);

  /** The names that a local process goes by. */
  List<String> labelsOf(Pid<?> local);

  /** The local pid with this number. If there is none any more, a dead pid that equals it. */
  <M> AnyPid<M> pid(long number);

  /** Where supervisors note their restarts. */
  RestartTally restarts();

  /** Null unless timers or traces have been turned on. */
  @Nullable Observer observer();
}
