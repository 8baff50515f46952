package dev.troupe.verify.command;

import dev.troupe.verify.faults.command.Faults;
import dev.troupe.verify.flood.Flood;
import dev.troupe.verify.fuzz.Fuzz;
import dev.troupe.verify.state.real.CheckState;
import java.util.Locale;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** {@code bin/verify}. Exits with 1 on a violation, and with 2 on a wrong command line. */
@Command(
    name = "bin/verify",
    description = "Checks Troupe's promises.",
    footer = {
      "  deadlines  Runs the tests that limit wall-clock time; it needs a quiet machine.",
      "  release    Builds a release, and runs its chart and the Spring Boot example."
    },
    subcommands = {
      Faults.class,
      Simulate.class,
      SearchModel.class,
      DrillNames.class,
      CheckState.class,
      Flood.class,
      Fuzz.class
    })
public final class Verify {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  private boolean help;

  /** Runs one command. */
  public static void main(String[] arguments) {
    Locale.setDefault(Locale.Category.FORMAT, Locale.ROOT); // Programs read what it prints.
    System.setProperty("logback.configurationFile", "logback-simulation.xml");
    System.exit(new CommandLine(new Verify()).execute(arguments));
  }
}
