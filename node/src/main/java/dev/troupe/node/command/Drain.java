package dev.troupe.node.command;

import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code bin/troupe drain}. */
@Command(
    name = "drain",
    description =
        "Has a node hand over its processes and data, leave for good, and stop. To restart one,"
            + " send it SIGTERM instead.")
final class Drain extends AdminCommand {
  @Parameters(paramLabel = "NODE", description = "A running node.")
  private String node = "";

  @Override
  public Integer call() {
    show(
        target.order("drain", Map.of("node", node)),
        () -> say("%s has left, and is stopping.", node));
    return 0;
  }
}
