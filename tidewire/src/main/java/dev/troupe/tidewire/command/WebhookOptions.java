package dev.troupe.tidewire.command;

import dev.troupe.tidewire.chat.Hooks;
import dev.troupe.tidewire.gateway.Webhooks;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that make a backend's HTTP server the chat's hooks. */
final class WebhookOptions {
  private static final String TYPES =
      "join, post, edit, delete, signal, list, watch, export and missed";

  @Option(
      names = "--webhook",
      paramLabel = "URL",
      description = "Where your backend takes checks and exports.")
  @Nullable URI address;

  @Option(
      names = "--webhook-types",
      paramLabel = "TYPE",
      split = ",",
      description = "What it is sent, of " + TYPES + ".")
  List<String> types = new ArrayList<>();

  @Option(
      names = "--webhook-secret",
      paramLabel = "FILE",
      description = "The text that signs its requests. Default: ${DEFAULT-VALUE}.")
  Path secret = Path.of("tidewire.webhook-secret");

  Optional<Hooks> hooks(boolean keepsPosts) {
    if ((address == null) != types.isEmpty()) {
      throw new IllegalArgumentException(
          "Give both --webhook and --webhook-types, which are " + TYPES);
    }
    var chosen = types.stream().map(WebhookOptions::typeOf).collect(Collectors.toSet());
    if (!keepsPosts
        && (chosen.contains(Webhooks.Type.EXPORT) || chosen.contains(Webhooks.Type.MISSED))) {
      throw new IllegalArgumentException("The types export and missed need --keep-posts 1 or more");
    }
    return Optional.ofNullable(address).map(it -> new Webhooks(it, secret, chosen));
  }

  private static Webhooks.Type typeOf(String word) {
    return Arrays.stream(Webhooks.Type.values())
        .filter(type -> type.name().toLowerCase(Locale.ROOT).equals(word.strip()))
        .findAny()
        .orElseThrow(
            () -> new IllegalArgumentException("'%s' is not among %s".formatted(word, TYPES)));
  }
}
