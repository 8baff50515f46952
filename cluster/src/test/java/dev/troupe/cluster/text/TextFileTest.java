package dev.troupe.cluster.text;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** D54. */
class TextFileTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(strings = {"a\né\n", "a\né", "a\r\né\r\n", "a\ré", "\uFEFFa\n\uFEFFé\n"})
  void lineEndsAndMarksMakeNoDifference(String saved) throws IOException {
    assertThat(TextFile.read(Files.writeString(folder.resolve("file"), saved))).isEqualTo("a\né\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-16", "UTF-16LE", "UTF-32", "windows-1252"})
  void anotherEncodingIsRefusedByTheFilesName(String encoding) throws IOException {
    String text = encoding.startsWith("UTF") ? "plain" : "café";
    Path file = Files.writeString(folder.resolve("file"), text, Charset.forName(encoding));

    assertThatIOException()
        .isThrownBy(() -> TextFile.read(file))
        .withMessageContainingAll(file.toString(), "UTF-8");
  }
}
