package dev.troupe.node.command;

import dev.troupe.node.admin.Json;
import dev.troupe.node.inspect.Risk;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code bin/troupe down}. */
@Command(
    name = "down",
    description =
        "Declares nodes gone for good, so that the cluster stops waiting for them. It says what"
            + " that risks, and asks.")
final class DownCommand extends AdminCommand {
  @Parameters(arity = "1..*", paramLabel = "NODE", description = "All that are gone, at once.")
  private List<String> nodes = new ArrayList<>();

  // This lets a script declare nodes down; there is no gain to measure. It is off because the
  // operator should first read what may be lost. Use it only in a script that has made sure that
  // the nodes are gone for good (journal/bugs/D6-down-counts-an-empty-disk-as-a-copy.md).
  @Option(names = "--yes", description = "Do not ask.")
  private boolean yes;

  @Override
  public Integer call() {
    String list = String.join(",", nodes);
    Risk risk = Json.MAPPER.treeToValue(target.ask("risk", Map.of("nodes", list)), Risk.class);
    PrintWriter err = command.commandLine().getErr();
    err.println("Declaring " + list + " down cannot be undone.");
    risk.warnings().forEach(err::println);
    if (!yes) {
      demandTyping(list, "they cannot be running");
    }
    show(
        target.order("down", Map.of("nodes", list, "confirm", list)),
        () -> say("Removed from the cluster: %s", list));
    return 0;
  }
}
