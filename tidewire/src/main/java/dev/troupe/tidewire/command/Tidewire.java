package dev.troupe.tidewire.command;

import dev.troupe.tidewire.training.EarlyClasses;
import java.util.Locale;
import java.util.ServiceLoader;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** {@code bin/tidewire}. The status is 1 for a run that failed its checks, and 2 for any error. */
@Command(
    name = "tidewire",
    description = "A chat service on Troupe.",
    subcommands = {ServeCommand.class, TokenCommand.class, TrainCommand.class})
public final class Tidewire {
  private static final int ERROR = 2;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean help;

  private Tidewire() {}

  /** Runs a command, and exits. */
  public static void main(String[] arguments) {
    Locale.setDefault(Locale.Category.FORMAT, Locale.ROOT); // Programs read what it prints.
    System.getProperties()
        .putIfAbsent("logback.configurationFile", "dev/troupe/tidewire/command/logback.xml");
    EarlyClasses.initialiseIfCached();
    System.exit(commandLine().execute(arguments));
  }

  /** Returns the server's commands, and all {@link Subcommands} on the class path. */
  public static CommandLine commandLine() {
    var line = new CommandLine(new Tidewire());
    for (Subcommands added : ServiceLoader.load(Subcommands.class)) {
      added.commands().forEach(line::addSubcommand);
    }
    return line.setExpandAtFiles(false)
        .setExecutionExceptionHandler(
            (failure, command, _) -> {
              if (failure.getCause() != null || failure.getMessage() == null) {
                failure.printStackTrace(command.getErr());
              }
              boolean ours = failure instanceof RuntimeException && failure.getMessage() != null;
              command.getErr().println("tidewire: " + (ours ? failure.getMessage() : failure));
              return ERROR;
            });
  }
}
