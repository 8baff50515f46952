package dev.troupe.log.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.log.runtime.HeldLog;
import dev.troupe.log.runtime.LogService;
import dev.troupe.log.wire.LogMessage;
import dev.troupe.log.wire.LogOperation;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Many logs on one holder, with a count of what is sent for them. */
class BusyLogs extends RecordsStories {
  final Set<LogOperation> commits = new HashSet<>();
  int requests;
  int comparisons;

  BusyLogs(long seed) {
    super(seed);
  }

  List<HeldLog> openMany(int count) {
    return openAll(cluster.machine(0), IntStream.range(0, count).mapToObj(it -> "r" + it).toList());
  }

  void countMessages() {
    link.watch(
        message -> {
          if (message instanceof LogMessage.Requests sent) {
            requests += sent.all().size();
            sent.all().forEach(request -> commits.add(request.operation()));
          }
          comparisons += message instanceof LogMessage.Compare ? 1 : 0;
        });
  }

  void postWheneverStored(List<HeldLog> logs, int bytes, Duration duration) {
    var last = new long[logs.size()];
    for (long end = simulation.now() + duration.toNanos(); simulation.now() < end; ) {
      for (int i = 0; i < last.length; i++) {
        last[i] = logs.get(i).tip().last() >= last[i] ? append(logs.get(i), bytes) : last[i];
      }
      simulation.runFor(ofMillis(20));
    }
  }

  static long append(HeldLog log, int bytes) {
    long offset = log.append(0, new byte[bytes], 0, bytes);
    log.release();
    return offset;
  }

  void awaitCalm(List<HeldLog> logs) {
    simulation.runUntil(
        ofSeconds(60), () -> simulation.machines().stream().allMatch(BusyLogs::isCalm));
    assertThat(logs).allMatch(log -> log.backlogNanos() == 0);
    assertThat(simulation.machines()).allMatch(it -> logsOf(it).status().failures() == 0);
  }

  static boolean isCalm(Machine machine) {
    LogService logs = logsOf(machine);
    return logs.status().seatsMerging() == 0
        && logs.load().backlog().isZero()
        && logs.load().queues().values().stream().allMatch(queue -> queue.depth() == 0);
  }

  static LogService logsOf(Machine machine) {
    return machine.node().part(LogService.class);
  }
}
