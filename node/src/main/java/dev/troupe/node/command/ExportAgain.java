package dev.troupe.node.command;

import dev.troupe.node.admin.Json;
import dev.troupe.node.inspect.Reexported;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code bin/troupe export}. */
@Command(
    name = "export",
    description =
        "Passes what durable topics still keep to the node's exporter again. Exits with 1 if a topic has failed.")
final class ExportAgain extends AdminCommand {
  private static final long BETWEEN_REMARKS = Duration.ofSeconds(10).toNanos();

  @Parameters(paramLabel = "NAME", description = "KIND for all its topics, or KIND/ID for one.")
  private String name = "";

  @Option(
      names = "--after",
      paramLabel = "POSITION",
      description = "For one topic. Default: from its start.")
  private @Nullable String after;

  @Option(
      names = "--since",
      paramLabel = "TIME",
      description = "Only what was published since, such as 2030-01-31T08:00:00Z.")
  private @Nullable Instant since;

  @Option(names = "--resume", paramLabel = "PLACE", description = "Go on where a run has stopped.")
  private @Nullable String from;

  private long messages;
  private int failures;

  @Override
  public Integer call() {
    var arguments = new HashMap<>(Map.of("name", name));
    arguments.compute("after", (_, _) -> after);
    arguments.compute("since", (_, _) -> since == null ? null : "" + since.toEpochMilli());
    long remarkedAt = System.nanoTime();
    try {
      do {
        arguments.compute("from", (_, _) -> from);
        onStep(target.order("export", arguments));
        if (from != null && System.nanoTime() - remarkedAt >= BETWEEN_REMARKS) {
          remarkedAt = System.nanoTime();
          remark("%d messages so far, up to %s", messages, quoted(from));
        }
      } while (from != null);
    } finally {
      if (from != null) {
        remark("To go on, add --resume %s", quoted(from));
      }
    }
    remark("Exported %d messages. %d topics have failed.", messages, failures);
    return failures == 0 ? 0 : 1;
  }

  private void onStep(JsonNode answer) {
    Reexported step = Json.MAPPER.treeToValue(answer, Reexported.class);
    show(answer, () -> step.failed().forEach((id, why) -> say("%s: %s", id, why)));
    messages += step.messages();
    failures += step.failed().size();
    from = step.next();
  }
}
