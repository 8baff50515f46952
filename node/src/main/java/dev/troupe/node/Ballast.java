package dev.troupe.node;

import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file that keeps room for a start on a full disk, since the stores must write to open. Such a
 * start takes half of it, as whatever has filled the disk may do so again.
 */
final class Ballast {
  static final String FILE = "ballast";
  static final int BYTES = 8 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(Node.class);

  private Ballast() {}

  /** Before the stores are opened. A failure costs only the room. */
  static void adjust(Path folder, long freeBytes) {
    Path file = folder.resolve(FILE);
    long kept = file.toFile().length();
    try {
      if (freeBytes < kept / 2) {
        LOG.warn("The disk of {} is full, so this start takes room from its ballast", folder);
        try (var channel = FileChannel.open(file, WRITE)) {
          channel.truncate(kept / 2);
        }
      } else if (kept < BYTES && freeBytes >= 8L * BYTES) {
        var noise = new byte[BYTES]; // A file system may compress anything else.
        new SplittableRandom().nextBytes(noise);
        Files.write(file, noise);
      }
    } catch (IOException failure) {
      LOG.warn("Cannot keep room for a start on a full disk: {}", DataFolder.explain(failure));
    }
  }
}
