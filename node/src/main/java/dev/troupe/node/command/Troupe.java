package dev.troupe.node.command;

import dev.troupe.node.ClusterFolder;
import java.io.UncheckedIOException;
import java.util.Locale;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** {@code bin/troupe}. Exits with 1 if a command fails, and with 2 on a wrong command line. */
@Command(
    name = "bin/troupe",
    description = "Sets up and operates a Troupe cluster.",
    subcommands = {
      Init.class,
      Add.class,
      Found.class,
      ShowStatus.class,
      ShowTop.class,
      ShowTree.class,
      Inspect.class,
      WhereIs.class,
      Get.class,
      ListStored.class,
      SavedCommand.class,
      ExportAgain.class,
      PageCommand.class,
      Revive.class,
      Drain.class,
      Finalize.class,
      Recover.class,
      DownCommand.class,
      Confirm.class,
      AcceptLoss.class,
      Restore.class
    })
public final class Troupe {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  private boolean help;

  /** Runs one command. */
  public static void main(String[] arguments) {
    Locale.setDefault(Locale.Category.FORMAT, Locale.ROOT); // Programs read what it prints.
    System.exit(commandLine().execute(arguments));
  }

  static CommandLine commandLine() {
    return new CommandLine(new Troupe())
        .setExpandAtFiles(false)
        .registerConverter(String.class, Troupe::decoded)
        .registerConverter(ClusterFolder.Plan.class, new PlanSyntax())
        .setExecutionExceptionHandler(
            (failure, command, _) -> {
              if (failure instanceof IllegalArgumentException
                  || failure instanceof UncheckedIOException) {
                command.getErr().println(failure.getMessage());
                return 1;
              }
              throw failure;
            });
  }

  /** The JVM puts U+FFFD in place of each byte that the locale cannot decode. */
  private static String decoded(String argument) {
    if (argument.indexOf('\uFFFD') >= 0) {
      throw new CommandLine.TypeConversionException(
          "it could not be decoded. Give it in UTF-8, and in a locale such as LC_ALL=C.UTF-8");
    }
    return argument;
  }
}
