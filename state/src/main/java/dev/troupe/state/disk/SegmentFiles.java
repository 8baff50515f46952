package dev.troupe.state.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.troupe.cluster.host.FolderSync;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;

/**
 * {@link Segments} in a store's directory. Where the file system allows it, a write bypasses the
 * page cache.
 */
final class SegmentFiles implements Segments, AutoCloseable {
  static final String PREFIX = "journal-";
  private static final String MARK = "JOURNALED";
  private static final int SECTOR_BYTES = 4 << 10;
  private static final int SEGMENT_BYTES = 4 << 20;

  /** A commit's write waits on the device behind so many zeros at the most. */
  private static final int ZEROS_AT_ONCE = 256 << 10;

  private final Path directory;
  private final AtomicLong lastMark;
  private final Watermark inside;
  private final Watermark outside;

  /** All uses share it, so none touches the directory after {@link #close}. */
  private final ReadWriteLock using = new ReentrantReadWriteLock();

  private final ByteBuffer zeros = aligned(ZEROS_AT_ONCE);
  private ByteBuffer staged = aligned(SECTOR_BYTES);
  private volatile boolean isDirect;
  private @Nullable FileChannel written;

  /** Which that is, or -1 once it is deleted, since its number may be given again. */
  private final AtomicInteger writtenSegment = new AtomicInteger();

  private boolean isClosed;

  /** {@code lastMark} outlives a failure, after which the directory may be on another disk. */
  SegmentFiles(Path directory, AtomicLong lastMark, boolean mayBeDirect) throws IOException {
    this.directory = directory;
    this.lastMark = lastMark;
    isDirect = mayBeDirect && suitsDirectWrites(directory);
    // A crash may have come between the making of a segment and the sync of its name.
    FolderSync.sync(directory);
    inside = Watermark.copyIn(directory.resolve(MARK));
    try {
      outside = Watermark.copyIn(outsideMarkOf(directory));
    } catch (IOException failure) {
      inside.close();
      throw failure;
    }
  }

  private static boolean suitsDirectWrites(Path directory) {
    try {
      return SECTOR_BYTES % Files.getFileStore(directory).getBlockSize() == 0;
    } catch (IOException | UnsupportedOperationException _) {
      return false;
    }
  }

  /** Whether the segments in a directory have once come further than their own mark says. */
  static boolean areBehindTheirMark(Path directory) throws IOException {
    return Watermark.read(directory.resolve(MARK)) < markedOutside(directory);
  }

  static long markedOutside(Path directory) throws IOException {
    return Watermark.readIfPresent(outsideMarkOf(directory));
  }

  private static Path outsideMarkOf(Path directory) {
    return directory.resolveSibling(directory.getFileName() + ".journaled");
  }

  private static ByteBuffer aligned(int bytes) {
    return ByteBuffer.allocateDirect(bytes + SECTOR_BYTES).alignedSlice(SECTOR_BYTES);
  }

  @Override
  public int sectorBytes() {
    return SECTOR_BYTES;
  }

  @Override
  public int segmentBytes() {
    return SEGMENT_BYTES;
  }

  @Override
  public long newIdentity() {
    return new SecureRandom().nextLong() | 1;
  }

  @Override
  public List<Integer> list() {
    return use(
        "list",
        () -> {
          try (var files = Files.list(directory)) {
            return files
                .map(file -> String.valueOf(file.getFileName()))
                .filter(name -> name.matches(PREFIX + "(0|[1-9]\\d{0,8})"))
                .map(name -> Integer.valueOf(name.substring(PREFIX.length())))
                .sorted()
                .toList();
          }
        });
  }

  @Override
  public byte[] read(int segment) {
    return use("read", () -> Files.readAllBytes(pathOf(segment)));
  }

  @Override
  public void write(int segment, int offset, ByteBuffer sectors) {
    if (staged.capacity() < sectors.remaining()) {
      staged = aligned(Integer.highestOneBit(sectors.remaining()) * 2);
    }
    staged.clear().put(sectors).flip();
    var _ = use("write", () -> writeStaged(segment, offset));
  }

  private boolean writeStaged(int segment, int offset) throws IOException {
    if (written == null || writtenSegment.get() != segment) {
      closeWritten();
      boolean isNew = Files.notExists(pathOf(segment));
      written = open(segment);
      writtenSegment.set(segment);
      if (isNew) {
        FolderSync.sync(directory);
      }
    }
    writeFully(written, staged, offset);
    written.force(false);
    return true;
  }

  @Override
  public void clear(int segment, int dirtyBytes) {
    var _ = use("clear", () -> fillWithZeros(segment, dirtyBytes));
  }

  private boolean fillWithZeros(int segment, int dirtyBytes) throws IOException {
    try (FileChannel file = open(segment)) {
      int end = file.size() < SEGMENT_BYTES ? SEGMENT_BYTES : Math.min(dirtyBytes, SEGMENT_BYTES);
      for (int at = 0; at < end; at += ZEROS_AT_ONCE) {
        writeFully(file, zeros.clear().limit(ZEROS_AT_ONCE), at);
      }
      file.truncate(SEGMENT_BYTES).force(true);
    }
    FolderSync.sync(directory);
    return true;
  }

  private FileChannel open(int segment) throws IOException {
    if (isDirect) {
      try {
        return FileChannel.open(pathOf(segment), CREATE, WRITE, direct());
      } catch (IOException | ReflectiveOperationException | UnsupportedOperationException _) {
        // Any other cause makes this fail too.
        FileChannel buffered = FileChannel.open(pathOf(segment), CREATE, WRITE);
        isDirect = false;
        return buffered;
      }
    }
    return FileChannel.open(pathOf(segment), CREATE, WRITE);
  }

  /** The compiler warns of any mention of its class, and that warning cannot be turned off. */
  private static OpenOption direct() throws ReflectiveOperationException {
    return (OpenOption)
        Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
  }

  private static void writeFully(FileChannel file, ByteBuffer bytes, long offset)
      throws IOException {
    for (long at = offset; bytes.hasRemaining(); ) {
      at += file.write(bytes, at);
    }
  }

  @Override
  public void delete(int segment) {
    writtenSegment.compareAndSet(segment, -1);
    var _ = use("delete", () -> Files.deleteIfExists(pathOf(segment)));
  }

  @Override
  public long marked() {
    return use("read the mark of", () -> Math.max(lastMark.get(), inside.get()));
  }

  @Override
  public void mark(long number) {
    var _ =
        use(
            "mark",
            () -> {
              inside.set(number);
              lastMark.set(number);
              outside.set(number);
              return true;
            });
  }

  private Path pathOf(int segment) {
    return directory.resolve(PREFIX + segment);
  }

  private <T> T use(String verb, FileWork<T> work) {
    using.readLock().lock();
    try {
      if (isClosed) {
        throw new IOException("it is not open");
      }
      return work.run();
    } catch (IOException | UncheckedIOException failure) {
      throw new StorageException(
          "cannot %s the journal in %s: %s".formatted(verb, directory, failure), false, failure);
    } finally {
      using.readLock().unlock();
    }
  }

  private void closeWritten() {
    try {
      if (written != null) {
        written.close();
      }
    } catch (IOException _) {
      // Each write was synced before it returned.
    }
    written = null;
  }

  @Override
  public void close() {
    using.writeLock().lock();
    try {
      isClosed = true;
      closeWritten();
      inside.close();
      outside.close();
    } finally {
      using.writeLock().unlock();
    }
  }

  private interface FileWork<T> {
    T run() throws IOException;
  }
}
