package dev.troupe.node.command;

import java.util.Map;
import picocli.CommandLine.Command;

/** {@code bin/troupe accept-loss}. */
@Command(
    name = "accept-loss",
    description =
        "Takes the loss of writes that 'status' warns of off the record. It changes no data.")
final class AcceptLoss extends Operation {
  @Override
  public Integer call() {
    var answer = target.order("accept-loss", Map.of());
    show(
        answer,
        () ->
            say(
                "The loss in %d shards will be off the record in a moment.",
                answer.get("shards").size()));
    return 0;
  }
}
