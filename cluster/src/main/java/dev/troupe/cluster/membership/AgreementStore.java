package dev.troupe.cluster.membership;

import dev.troupe.cluster.protocol.Disk;
import dev.troupe.cluster.protocol.Host;
import dev.troupe.process.Bytes;
import java.io.IOException;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one agreement on disk, with one write under way at a time so that none overtakes. */
final class AgreementStore {
  private static final Logger LOG = LoggerFactory.getLogger(AgreementStore.class);
  static final String FILE = "membership";

  private final Host<?> host;
  private final Disk disk;
  private final Runnable onSaved;
  private final WriteWatch writes = new WriteWatch();
  private Agreement saved = Agreement.NONE;

  AgreementStore(Host<?> host, Disk disk, Runnable onSaved) {
    this.host = host;
    this.disk = disk;
    this.onSaved = onSaved;
  }

  /** Reads what an earlier start left. A damaged file is no worse than an empty disk. */
  void load(Consumer<Agreement> loaded) {
    host.offload(
        () -> read(disk),
        found -> {
          saved = found;
          loaded.accept(found);
        },
        failure -> {
          LOG.error("Cannot read the saved view, so it must come from other nodes", failure);
          loaded.accept(Agreement.NONE);
        });
  }

  static Agreement read(Disk disk) throws IOException {
    return disk.read(FILE)
        .map(bytes -> new Change(Bytes.copyOf(bytes)).applyTo(Agreement.NONE))
        .orElse(Agreement.NONE);
  }

  /** Starts a write, unless one is under way or none is needed. Call it until it has been done. */
  void save(Agreement agreement) {
    if (writes.isWriting() || holds(agreement)) {
      return;
    }
    writes.onBegun();
    host.offload(
        () -> {
          disk.write(FILE, Change.whole(agreement).bytes().toArray());
          return agreement;
        },
        written -> {
          saved = written;
          writes.onEnded(true);
          onSaved.run();
        },
        failure -> {
          if (!writes.isFailing()) {
            LOG.error("Cannot save the view; another node will vote until the disk works", failure);
          }
          writes.onEnded(false);
        });
  }

  void tick() {
    if (writes.tick()) {
      LOG.error("Saving the view hangs; another node will vote until the disk works");
    }
  }

  boolean holds(Agreement agreement) {
    return !writes.isWriting() && saved.equals(agreement);
  }

  long savedNumber() {
    return saved.number();
  }

  boolean isFailing() {
    return writes.isFailing();
  }
}
