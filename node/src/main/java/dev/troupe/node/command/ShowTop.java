package dev.troupe.node.command;

import dev.troupe.node.inspect.ProcessSummary;
import dev.troupe.node.inspect.Top;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code bin/troupe top}. */
@Command(name = "top", description = "Shows the processes of the cluster that stand out.")
final class ShowTop extends AdminCommand {
  @Option(
      names = "--by",
      paramLabel = "WHAT",
      description =
          "mailbox (the default), messages (handled in a second), busy (time in a handler) or restarts.")
  private String by = "mailbox";

  @Option(names = "--limit", paramLabel = "N", description = "How many. Default: ${DEFAULT-VALUE}.")
  private int limit = 20;

  @Option(names = "--node", paramLabel = "NODE", description = "Only those of this node.")
  private @Nullable String node;

  @Override
  public Integer call() {
    var arguments = new HashMap<>(Map.of("by", by, "limit", "" + limit));
    if (node != null) {
      arguments.put("node", node);
    }
    String question = node != null ? "top" : "top-of-all";
    if (by.equals("restarts")) {
      show(question, arguments, Top.Restarts.class, this::print);
    } else {
      show(question, arguments, Top.class, this::print);
    }
    return 0;
  }

  private void print(Top top) {
    say("%s has %d processes.", scope(), top.processes());
    var table =
        new TextTable(
            by.equals("mailbox") ? "WAITING" : by.equals("busy") ? "MS" : "PER SECOND",
            "PID",
            "BEHAVIOR",
            "NAME");
    for (Top.Row row : top.rows()) {
      ProcessSummary process = row.process();
      table.add(row.score(), process.pid(), process.behavior(), String.join(" ", process.names()));
    }
    say(table);
    if (top.stuck() > 0 && !by.equals("busy")) {
      say("%d have been in one handler for seconds. See --by busy.", top.stuck());
    }
    sayWhoIsSilent(top.silent());
  }

  private String scope() {
    return node != null ? node : "The cluster";
  }

  private void sayWhoIsSilent(List<String> silent) {
    if (!silent.isEmpty()) {
      say("No answer from %s.", String.join(", ", silent));
    }
  }

  private void print(Top.Restarts top) {
    say("%s has had %d restarts.", scope(), top.restarts());
    var table = new TextTable("NODE", "RESTARTS", "SUPERVISOR", "CHILD", "LAST REASON");
    top.rows()
        .forEach(
            it ->
                table.add(it.node(), it.restarts(), it.supervisor(), it.child(), it.lastReason()));
    say(table);
    sayWhoIsSilent(top.silent());
  }
}
