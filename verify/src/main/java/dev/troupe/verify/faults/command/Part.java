package dev.troupe.verify.faults.command;

import java.util.Arrays;
import picocli.CommandLine;

/** The main class of the JVMs that a {@link LocalRun} starts. */
final class Part {
  private Part() {}

  public static void main(String[] arguments) {
    Object command = arguments[0].equals("node") ? new RunNode() : new RunClients();
    var rest = Arrays.copyOfRange(arguments, 1, arguments.length);
    Runtime.getRuntime().halt(new CommandLine(command).execute(rest));
  }
}
