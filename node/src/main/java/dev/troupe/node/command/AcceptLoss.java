package dev.troupe.node.command;

import java.util.Map;
import picocli.CommandLine.Command;

/** {@code bin/troupe accept-loss}. */
@Command(
    name = "accept-loss",
    description =
        "Takes the loss of writes that 'status' warns of off the record. Disks that were given up are never merged after that.")
final class AcceptLoss extends AdminCommand {
  @Override
  public Integer call() {
    show(
        target.order("accept-loss", Map.of()),
        () -> say("The loss will be off the record in a moment."));
    return 0;
  }
}
