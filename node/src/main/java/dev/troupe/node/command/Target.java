package dev.troupe.node.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.troupe.node.admin.Endpoint;
import dev.troupe.node.admin.Json;
import dev.troupe.node.admin.Token;
import dev.troupe.node.admin.UrlFile;
import dev.troupe.node.settings.Settings;
import dev.troupe.node.settings.SettingsSheet;
import dev.troupe.node.time.NodeTiming;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** The node that a command talks to. */
final class Target {
  private static final Duration TO_CONNECT = Duration.ofSeconds(5);

  @Option(
      names = {"-c", "--config"},
      paramLabel = "FILE",
      defaultValue = "${env:TROUPE_CONFIG:-troupe.properties}",
      description =
          "The settings of a node on this machine. Default: $$TROUPE_CONFIG, or troupe.properties.")
  private Path config = Path.of("");

  @Option(
      names = "--url",
      paramLabel = "URL",
      description = "A node's admin endpoint, in place of the one in the settings.")
  private @Nullable URI url;

  @Option(
      names = "--token",
      paramLabel = "FILE",
      description = "The admin token, in place of the one in the settings.")
  private @Nullable Path token;

  JsonNode ask(String command, Map<String, String> arguments) {
    return send("GET", command, arguments, NodeTiming.COMMAND_QUESTION, new byte[0]);
  }

  JsonNode order(String command, Map<String, String> arguments) {
    return order(command, arguments, new byte[0]);
  }

  JsonNode order(String command, Map<String, String> arguments, byte[] body) {
    return send("POST", command, arguments, NodeTiming.COMMAND_ORDER, body);
  }

  URI url() {
    if (url != null) {
      // To a URI, a name such as stack_chat_1 is an authority without a host.
      boolean hasHost =
          url.getHost() != null
              || (url.getRawAuthority() instanceof String authority
                  && authority.matches("[^:@]+(:[0-9]{1,5})?"));
      if (!hasHost || !String.valueOf(url.getScheme()).matches("https?")) {
        throw new IllegalArgumentException("Write --url as http://HOST:PORT, not '" + url + "'");
      }
      return url.toString().endsWith("/") ? url : URI.create(url + "/");
    }
    Path file = settings().dataFolder().orElseThrow(this::noEndpoint).resolve(Endpoint.URL_FILE);
    try {
      return UrlFile.read(file);
    } catch (IOException failure) {
      throw new UncheckedIOException(
          "The node of %s is not running here: %s is missing or stale".formatted(config, file),
          failure);
    }
  }

  Token token() {
    Path file = token != null ? token : settings().admin().orElseThrow(this::noEndpoint).token();
    try {
      return Token.read(file);
    } catch (IOException failure) {
      throw new UncheckedIOException("Cannot read the token: " + failure, failure);
    }
  }

  private JsonNode send(
      String method, String command, Map<String, String> arguments, Duration timeout, byte[] body) {
    String authorization = "Bearer " + token().reveal();
    URI base = url();
    boolean mayHaveArrived = false;
    try {
      var uri = base.resolve("api/" + command + "?" + query(arguments));
      var connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
      connection.setRequestMethod(method);
      connection.setRequestProperty("Authorization", authorization);
      connection.setInstanceFollowRedirects(false);
      connection.setConnectTimeout((int) TO_CONNECT.toMillis());
      connection.setReadTimeout((int) timeout.toMillis());
      if (method.equals("POST")) {
        connection.setDoOutput(true);
        connection.setFixedLengthStreamingMode(body.length); // So it is never sent twice.
        connection.getOutputStream().write(body);
        mayHaveArrived = true;
      }
      return read(connection);
    } catch (IOException failure) {
      throw new UncheckedIOException(
          "No node answers at %s: %s%s"
              .formatted(
                  base,
                  failure.getMessage(),
                  mayHaveArrived ? ". The order may or may not have been carried out" : ""),
          failure);
    }
  }

  private static JsonNode read(HttpURLConnection connection) throws IOException {
    int status = connection.getResponseCode();
    if (status == HttpURLConnection.HTTP_UNAUTHORIZED) { // For an order, the JDK drops the body.
      throw new IllegalArgumentException(Token.REFUSAL);
    }
    boolean done = status == HttpURLConnection.HTTP_OK;
    try (var body = done ? connection.getInputStream() : connection.getErrorStream()) {
      JsonNode answer = Json.MAPPER.readTree(body == null ? new byte[0] : body.readAllBytes());
      if (!done) {
        throw new IllegalArgumentException(answer.path("error").asString("HTTP status " + status));
      }
      return answer;
    } catch (JacksonException garbage) {
      throw new IOException("something else is listening there", garbage);
    }
  }

  private static String query(Map<String, String> arguments) {
    return arguments.entrySet().stream()
        .map(each -> each.getKey() + "=" + URLEncoder.encode(each.getValue(), UTF_8))
        .collect(Collectors.joining("&"));
  }

  private Settings settings() {
    if (!Files.exists(config)) {
      throw new IllegalArgumentException(
          "There is no " + config + ". Name a node with --config, or with --url and --token");
    }
    var sheet = new SettingsSheet();
    sheet.readFile(config);
    sheet.readEnvironment(System.getenv());
    return Settings.from(sheet);
  }

  private IllegalArgumentException noEndpoint() {
    return new IllegalArgumentException(
        config + " needs 'admin.token' and 'data'; or give --url and --token");
  }
}
