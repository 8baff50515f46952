package dev.troupe.node.command;

import java.util.Map;
import picocli.CommandLine.Command;
import tools.jackson.databind.JsonNode;

/** {@code bin/troupe finalize}. */
@Command(
    name = "finalize",
    description =
        "Ends an upgrade of Troupe, once every node runs the new release. No node can go back after that.")
final class Finalize extends AdminCommand {
  @Override
  public Integer call() {
    JsonNode answer = target.order("finalize", Map.of());
    show(
        answer,
        () ->
            say(
                "The cluster speaks version %d, which is that of all its nodes.",
                answer.path("version").asInt()));
    return 0;
  }
}
