package dev.troupe.cluster.membership;

import dev.troupe.cluster.protocol.Disk;
import dev.troupe.cluster.protocol.Host;
import dev.troupe.process.NodeId;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;

/**
 * The last starts that have run on a data folder. The saved view cannot tell them all, since a
 * start may be admitted, and crash before it has saved that view.
 */
public final class Starts {
  /** Its name on the disk of membership. */
  public static final String FILE = "starts";

  private static final int MOST = 256;
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  private final Host<?> host;
  private final Disk disk;
  private long[] earlier = {};

  Starts(Host<?> host, Disk disk) {
    this.host = host;
    this.disk = disk;
  }

  /** Reads them, and adds this one. If either fails, the folder merely proves less. */
  void load(Runnable loaded) {
    host.offload(
        () -> ByteBuffer.wrap(disk.read(FILE).orElse(new byte[0])).asLongBuffer(),
        found -> {
          earlier = new long[Math.min(MOST - 1, found.remaining())];
          found.get(earlier);
          save(loaded);
        },
        _ -> save(loaded));
  }

  boolean include(NodeId start) {
    return Arrays.stream(earlier).anyMatch(it -> it == start.incarnation());
  }

  /** A disk that hangs must not keep the node out. */
  private void save(Runnable then) {
    var over = new CompletableFuture<Boolean>();
    var _ = over.thenRun(() -> host.execute(then));
    host.schedule(PATIENCE, () -> over.complete(false));
    // Always of one length, so that a full disk takes it too.
    var all = ByteBuffer.allocate(MOST * Long.BYTES);
    all.asLongBuffer().put(host.self().id().incarnation()).put(earlier);
    host.offload(
        () -> {
          disk.overwrite(FILE, all.array());
          return true;
        },
        over::complete,
        _ -> over.complete(false));
  }
}
