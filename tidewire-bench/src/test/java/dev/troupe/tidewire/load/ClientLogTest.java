package dev.troupe.tidewire.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.tidewire.load.Route.Line;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClientLogTest {
  private final Path file;

  ClientLogTest(@TempDir Path folder) {
    file = folder.resolve("log");
  }

  @Test
  @Timeout(60)
  void aReaderSeesEveryLineOnceWhileTheLogGrows() throws IOException {
    int lines = 500_000;
    ClientLog log = new ClientLog(file);
    var _ = CompletableFuture.runAsync(() -> append(log, lines));

    for (long next = 0; next < lines; ) {
      ByteBuffer read = ClientLog.read(file, next * Line.BYTES, Route.CHUNK_BYTES);
      for (int at = 0; at < read.limit(); at += Line.BYTES) {
        assertThat(read.getLong(at)).isEqualTo(++next);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "5, 0", "47, 0", "48, 1", "100, 2"})
  void aLogThatIsCutShortGivesItsWholeLines(int bytes, int lines) throws IOException {
    append(new ClientLog(file), 3);
    Path cut =
        Files.write(file.resolveSibling("cut"), Arrays.copyOf(Files.readAllBytes(file), bytes));

    assertThat(ClientLog.read(cut, 0, Route.CHUNK_BYTES).remaining()).isEqualTo(lines * Line.BYTES);
  }

  private static void append(ClientLog log, int lines) {
    for (long line = 1; line <= lines; line++) {
      log.append(ByteBuffer.allocate(Line.BYTES).putLong(0, line));
    }
  }
}
