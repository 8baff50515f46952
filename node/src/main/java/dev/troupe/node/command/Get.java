package dev.troupe.node.command;

import dev.troupe.node.inspect.Value;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code bin/troupe get}. */
@Command(name = "get", description = "Shows what a key of shared state holds, whatever its type.")
final class Get extends AdminCommand {
  @Parameters(paramLabel = "KEY", description = "Such as rooms/ada.")
  private String key = "";

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "How many entries. Default: ${DEFAULT-VALUE}.")
  private int limit = 100;

  @Override
  public Integer call() {
    show("get", Map.of("key", key, "limit", "" + limit), Value.class, this::print);
    return 0;
  }

  private void print(Value value) {
    var types = value.entries().stream().map(Value.Entry::type).distinct().toList();
    String type = types.isEmpty() ? "nothing" : String.join(" and ", types);
    say("%s holds %s, on %s", value.key(), type, String.join(" ", value.homes()));
    for (Value.Entry entry : value.entries()) {
      String between = entry.path().isEmpty() || entry.values().isEmpty() ? "" : " = ";
      say(
          "  %s%s%s",
          String.join(" > ", entry.path()), between, String.join(" | ", entry.values()));
    }
    if (value.more()) {
      say("  ... and more");
    }
  }
}
