package dev.troupe.tidewire.command;

import dev.troupe.tidewire.report.Report;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** Progress goes to standard error, so that the report's JSON is all that standard output gets. */
@Command
final class Console {
  @Spec(Spec.Target.MIXEE)
  CommandSpec command = CommandSpec.create();

  void progress(String line) {
    command.commandLine().getErr().println(line);
  }

  void result(String line) {
    command.commandLine().getOut().println(line);
  }

  /** Saves and prints a report, and returns the exit status. */
  int conclude(Report report, Path folder) throws IOException {
    Path page = report.writeTo(folder);
    report.json().path("violations").forEach(violation -> progress(violation.stringValue()));
    progress((report.passed() ? "Passed. " : "FAILED. ") + page.toUri());
    command.commandLine().getOut().println(report.json());
    return report.passed() ? 0 : 1;
  }
}
