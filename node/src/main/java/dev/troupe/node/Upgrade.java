package dev.troupe.node;

import static dev.troupe.cluster.host.FolderSync.sync;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.cluster.membership.FolderPulse;
import dev.troupe.cluster.membership.Starts;
import dev.troupe.cluster.protocol.Disk;
import dev.troupe.state.upgrade.Encoding;
import dev.troupe.state.upgrade.StoreConversion;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a data folder from an earlier format to the current one.
 *
 * <p>Invariant: until {@link #commit}, the build that wrote the folder still opens it. So the store
 * stays closed, and a conversion goes to a copy. The commit comes just before the first new view is
 * saved, which shows that this node has a cluster that speaks its version. It is one atomic write
 * of the format's number, and whatever a crash leaves undone after that, the next start does.
 *
 * <p>That is for a stop of all nodes. A folder of the last release opens at once, and keeps its
 * format {@linkplain #onFinalized until the upgrade is finalized}.
 */
final class Upgrade implements AutoCloseable {
  /** Raise this with any change after which an earlier build would misread a folder. */
  static final int FORMAT = 11;

  /**
   * That of the last release, which a folder keeps for as long as its cluster speaks its version.
   */
  static final int FORMAT_UNTIL_FINALIZED = 11;

  /** The last format that came with a conversion of the store. */
  private static final int STORE_FORMAT = 7;

  private static final Logger LOG = LoggerFactory.getLogger(Node.class);
  private static final String FILE = "format";
  private static final int OLDEST_FORMAT = 2;
  private static final String UNMARKED = "1";

  // These lie within the store's folder, which may be a disk of its own. They are named by their
  // format, so that no build takes up the unfinished copy of a later one.
  private static final String CONVERTED = "converted-" + STORE_FORMAT;
  private static final String ARRIVING = "arriving-" + STORE_FORMAT;
  private static final String FORMER = "before-format-" + STORE_FORMAT;

  private final Disk disk;
  private final Path store;
  private final int oldestWritten;
  private final int newest;
  private int marked;
  private volatile boolean isPending;
  private boolean isMarked;
  private boolean isClosed;

  /** {@code disk} is the data folder. */
  Upgrade(Disk disk, Path store) {
    this(disk, store, FORMAT_UNTIL_FINALIZED, FORMAT);
  }

  Upgrade(Disk disk, Path store, int oldestWritten, int newest) {
    this.oldestWritten = oldestWritten;
    this.newest = newest;
    this.disk = disk;
    this.store = store;
  }

  /** Gives a folder the oldest format that this release writes. */
  void mark() throws IOException {
    mark(oldestWritten);
  }

  private void mark(int format) throws IOException {
    disk.write(FILE, Integer.toString(format).getBytes(StandardCharsets.UTF_8));
    marked = format;
  }

  /** The cluster speaks this release's version. Call it before anything acts on that. */
  synchronized void onFinalized() throws IOException {
    if (marked < newest) {
      commit();
      mark(newest);
      LOG.info("The data folder now has format {}, which earlier builds refuse", newest);
    }
  }

  /** Does all that can fail and can be undone. If it throws, the folder is as it was. */
  synchronized void prepare(Codec codec, Optional<Encoding> writtenBy) throws IOException {
    String found =
        disk.read(FILE).map(it -> new String(it, StandardCharsets.UTF_8)).orElse(UNMARKED);
    int format = found.matches("\\d{1,9}") ? Integer.parseInt(found) : 0;
    if (format < OLDEST_FORMAT || format > newest) {
      throw new IOException(
          "the data folder %s is in format %s, and this Troupe reads only %d to %d; run the version that wrote it"
              .formatted(store.getParent(), found, OLDEST_FORMAT, newest));
    }
    marked = format;
    isPending = format < oldestWritten;
    if (format >= STORE_FORMAT) {
      isMarked = true;
      swapStores();
    } else {
      convert(format, codec, writtenBy);
    }
    if (isPending) {
      LOG.info(
          "The data folder is in format {}, and stays so until its cluster runs on this version",
          format);
    }
  }

  private void convert(int format, Codec codec, Optional<Encoding> writtenBy) throws IOException {
    discardCopy();
    try {
      new StoreConversion(store, format, codec).writeTo(store.resolve(CONVERTED), writtenBy);
    } catch (IOException failure) {
      throw new IOException(
          "the data folder %s is left as it was, in format %d: %s"
              .formatted(store.getParent(), format, failure.getMessage()),
          failure);
    }
  }

  /** Whether the folder has the current format, so that its store may be opened. */
  boolean isDone() {
    return !isPending;
  }

  /**
   * Membership's disk, on which the first write of anything but a pulse or a start commits the
   * upgrade.
   */
  Disk committingBefore(Disk membership, Consumer<IOException> failed) {
    return new Disk() {
      @Override
      public Optional<byte[]> read(String name) throws IOException {
        return membership.read(name);
      }

      @Override
      public void write(String name, byte[] content) throws IOException {
        if (isPending && !name.equals(FolderPulse.FILE)) {
          try {
            commit();
          } catch (IOException failure) {
            failed.accept(failure);
            throw failure;
          }
        }
        membership.write(name, content);
      }

      @Override
      public void overwrite(String name, byte[] content) throws IOException {
        if (name.equals(Starts.FILE)) {
          membership.overwrite(name, content);
        } else {
          write(name, content);
        }
      }
    };
  }

  /** From here on there is no way back. */
  synchronized void commit() throws IOException {
    if (!isPending) {
      return;
    } else if (isClosed) {
      throw new IOException("its node has stopped");
    }
    if (Files.exists(store.resolve(CONVERTED))) {
      sync(store);
    }
    // A write that fails may yet have taken effect, so the copy must stay.
    isMarked = true;
    mark();
    swapStores();
    isPending = false;
    LOG.info("The data folder now has format {}, which earlier builds refuse", oldestWritten);
  }

  @Override
  public void close() throws IOException {
    if (isPending) {
      abandon();
    }
  }

  private synchronized void abandon() throws IOException {
    isClosed = true;
    if (!isMarked) {
      discardCopy();
    }
  }

  private void discardCopy() throws IOException {
    Path copy = store.resolve(CONVERTED);
    if (Files.exists(copy)) {
      for (Path file : filesIn(copy)) {
        Files.delete(file);
      }
      Files.delete(copy);
    }
  }

  /** The name of the copy's folder says which of the two steps is under way. */
  private void swapStores() throws IOException {
    if (Files.exists(store.resolve(CONVERTED))) {
      moveFiles(store, Files.createDirectories(store.resolve(FORMER)));
      Files.move(store.resolve(CONVERTED), store.resolve(ARRIVING));
      sync(store);
    }
    if (Files.exists(store.resolve(ARRIVING))) {
      moveFiles(store.resolve(ARRIVING), store);
      Files.delete(store.resolve(ARRIVING));
      sync(store);
      LOG.info(
          "The store is converted. The old one is in {}, for you to delete", store.resolve(FORMER));
    }
  }

  private static void moveFiles(Path from, Path to) throws IOException {
    for (Path file : filesIn(from)) {
      Files.move(file, to.resolve(file.getFileName()));
    }
    sync(to);
    sync(from);
  }

  private static List<Path> filesIn(Path folder) throws IOException {
    try (var all = Files.list(folder)) {
      return all.filter(Files::isRegularFile).toList();
    }
  }
}
