package dev.troupe.verify.faults.load;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Who leads and who votes, as a node's admin endpoint tells an operator. */
record Offices(Path settings) {
  private static final int PATIENCE_MILLIS = 5_000;

  String leader() {
    return status().path("leader").asString("");
  }

  String voters() {
    return status()
        .path("members")
        .valueStream()
        .filter(member -> member.path("voter").asBoolean())
        .map(member -> member.path("name").asString())
        .collect(Collectors.joining(","));
  }

  private JsonNode status() {
    try (var file = Files.newBufferedReader(settings)) {
      var properties = new Properties();
      properties.load(file);
      Path data = settings.resolveSibling(properties.getProperty("data", ""));
      Path token = settings.resolveSibling(properties.getProperty("admin.token", ""));
      URI url = URI.create(Files.readString(data.resolve("admin-url")).strip());
      URLConnection request = url.resolve("/api/status").toURL().openConnection();
      request.setRequestProperty("Authorization", "Bearer " + Files.readString(token).strip());
      request.setConnectTimeout(PATIENCE_MILLIS);
      request.setReadTimeout(PATIENCE_MILLIS);
      try (InputStream answer = request.getInputStream()) {
        return JsonMapper.shared().readTree(answer);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
