package dev.troupe.state.disk;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.troupe.cluster.host.FolderSync;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;

/** {@link Volumes} in a store's directory. The page cache keeps what was written of late. */
final class VolumeFiles implements Volumes, AutoCloseable {
  static final String PREFIX = "volume-";
  private static final int VOLUME_BYTES = 32 << 20;
  private static final int MOST_IDLE_FILES = 128;

  /** Each thread keeps a native buffer as large as its largest read or write. */
  private static final int BYTES_AT_ONCE = 256 << 10;

  private final Path directory;

  /** All uses share it, so none touches the directory after {@link #close}. */
  private final ReadWriteLock using = new ReentrantReadWriteLock();

  /** The files that are open and not in use, the idlest first. It is its own lock. */
  private final SequencedMap<Integer, FileChannel> idle = new LinkedHashMap<>();

  /** Those whose names are not synced yet. */
  private final Set<Integer> unnamed = ConcurrentHashMap.newKeySet();

  private boolean isClosed;

  VolumeFiles(Path directory) {
    this.directory = directory;
  }

  @Override
  public int volumeBytes() {
    return VOLUME_BYTES;
  }

  @Override
  public Map<Integer, Integer> sizes() {
    Map<Integer, Integer> sizes = new TreeMap<>();
    use(
        "list",
        () -> {
          try (var files = Files.list(directory)) {
            for (Path file : files.toList()) {
              String name = String.valueOf(file.getFileName());
              if (name.matches(PREFIX + "(0|[1-9]\\d{0,8})")) {
                int size = (int) Math.min(Files.size(file), Integer.MAX_VALUE);
                sizes.put(Integer.valueOf(name.substring(PREFIX.length())), size);
              }
            }
          }
        });
    return sizes;
  }

  @Override
  public void append(int volume, int offset, ByteBuffer bytes) {
    if (offset == 0) {
      use(
          "make",
          () -> {
            Files.write(pathOf(volume), new byte[0]);
            unnamed.add(volume);
          });
    }
    useFile(
        "write",
        volume,
        file -> {
          for (long at = offset; bytes.hasRemaining(); ) {
            int written = file.write(firstOf(bytes), at);
            bytes.position(bytes.position() + written);
            at += written;
          }
        });
  }

  @Override
  public void sync(int volume) {
    useFile(
        "sync",
        volume,
        file -> {
          file.force(false);
          if (unnamed.contains(volume)) {
            FolderSync.sync(directory);
            unnamed.remove(volume);
          }
        });
  }

  @Override
  public byte[] read(int volume, Range range) {
    var bytes = ByteBuffer.allocate(range.length());
    useFile(
        "read",
        volume,
        file -> {
          while (bytes.hasRemaining()) {
            int read = file.read(firstOf(bytes), (long) range.offset() + bytes.position());
            if (read < 0) {
              throw new EOFException(PREFIX + volume + " is too short");
            }
            bytes.position(bytes.position() + read);
          }
        });
    return bytes.array();
  }

  private static ByteBuffer firstOf(ByteBuffer bytes) {
    return bytes.slice(bytes.position(), Math.min(bytes.remaining(), BYTES_AT_ONCE));
  }

  @Override
  public void wipe(int volume, List<Range> ranges) {
    var zeros = ByteBuffer.allocate(BYTES_AT_ONCE);
    useFile(
        "wipe",
        volume,
        file -> {
          for (Range range : ranges) {
            for (int done = 0; done < range.length(); ) {
              zeros.clear().limit(Math.min(BYTES_AT_ONCE, range.length() - done));
              done += file.write(zeros, (long) range.offset() + done);
            }
          }
          file.force(false);
        });
  }

  @Override
  public void truncate(int volume, int size) {
    useFile("shorten", volume, file -> file.truncate(size));
  }

  @Override
  public void delete(int volume) {
    use(
        "delete",
        () -> {
          close(takeIdle(volume));
          Files.deleteIfExists(pathOf(volume));
        });
  }

  private Path pathOf(int volume) {
    return directory.resolve(PREFIX + volume);
  }

  private void useFile(String verb, int volume, FileWork work) {
    use(
        verb,
        () -> {
          FileChannel file =
              takeIdle(volume) instanceof FileChannel open
                  ? open
                  : FileChannel.open(pathOf(volume), READ, WRITE);
          try {
            work.run(file);
          } finally {
            close(swapIdle(volume, file));
          }
        });
  }

  private @Nullable FileChannel takeIdle(int volume) {
    synchronized (idle) {
      return idle.remove(volume);
    }
  }

  /** Returns the file that has had to make room, if any. */
  private @Nullable FileChannel swapIdle(int volume, FileChannel file) {
    synchronized (idle) {
      if (idle.put(volume, file) instanceof FileChannel second) {
        return second;
      }
      return idle.size() > MOST_IDLE_FILES ? idle.pollFirstEntry().getValue() : null;
    }
  }

  private void use(String verb, Work work) {
    using.readLock().lock();
    try {
      if (isClosed) {
        throw new IOException("it is not open");
      }
      work.run();
    } catch (IOException | UncheckedIOException failure) {
      boolean isDamaged = failure instanceof EOFException || failure instanceof NoSuchFileException;
      throw new StorageException(
          "cannot %s a volume in %s: %s".formatted(verb, directory, failure), isDamaged, failure);
    } finally {
      using.readLock().unlock();
    }
  }

  private static void close(@Nullable FileChannel file) {
    try {
      if (file != null) {
        file.close();
      }
    } catch (IOException _) {
      // Nothing rests on a write that is not synced.
    }
  }

  @Override
  public void close() {
    using.writeLock().lock();
    try {
      isClosed = true;
      idle.values().forEach(VolumeFiles::close);
      idle.clear();
    } finally {
      using.writeLock().unlock();
    }
  }

  private interface Work {
    void run() throws IOException;
  }

  private interface FileWork {
    void run(FileChannel file) throws IOException;
  }
}
