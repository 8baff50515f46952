package dev.troupe.node.command;

import dev.troupe.node.inspect.Whereabouts;
import java.util.Map;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code bin/troupe whereis}. */
@Command(name = "whereis", description = "Shows who holds a name, and the nodes that grant it.")
final class WhereIs extends AdminCommand {
  @Parameters(
      paramLabel = "NAME",
      description = "KIND/ID for a kept-alive process, or else a registered name.")
  private String name = "";

  @Override
  public Integer call() {
    show("whereis", Map.of("name", name), Whereabouts.class, this::print);
    return 0;
  }

  private void print(Whereabouts found) {
    say(
        new TextTable("name", found.name())
            .add("holder", Objects.requireNonNullElse(found.holder(), "nobody"))
            .add("replica group", String.join(" ", found.replicaGroup())));
  }
}
