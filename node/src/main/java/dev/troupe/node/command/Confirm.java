package dev.troupe.node.command;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code bin/troupe confirm}. */
@Command(
    name = "confirm",
    description =
        "Says that the machines which these nodes have replaced are off, so that they count towards"
            + " majorities. If one is running behind a cut, a name may get two holders.")
final class Confirm extends AdminCommand {
  @Parameters(arity = "1..*", paramLabel = "NODE", description = "Running nodes that ask for it.")
  private List<String> nodes = new ArrayList<>();

  // This lets a script confirm; there is no gain to measure. It is off because a wrong confirmation
  // can give a name two holders. Use it only in a script that has made sure that the old machines
  // are off (journal/replacing-a-machine.md).
  @Option(names = "--yes", description = "Do not ask.")
  private boolean yes;

  @Override
  public Integer call() {
    if (!yes) {
      demandTyping(String.join(",", nodes), "no other nodes of these names can be running");
    }
    for (String node : nodes) {
      show(
          target.order("confirm", Map.of("node", node)),
          () -> say("%s will count in a few seconds.", node));
    }
    return 0;
  }
}
