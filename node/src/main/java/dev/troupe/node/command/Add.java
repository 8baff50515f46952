package dev.troupe.node.command;

import dev.troupe.node.ClusterFolder;
import dev.troupe.node.ClusterFolder.Plan;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code bin/troupe add}. */
@Command(
    name = "add",
    description = "Makes the certificates and settings of nodes that join later.")
final class Add implements Runnable {
  @Spec private CommandSpec command = CommandSpec.create();

  @Parameters(index = "0", paramLabel = "FOLDER", description = "The folder that init made.")
  private Path folder = Path.of("");

  @Parameters(
      index = "1..*",
      arity = "1",
      paramLabel = PlanSyntax.LABEL,
      description = "The new nodes, such as n4=10.0.0.4:7400/zone-a.")
  private List<Plan> nodes = new ArrayList<>();

  @Override
  public void run() {
    ClusterFolder cluster = ClusterFolder.open(folder);
    PrintWriter out = command.commandLine().getOut();
    for (Plan node : nodes) {
      out.println(
          "Copy the folder of " + cluster.add(node) + " to its machine, and start from it.");
    }
  }
}
