package dev.troupe.tidewire.bench.command;

import dev.troupe.tidewire.command.Console;
import dev.troupe.tidewire.report.Report;
import java.io.IOException;
import java.nio.file.Path;

/** How a command that has judged a run ends. */
final class Conclusion {
  private Conclusion() {}

  /** Saves and prints a report, and returns the exit status. */
  static int publish(Report report, Path folder, Console console) throws IOException {
    Path page = report.writeTo(folder);
    report.json().path("violations").forEach(it -> console.progress(it.stringValue()));
    console.progress((report.passed() ? "Passed. " : "FAILED. ") + page.toUri());
    console.result(report.json().toString());
    return report.passed() ? 0 : 1;
  }
}
