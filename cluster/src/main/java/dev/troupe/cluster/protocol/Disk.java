package dev.troupe.cluster.protocol;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;

/** A few small files that outlive a crash. The methods block, so call them in offloaded work. */
public interface Disk {
  /** Any disk, also that of a store, is taken to hang once one write has lasted so long. */
  Duration HANGS_AFTER = Duration.ofSeconds(20);

  /** What was last written under {@code name}. Throws if it is damaged. */
  Optional<byte[]> read(String name) throws IOException;

  /** Replaces a file atomically, and returns once that is synced. */
  void write(String name, byte[] content) throws IOException;

  /**
   * The same, but in place if the file has that length already. So it needs no room on a full disk,
   * and a power cut may leave it damaged.
   */
  default void overwrite(String name, byte[] content) throws IOException {
    write(name, content);
  }
}
