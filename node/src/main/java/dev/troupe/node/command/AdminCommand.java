package dev.troupe.node.command;

import dev.troupe.node.admin.Json;
import java.io.PrintWriter;
import java.util.Map;
import java.util.Scanner;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

/** A command that talks to a running node. */
abstract class AdminCommand implements Callable<Integer> {
  private static final Pattern CONTROL = Pattern.compile("\\p{Cc}");

  @Mixin final Target target = new Target();
  @Spec CommandSpec command = CommandSpec.create();

  // This gives scripts an answer that they can parse, and is off because people read tables more
  // easily. There is no gain to measure, and no journal entry about it.
  @Option(names = "--json", description = "Print the answer as one line of JSON.")
  private boolean json;

  /** One for all questions, since it reads ahead. */
  private @Nullable Scanner input;

  /** Asks, and prints the answer with {@code inWords} unless JSON is wanted. */
  final <T> T show(
      String question, Map<String, String> arguments, Class<T> type, Consumer<T> inWords) {
    JsonNode answer = target.ask(question, arguments);
    T typed = Json.MAPPER.treeToValue(answer, type);
    show(answer, () -> inWords.accept(typed));
    return typed;
  }

  final void show(JsonNode answer, Runnable inWords) {
    if (json) {
      out().println(escapeControls(answer.toString()));
    } else {
      inWords.run();
    }
  }

  /** Prints a line. Names and values come from clients, so they must not steer the terminal. */
  final void say(String format, Object... values) {
    out().println(CONTROL.matcher(format.formatted(values)).replaceAll("?"));
  }

  /** The same on the standard error, for what is no part of the answer. */
  final void remark(String format, Object... values) {
    command
        .commandLine()
        .getErr()
        .println(CONTROL.matcher(format.formatted(values)).replaceAll("?"));
  }

  final void sayJson(JsonNode value) {
    value.toPrettyString().lines().forEach(line -> out().println(escapeControls(line)));
  }

  /** As one word for a shell. */
  static String quoted(String text) {
    return "'" + text.replace("'", "'\\''") + "'";
  }

  final void say(TextTable table) {
    table.lines().forEach(line -> say("%s", line));
  }

  /** Goes on only if the operator types {@code text}, to say that the claim is true. */
  final void demandTyping(String text, String claim) {
    command
        .commandLine()
        .getErr()
        .println("If you have made sure that " + claim + ", type: " + text);
    input = input != null ? input : new Scanner(System.in);
    if (!input.hasNextLine() || !input.nextLine().strip().equals(text)) {
      throw new IllegalArgumentException("Not confirmed, so nothing was done");
    }
  }

  /** JSON lets some control characters stand in its strings, and a terminal obeys them. */
  private static String escapeControls(String json) {
    return CONTROL
        .matcher(json)
        .replaceAll(found -> "\\\\u%04X".formatted((int) found.group().charAt(0)));
  }

  private PrintWriter out() {
    return command.commandLine().getOut();
  }
}
