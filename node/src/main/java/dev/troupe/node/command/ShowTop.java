package dev.troupe.node.command;

import dev.troupe.node.inspect.ProcessSummary;
import dev.troupe.node.inspect.Top;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code bin/troupe top}. */
@Command(name = "top", description = "Shows the processes of a node that stand out.")
final class ShowTop extends AdminCommand {
  @Option(
      names = "--by",
      paramLabel = "WHAT",
      description = "mailbox (the default), messages (handled in a second) or restarts.")
  private String by = "mailbox";

  @Option(names = "--limit", paramLabel = "N", description = "How many. Default: ${DEFAULT-VALUE}.")
  private int limit = 20;

  @Option(names = "--node", paramLabel = "NODE", description = "Another node of the cluster.")
  private @Nullable String node;

  @Override
  public Integer call() {
    var arguments = new HashMap<>(Map.of("by", by, "limit", "" + limit));
    if (node != null) {
      arguments.put("node", node);
    }
    if (by.equals("restarts")) {
      show("top", arguments, Top.Restarts.class, this::print);
    } else {
      show("top", arguments, Top.class, this::print);
    }
    return 0;
  }

  private void print(Top top) {
    say("%s has %d processes.", top.node(), top.processes());
    var table =
        new TextTable(by.equals("mailbox") ? "WAITING" : "PER SECOND", "PID", "BEHAVIOR", "NAME");
    for (Top.Row row : top.rows()) {
      ProcessSummary process = row.process();
      table.add(row.score(), process.pid(), process.behavior(), String.join(" ", process.names()));
    }
    say(table);
  }

  private void print(Top.Restarts top) {
    say("%s has had %d restarts.", top.node(), top.restarts());
    var table = new TextTable("RESTARTS", "SUPERVISOR", "CHILD", "LAST REASON");
    top.rows()
        .forEach(it -> table.add(it.restarts(), it.supervisor(), it.child(), it.lastReason()));
    say(table);
  }
}
