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

/** {@code bin/troupe init}. */
@Command(name = "init", description = "Makes the certificates and settings of a new cluster.")
final class Init implements Runnable {
  @Spec private CommandSpec command = CommandSpec.create();

  @Parameters(index = "0", paramLabel = "FOLDER", description = "Where to put them.")
  private Path folder = Path.of("");

  @Parameters(
      index = "1..*",
      arity = "1",
      paramLabel = PlanSyntax.LABEL,
      description = "The first nodes, such as n1=10.0.0.1:7400/zone-a.")
  private List<Plan> founders = new ArrayList<>();

  @Override
  public void run() {
    ClusterFolder cluster = ClusterFolder.init(folder, founders);
    PrintWriter out = command.commandLine().getOut();
    out.println("Copy each node's whole folder to its machine, and start the node from its file:");
    founders.forEach(founder -> out.println("  " + cluster.configuration(founder.name())));
    out.println("The cluster forms once all of them have started.");
    out.println("Keep " + folder.resolve("ca.key") + " secret: whoever has it can add nodes.");
    out.println("So too admin.token, with which the other commands operate the cluster.");
    if (founders.size() < 3) {
      out.println("Shared state acknowledges no write until the cluster has 3 nodes.");
    }
  }
}
