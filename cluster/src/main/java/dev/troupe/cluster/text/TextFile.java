package dev.troupe.cluster.text;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads a file so that the editor that saved it makes no difference. */
public final class TextFile {
  private TextFile() {}

  /**
   * The text of a UTF-8 file. Every line ends in {@code \n}, the last one too, and none begins with
   * a byte order mark, as it may in files that were joined.
   *
   * @throws IOException also if the file is not UTF-8 text; that message names the file
   */
  public static String read(Path file) throws IOException {
    String text;
    try {
      text = Files.readString(file);
    } catch (CharacterCodingException failure) {
      throw notUtf8(file, failure);
    }
    if (text.contains("\0")) { // UTF-16 without a mark decodes as UTF-8 that is full of these.
      throw notUtf8(file, null);
    }
    return text.lines()
        .map(line -> line.replaceFirst("^\uFEFF+", "") + "\n")
        .collect(Collectors.joining());
  }

  private static IOException notUtf8(Path file, @Nullable Exception cause) {
    return new IOException(file + " is not UTF-8 text. Save it as UTF-8", cause);
  }
}
