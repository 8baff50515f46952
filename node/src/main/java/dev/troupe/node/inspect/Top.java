package dev.troupe.node.inspect;

import dev.troupe.process.spi.ProcessInfo;
import dev.troupe.process.spi.RestartTally;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.ToLongFunction;

/**
 * The processes of one node or of all that stand out, the most first. Those that score 0 are left
 * out.
 *
 * @param node the one that has answered
 * @param stuck how many have been in one handler for over five seconds
 * @param silent the nodes that are left out, since they gave no answer
 */
public record Top(String node, long processes, long stuck, List<Row> rows, List<String> silent) {
  private static final Duration UNTIL_STUCK = Duration.ofSeconds(5);
  private static final Duration SAMPLE = Duration.ofSeconds(1);

  /**
   * The score is the messages that wait, those handled in a second, or the milliseconds in a
   * handler.
   */
  public record Row(long score, ProcessSummary process) {}

  /** The children of one node that have been restarted most. A kind counts as a supervisor. */
  public record Restarts(String node, long restarts, List<Child> rows, List<String> silent) {
    /** Of the whole cluster. */
    public static Restarts merge(
        String self, List<String> nodes, Map<String, Restarts> answers, int limit) {
      return new Restarts(
          self,
          answers.values().stream().mapToLong(Restarts::restarts).sum(),
          answers.values().stream()
              .flatMap(it -> it.rows().stream())
              .sorted(Comparator.comparingLong(Child::restarts).reversed())
              .limit(limit)
              .toList(),
          nodes.stream().filter(it -> !answers.containsKey(it)).toList());
    }
  }

  /** One child, over all its pids. */
  public record Child(
      long restarts, String node, String supervisor, String child, String lastReason) {}

  private record Scored(long score, ProcessInfo process) {}

  /** Of the whole cluster. */
  public static Top merge(String self, List<String> nodes, Map<String, Top> answers, int limit) {
    return new Top(
        self,
        answers.values().stream().mapToLong(Top::processes).sum(),
        answers.values().stream().mapToLong(Top::stuck).sum(),
        answers.values().stream()
            .flatMap(it -> it.rows().stream())
            .sorted(Comparator.comparingLong(Row::score).reversed())
            .limit(limit)
            .toList(),
        nodes.stream().filter(it -> !answers.containsKey(it)).toList());
  }

  /** By how long the present handler has run. */
  public static Top byTimeInAHandler(ProcessCensus census, int limit) {
    return census.alone(
        () -> best(census, limit, it -> TimeUnit.NANOSECONDS.toMillis(it.runningNanos())));
  }

  /** By the messages that wait. */
  public static Top byMailbox(ProcessCensus census, int limit) {
    return census.alone(() -> best(census, limit, ProcessInfo::backlog));
  }

  /** By the messages and signals handled between two walks. */
  public static Top byMessages(ProcessCensus census, int limit) {
    return census.alone(
        () -> {
          var before = new Readings(census.engine.counts().processes());
          long start = System.nanoTime();
          census.walk(process -> before.put(process.pid().number(), process.handled()));
          LockSupport.parkNanos(start + SAMPLE.toNanos() - System.nanoTime());
          double seconds = (System.nanoTime() - start) / 1e9;
          return best(
              census,
              limit,
              process ->
                  Math.round(before.growth(process.pid().number(), process.handled()) / seconds));
        });
  }

  /** By restarts on this node. */
  public static Restarts byRestarts(ProcessCensus census, int limit) {
    RestartTally tally = census.engine.restarts();
    List<Child> rows =
        tally.entries().stream()
            .sorted(Comparator.comparingLong(RestartTally.Entry::restarts).reversed())
            .limit(limit)
            .map(
                it ->
                    new Child(
                        it.restarts(),
                        census.engine.id().name(),
                        it.supervisor(),
                        "" + it.child(),
                        "" + it.lastReason()))
            .toList();
    return new Restarts(census.engine.id().name(), tally.total(), rows, List.of());
  }

  private static Top best(ProcessCensus census, int limit, ToLongFunction<ProcessInfo> scoring) {
    Comparator<Scored> rising = Comparator.comparingLong(Scored::score);
    var best = new PriorityQueue<>(rising);
    long[] seen = {0};
    long[] stuck = {0};
    census.walk(
        process -> {
          seen[0]++;
          stuck[0] += process.runningNanos() >= UNTIL_STUCK.toNanos() ? 1 : 0;
          long score = scoring.applyAsLong(process);
          if (score > (best.size() < limit ? 0 : best.element().score())) {
            best.add(new Scored(score, process));
            if (best.size() > limit) {
              best.remove();
            }
          }
        });
    List<Row> rows =
        best.stream()
            .sorted(rising.reversed())
            .map(each -> new Row(each.score(), census.glance(each.process())))
            .toList();
    return new Top(census.engine.id().name(), seen[0], stuck[0], rows, List.of());
  }
}
