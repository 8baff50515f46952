package dev.troupe.node.command;

import dev.troupe.node.inspect.Status;
import dev.troupe.node.inspect.Vitals;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code bin/troupe status}. */
@Command(
    name = "status",
    description =
        "Shows the members, who cannot reach whom, and shards short of copies. Exits with 3 if"
            + " there is a problem.")
final class ShowStatus extends AdminCommand {
  static final int HAS_PROBLEMS = 3;

  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      description =
          "First wait so long at most for problems to end and for confirmed writes to settle.")
  private long seconds;

  @Override
  public Integer call() {
    long began = System.nanoTime();
    // What has settled stays so. A last question that is slower on its way must not undo that.
    long waited = awaitWell(began) ? Long.MAX_VALUE : millisSince(began);
    Status status = show("status", Map.of(), Status.class, it -> print(it, waited));
    return status.problems().isEmpty() ? 0 : HAS_PROBLEMS;
  }

  private boolean awaitWell(long began) {
    while (millisSince(began) < TimeUnit.SECONDS.toMillis(seconds)) {
      if (isWell(millisSince(began))) {
        return true;
      }
      LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
    }
    return false;
  }

  private static long millisSince(long nanos) {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - nanos);
  }

  /** Under load some write is always on its way. Only those from before this command count. */
  private boolean isWell(long waited) {
    var status = target.ask("status", Map.of());
    return status.path("problems").isEmpty()
        && status.path("unsettledMillis").asLong(0) <= waited
        && status.findValues("handingOverMillis").stream().allMatch(it -> it.asLong(0) <= waited);
  }

  private static boolean handsOver(Vitals vitals, long waited) {
    return vitals.handingOver() > 0
        && !(vitals.handingOverMillis() instanceof Long age && age <= waited);
  }

  private void print(Status status, long waited) {
    say(
        "Seen from %s: view %d, leader %s, %d shards",
        status.node(),
        status.view(),
        Objects.requireNonNullElse(status.leader(), "unknown"),
        status.shards().total());
    var table = new TextTable("NODE", "STATE", "ZONE", "ADDRESS", "VOTER", "SHARDS", "PROCESSES");
    for (Status.Row row : status.members()) {
      Vitals vitals = row.vitals();
      table.add(
          row.name(),
          row.state(),
          row.zone(),
          row.address(),
          row.voter() ? "yes" : "no",
          row.homes(),
          vitals == null ? "?" : vitals.processes());
    }
    say(table);
    Map<String, List<String>> missedBy =
        status.unreachable().stream()
            .collect(
                Collectors.groupingBy(
                    Status.Pair::to,
                    TreeMap::new,
                    Collectors.mapping(Status.Pair::from, Collectors.toList())));
    missedBy.forEach(
        (node, others) -> say("%s is out of reach of %s", node, String.join(", ", others)));
    List<String> handingOver =
        status.members().stream()
            .filter(row -> row.vitals() instanceof Vitals vitals && handsOver(vitals, waited))
            .map(Status.Row::name)
            .toList();
    if (!handingOver.isEmpty()) {
      say(
          "Data is on its way home from %s, so begin no backup yet",
          String.join(", ", handingOver));
    }
    if (status.unsettledMillis() > waited) {
      say("Data is on its way home within the application, so begin no backup yet. Try --wait");
    }
    status.warnings().forEach(warning -> say("Warning: %s", warning));
    if (status.advice() != null) {
      say("Advice: %s", status.advice());
    }
    status.problems().forEach(problem -> say("Problem: %s", problem));
    // A node that restarts forgets that it was restored, and the restore would then look like a
    // loss.
    boolean isRestoring =
        status.members().stream()
            .anyMatch(row -> row.vitals() instanceof Vitals vitals && vitals.restoring());
    if (status.problems().isEmpty() && status.warnings().isEmpty()) {
      say("All is well.");
    } else if (status.problems().isEmpty() && !isRestoring) {
      say("Any one node may be restarted.");
    }
  }
}
