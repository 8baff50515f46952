package dev.troupe.node.admin;

import dev.troupe.node.inspect.Refusal;
import java.util.Map;
import java.util.Optional;

/** A command of {@code /api/}, with its query. */
record AdminRequest(String command, Map<String, String> arguments) {
  /** The argument that stands for the body of an HTTP request. */
  static final String BODY = "body";

  private static final int DEFAULT_LIMIT = 20;
  private static final int MOST = 1000;

  AdminRequest {
    arguments = Map.copyOf(arguments);
  }

  static AdminRequest of(String command) {
    return new AdminRequest(command, Map.of());
  }

  Optional<String> optional(String name) {
    return Optional.ofNullable(arguments.get(name));
  }

  String required(String name) {
    return optional(name).orElseThrow(() -> Refusal.invalid("'" + name + "' is missing"));
  }

  int limit() {
    String text = optional("limit").orElse("" + DEFAULT_LIMIT);
    int limit = text.matches("[0-9]{1,4}") ? Integer.parseInt(text) : 0;
    if (limit < 1 || limit > MOST) {
      throw Refusal.invalid("The limit must be from 1 to " + MOST + ", not '" + text + "'");
    }
    return limit;
  }
}
