package dev.troupe.node.command;

import dev.troupe.node.Node;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code bin/troupe restore}. */
@Command(
    name = "restore",
    description =
        "Marks a stopped node's data folder as put back from a backup, once the setting 'cluster'"
            + " has a new name. Folders without that mark stay out of the restored cluster.")
final class Restore implements Runnable {
  @Spec private CommandSpec command = CommandSpec.create();

  @Option(
      names = {"-c", "--config"},
      paramLabel = "FILE",
      defaultValue = "${env:TROUPE_CONFIG:-troupe.properties}",
      description = "The settings of that node. Default: $$TROUPE_CONFIG, or troupe.properties.")
  private Path config = Path.of("");

  @Override
  public void run() {
    Node.fromFile(config).markRestored();
    command
        .commandLine()
        .getOut()
        .println(
            "The folder is marked. Start the nodes once all folders of the backup are, and then run 'bin/troupe recover'.");
  }
}
