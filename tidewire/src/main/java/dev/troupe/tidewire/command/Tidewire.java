package dev.troupe.tidewire.command;

import dev.troupe.tidewire.training.EarlyClasses;
import java.util.List;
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
  private static final String WITHOUT_TOOLS =
      "For 'demo' and 'bench', unpack the release's troupe-tools archive over this one.";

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
    if (!line.getSubcommands().containsKey("demo")) {
      var usual = line.getParameterExceptionHandler();
      line.setParameterExceptionHandler(
          (mistake, arguments) -> {
            int status = usual.handleParseException(mistake, arguments);
            if (arguments.length > 0 && List.of("demo", "bench").contains(arguments[0])) {
              line.getErr().println(WITHOUT_TOOLS);
            }
            return status;
          });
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
