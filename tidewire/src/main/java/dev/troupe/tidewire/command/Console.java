package dev.troupe.tidewire.command;

import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** Progress goes to standard error, so that a result is all that standard output gets. */
@Command
public final class Console {
  @Spec(Spec.Target.MIXEE)
  CommandSpec command = CommandSpec.create();

  /** Prints to standard error. */
  public void progress(String line) {
    command.commandLine().getErr().println(line);
  }

  /** Prints to standard output. */
  public void result(String line) {
    command.commandLine().getOut().println(line);
  }
}
