package dev.troupe.tidewire.bench.command;

import dev.troupe.tidewire.command.Console;
import dev.troupe.tidewire.report.Report;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "merge",
    description = "Audits the files that nodes wrote, and prints the report last.")
final class MergeCommand implements Callable<Integer> {
  @Mixin final Console console = new Console();

  @Parameters(
      paramLabel = "FOLDER",
      arity = "1..*",
      description = "Holds the nodes' files, at any depth.")
  List<Path> folders = new ArrayList<>();

  @Option(
      names = "--out",
      paramLabel = "FOLDER",
      description = "Gets the report and the page. Default: the first FOLDER.")
  @Nullable Path out;

  @Option(
      names = "--skew-ms",
      paramLabel = "N",
      description =
          "How far the machines' clocks, and faults from their times, may be off. Default: ${DEFAULT-VALUE}.")
  int skewMillis = 250;

  @Mixin final BaselineOption baseline = new BaselineOption();

  @Override
  public Integer call() throws IOException {
    Consumer<Report> comparison = baseline.comparison();
    Report report = Report.of(folders, Duration.ofMillis(skewMillis));
    comparison.accept(report);
    return Conclusion.publish(report, out == null ? folders.getFirst() : out, console);
  }
}
