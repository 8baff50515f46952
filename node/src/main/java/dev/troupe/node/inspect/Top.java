package dev.troupe.node.inspect;

import dev.troupe.process.spi.ProcessInfo;
import dev.troupe.process.spi.RestartTally;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.ToLongFunction;

/** The processes of one node that stand out, the most first. Those that score 0 are left out. */
public record Top(String node, int processes, List<Row> rows) {
  private static final Duration SAMPLE = Duration.ofSeconds(1);

  /** The score is the messages that wait, or those handled in a second. */
  public record Row(long score, ProcessSummary process) {}

  /** The children of one node that have been restarted most. A kind counts as a supervisor. */
  public record Restarts(String node, long restarts, List<Child> rows) {}

  /** One child, over all its pids. */
  public record Child(long restarts, String supervisor, String child, String lastReason) {}

  private record Scored(long score, ProcessInfo process) {}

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
                        it.restarts(), it.supervisor(), "" + it.child(), "" + it.lastReason()))
            .toList();
    return new Restarts(census.engine.id().name(), tally.total(), rows);
  }

  private static Top best(ProcessCensus census, int limit, ToLongFunction<ProcessInfo> scoring) {
    Comparator<Scored> rising = Comparator.comparingLong(Scored::score);
    var best = new PriorityQueue<>(rising);
    int[] seen = {0};
    census.walk(
        process -> {
          seen[0]++;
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
    return new Top(census.engine.id().name(), seen[0], rows);
  }
}
