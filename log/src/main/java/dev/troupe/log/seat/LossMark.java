package dev.troupe.log.seat;

import dev.troupe.cluster.protocol.Disk;
import dev.troupe.cluster.protocol.Host;
import java.io.IOException;
import java.time.Duration;

/**
 * Whether this node's store is known to lack what its seats have agreed to. The mark stays, also
 * through restarts, until all of them have merged and have their blocks back. It is a file outside
 * the store.
 *
 * <p>Safety does not rest on it. It only lets a loss beyond the promise be noticed.
 */
public final class LossMark {
  private static final String FILE = "logs.lost";
  private static final Duration BEFORE_ANOTHER_TRY = Duration.ofSeconds(1);

  private final Host<?> host;
  private final Disk disk;
  private boolean isSet;
  private boolean isSetOnDisk;
  private boolean isWriting;

  /** It blocks, to read the mark. One that cannot be read counts as set. */
  public LossMark(Host<?> host, Disk disk) {
    this.host = host;
    this.disk = disk;
    try {
      isSet = disk.read(FILE).filter(content -> content.length > 0).isPresent();
    } catch (IOException _) {
      isSet = true;
    }
    isSetOnDisk = isSet;
  }

  /** Writes the mark, and blocks. Only for use before the protocol is made. */
  public static void write(Disk disk, boolean isSet) throws IOException {
    disk.write(FILE, new byte[isSet ? 1 : 0]);
  }

  public boolean isSet() {
    return isSet;
  }

  /** The disk follows in a moment. */
  public void set(boolean next) {
    isSet = next;
    if (!isWriting && next != isSetOnDisk) {
      isWriting = true;
      host.offload(
          () -> {
            write(disk, next);
            return next;
          },
          this::onDisk,
          _ -> host.schedule(BEFORE_ANOTHER_TRY, () -> onDisk(!isSet)));
    }
  }

  private void onDisk(boolean written) {
    isWriting = false;
    isSetOnDisk = written;
    set(isSet);
  }
}
