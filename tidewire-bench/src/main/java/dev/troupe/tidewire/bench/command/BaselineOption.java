package dev.troupe.tidewire.bench.command;

import dev.troupe.tidewire.report.Report;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Sets a run against an earlier version's run of the same workload. */
final class BaselineOption {
  @Option(
      names = "--baseline",
      paramLabel = "REPORT",
      description = "An earlier run's report.json. Fail if over 1%% fewer posts are accepted.")
  @Nullable Path file;

  /** Reads the file at once, so that a mistake is named before a long run. */
  Consumer<Report> comparison() {
    if (file == null) {
      return _ -> {};
    }
    try {
      JsonNode earlier = JsonMapper.shared().readTree(file);
      earlier.required("posts").longValue();
      return report -> report.compareWith(earlier);
    } catch (JacksonException _) {
      throw new IllegalArgumentException(
          "Cannot read the number of posts in %s. Give a run's report.json".formatted(file));
    }
  }
}
