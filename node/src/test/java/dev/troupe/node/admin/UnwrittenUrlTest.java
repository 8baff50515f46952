package dev.troupe.node.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.node.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** D1081. A node whose disk is full must start, or nothing on that disk could be deleted. */
class UnwrittenUrlTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(strings = {"http://127.0.0.1:4000/", "http://[0:0:0:0:0:0:0:1]:4000/"})
  @EnabledOnOs(OS.LINUX)
  void commandsFindTheUrlAlthoughThereIsNoRoomForItsBytes(String url) throws IOException {
    Path file = Files.createSymbolicLink(folder.resolve(Endpoint.URL_FILE), Path.of("/dev/full"));

    try (var _ = new UrlFile(file, url)) {
      assertThat(UrlFile.read(file)).hasToString(url);
    }
  }

  @Test
  void aNodeStartsEvenIfNoFileCanBeMadeForIt() throws IOException {
    Path data = folder.resolve("data");
    start(data).close();
    Files.createDirectory(data.resolve("admin-lock.new"));

    try (var _ = start(data)) {
      assertThat(data.resolve(Endpoint.URL_FILE)).doesNotExist();
    }
  }

  private Node start(Path data) throws IOException {
    Path token = Files.writeString(folder.resolve("token"), "a".repeat(32));
    var builder = Node.builder().unsafeSingleCopy().dataFolder(data);
    return builder.set("admin.token", token.toString()).start().awaitReady(Duration.ofMinutes(1));
  }
}
