package dev.troupe.tidewire.ledger;

import it.unimi.dsi.fastutil.io.FastBufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;

/** Reads what a {@link LedgerWriter} wrote. */
public final class LedgerReader {
  private LedgerReader() {}

  /** Passes on every whole entry of a file. */
  public static void read(Path path, Consumer<? super Entry> each) {
    try (InputStream in = new FastBufferedInputStream(Files.newInputStream(path), 1 << 16)) {
      read(in, each);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read the ledger " + path, e);
    }
  }

  /** Passes on every whole entry of a stream. */
  public static void read(InputStream in, Consumer<? super Entry> each) throws IOException {
    try {
      while (true) {
        each.accept(Encoding.read(in));
      }
    } catch (EOFException _) {
      // The end, or the place where a kill cut the file off.
    }
  }
}
