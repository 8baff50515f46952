package dev.troupe.node.command;

import dev.troupe.node.admin.Json;
import java.util.Map;
import picocli.CommandLine.Command;

/** {@code bin/troupe page}. */
@Command(name = "page", description = "Prints a link, with the token in it, to the live picture.")
final class PageCommand extends AdminCommand {
  @Override
  public Integer call() {
    target.ask("vitals", Map.of());
    String link = target.url() + "#" + target.token().reveal();
    show(Json.MAPPER.createObjectNode().put("url", link), () -> say("%s", link));
    return 0;
  }
}
