package dev.troupe.node.command;

import dev.troupe.node.admin.Json;
import dev.troupe.node.inspect.Revival;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code bin/troupe revive}. */
@Command(
    name = "revive",
    description = "Starts kept-alive processes that were given up, without waiting for their rest.")
final class Revive extends AdminCommand {
  @Parameters(
      paramLabel = "NAME",
      description = "KIND/ID for one process, or KIND for all of them.")
  private String name = "";

  @Override
  public Integer call() {
    var answer = target.order("revive", Map.of("name", name));
    Revival revival = Json.MAPPER.treeToValue(answer, Revival.class);
    show(answer, () -> print(revival));
    return revival.silent().isEmpty() ? 0 : 1;
  }

  private void print(Revival revival) {
    if (revival.revived() == 0) {
      say("No process of '%s' was found to be given up.", name);
    } else {
      say("Revived %d.", revival.revived());
    }
    if (!revival.silent().isEmpty()) {
      say("No answer from %s. Try again later.", String.join(", ", revival.silent()));
    }
  }
}
