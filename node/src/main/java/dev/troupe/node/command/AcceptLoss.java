package dev.troupe.node.command;

import java.util.Map;
import picocli.CommandLine.Command;

/** {@code bin/troupe accept-loss}. */
@Command(
    name = "accept-loss",
    description =
        "Takes the loss of writes that 'status' warns of off the record, so that its shards go on with what is left. Disks that were given up are never merged after that.")
final class AcceptLoss extends AdminCommand {
  @Override
  public Integer call() {
    show(
        target.order("accept-loss", Map.of()),
        () -> say("The loss will be off the record in a moment, and its shards then go on."));
    return 0;
  }
}
