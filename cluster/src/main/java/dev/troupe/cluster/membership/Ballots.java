package dev.troupe.cluster.membership;

import dev.troupe.cluster.protocol.Disk;
import dev.troupe.cluster.protocol.Host;
import java.nio.ByteBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The highest number under which this disk has promised to restart the cluster.
 *
 * <p>A restart that goes on without a voter must have a higher number than any proposal that may
 * lie on that voter's disk, or the proposal would win when the voter returns. Each proposal had
 * promises from the other voters, so they know its number.
 */
final class Ballots {
  private static final Logger LOG = LoggerFactory.getLogger(Membership.class);
  static final String FILE = "ballot";

  private final Host<?> host;
  private final Disk disk;
  private final Runnable onSaved;
  private long highest;
  private long saved;
  private boolean isWriting;

  Ballots(Host<?> host, Disk disk, Runnable onSaved) {
    this.host = host;
    this.disk = disk;
    this.onSaved = onSaved;
  }

  /** A damaged file is no worse than an empty disk. */
  void load(Runnable loaded) {
    host.offload(
        () -> disk.read(FILE).map(bytes -> ByteBuffer.wrap(bytes).getLong()).orElse(0L),
        found -> {
          highest = found;
          saved = found;
          loaded.run();
        },
        failure -> {
          LOG.warn("Cannot read the number of the last restart of the cluster", failure);
          loaded.run();
        });
  }

  long highest() {
    return highest;
  }

  boolean isSaved() {
    return saved == highest;
  }

  /** A write that fails is tried again at the next call. */
  void promise(long number) {
    highest = Math.max(highest, number);
    if (!isSaved() && !isWriting) {
      isWriting = true;
      long next = highest;
      host.offload(
          () -> {
            disk.write(FILE, ByteBuffer.allocate(Long.BYTES).putLong(next).array());
            return next;
          },
          written -> {
            isWriting = false;
            saved = written;
            promise(highest);
            onSaved.run();
          },
          _ -> isWriting = false);
    }
  }
}
