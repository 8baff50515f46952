package dev.troupe.node.command;

import dev.troupe.node.admin.Json;
import dev.troupe.node.inspect.SavedValue;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code bin/troupe saved}. */
@Command(
    name = "saved",
    description = "Shows, replaces or clears the saved state of one entity or record.",
    subcommands = {SavedCommand.Show.class, SavedCommand.Replace.class, SavedCommand.Clear.class})
final class SavedCommand {
  @Command(name = "get", description = "Prints it as JSON, also if it cannot be read.")
  static final class Show extends AdminCommand {
    @Parameters(paramLabel = "KIND/ID")
    private String name = "";

    @Override
    public Integer call() {
      show("saved", Map.of("name", name), SavedValue.class, this::print);
      return 0;
    }

    private void print(SavedValue saved) {
      if (saved.value() == null) {
        remark("Nothing is saved for %s.", name);
      } else {
        sayJson(Json.MAPPER.valueToTree(saved.value()));
      }
      if (saved.flaw() != null) {
        remark("This version cannot read it: %s", saved.flaw());
      }
      if (!saved.settled()) {
        remark("It may be from a save that is under way, or has failed.");
      }
      remark("Its digest is %s, and it has %d reminders.", saved.digest(), saved.reminders());
    }
  }

  /** Prints what it has replaced, in a form that {@code set} takes back. */
  abstract static class Write extends AdminCommand {
    @Parameters(index = "0", paramLabel = "KIND/ID")
    private String name = "";

    @Option(
        names = "--if",
        paramLabel = "DIGEST",
        description = "Only if it is still the state that 'get' has shown.")
    private @Nullable String digest;

    final int write(String order, byte[] body) {
      var arguments = new HashMap<>(Map.of("name", name));
      arguments.compute("if", (_, _) -> digest);
      JsonNode answer = target.order(order, arguments, body);
      var replaced = Json.MAPPER.treeToValue(answer, SavedValue.Replaced.class);
      show(answer, () -> print(replaced));
      return replaced.silent().isEmpty() ? 0 : 1;
    }

    private void print(SavedValue.Replaced replaced) {
      if (replaced.before().exact() == null) {
        remark("It is stored. Nothing was saved before.");
      } else {
        remark("It is stored. To undo that, give this to 'saved set':");
        say("%s", Json.MAPPER.writeValueAsString(replaced.before().exact()));
      }
      if (!replaced.silent().isEmpty()) {
        remark(
            "No answer from %s. If it runs there, it has the old state until it next saves.",
            String.join(", ", replaced.silent()));
      }
    }
  }

  @Command(name = "set", description = "Replaces it, and restarts the entity if that runs.")
  static final class Replace extends Write {
    @Parameters(
        index = "1",
        paramLabel = "FILE",
        description = "JSON as 'get' prints it, or - for the standard input.")
    private String file = "";

    @Override
    public Integer call() {
      try {
        byte[] json =
            file.equals("-") ? System.in.readAllBytes() : Files.readAllBytes(Path.of(file));
        if (json.length == 0) {
          throw new IllegalArgumentException(
              file + " is empty. To delete a state, use 'saved clear'");
        }
        return write("saved-set", json);
      } catch (IOException failure) {
        throw new UncheckedIOException("Cannot read the value: " + failure, failure);
      }
    }
  }

  @Command(
      name = "clear",
      description = "Deletes it, and restarts the entity if that runs. Reminders stay.")
  static final class Clear extends Write {
    @Override
    public Integer call() {
      return write("saved-clear", new byte[0]);
    }
  }
}
