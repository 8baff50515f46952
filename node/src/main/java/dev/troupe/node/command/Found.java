package dev.troupe.node.command;

import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code bin/troupe found}. */
@Command(
    name = "found",
    description =
        "Has running nodes with empty data folders found a cluster, where 'init' could not prepare"
            + " the folders. Run it once, on any of them. If they know of a cluster, it does nothing.")
final class Found extends AdminCommand {
  @Parameters(paramLabel = "NODES", description = "How many to wait for, every seed among them.")
  private int nodes;

  @Override
  public Integer call() {
    show(
        target.order("found", Map.of("nodes", Integer.toString(nodes))),
        () -> say("The node is a member of a cluster."));
    return 0;
  }
}
