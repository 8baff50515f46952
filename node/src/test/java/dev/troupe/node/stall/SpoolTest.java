package dev.troupe.node.stall;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** W1880. */
class SpoolTest {
  private final CompletableFuture<Boolean> readerIsBack = new CompletableFuture<>();
  private final ByteArrayOutputStream read =
      new ByteArrayOutputStream() {
        @Override
        public synchronized void write(byte[] bytes, int from, int length) {
          readerIsBack.join();
          super.write(bytes, from, length);
        }
      };
  private final Spool spool = new Spool(new PrintStream(read));

  @Test
  void nobodyWaitsForAReaderThatHasStoppedAndEveryByteIsPassedOnOrCounted() {
    write("first\n");
    await().until(spool::isBlocked);
    List<String> lines = IntStream.range(0, 3000).mapToObj("%0999d"::formatted).toList();

    lines.forEach(line -> write(line + "\n"));
    spool.awaitWritten();
    readerIsBack.complete(true);
    await().until(() -> read.toString(UTF_8).contains("missing"));
    write("last\n");
    spool.awaitWritten();

    int kept = Math.ceilDiv(Spool.MOST_BYTES, 1000);
    assertThat(read.toString(UTF_8))
        .startsWith(
            "first\n"
                + String.join("\n", lines.subList(0, kept))
                + "\n\n"
                + 1000 * (3000 - kept)
                + " bytes")
        .endsWith("\nlast\n");
    assertThat(spool.isBlocked()).isFalse();
  }

  private void write(String text) {
    spool.write(text.getBytes(UTF_8), 0, text.length());
  }
}
