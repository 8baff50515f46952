package dev.troupe.state.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A copy of a store's {@link Watermark} in the machine's shared memory, which outlives a process
 * and is in no copy of its disk. After a crash it shows that the store was not rolled back. Where
 * there is none, as after a power cut, the next start is in doubt about its disk. Thread-safe.
 *
 * <p>Invariant: if it names a start, that start was in no doubt about this store, and has confirmed
 * nothing beyond the mark.
 */
final class MarkInMemory {
  private static final Path SHARED_MEMORY = Path.of("/dev/shm");
  private static final String PREFIX = "troupe-mark-";
  private static final int LONGEST_PATH = 4096;
  private static final int SEQUENCE = 0;
  private static final int INCARNATION = Long.BYTES;
  private static final int BYTES = 2 * Long.BYTES;

  private record Mapped(Path file, MemorySegment memory) {}

  private @Nullable Mapped mapped;
  private long incarnation;

  /** The start that has crashed and left the store of that identity with all that it confirmed. */
  static Optional<Long> leftWholeBy(Path directory, String identity, long progress) {
    Path file = fileOf(identity);
    try (var in = Files.newInputStream(file, NOFOLLOW_LINKS)) {
      var mark = ByteBuffer.wrap(in.readNBytes(BYTES)).order(ByteOrder.nativeOrder());
      boolean isWhole =
          Files.getOwner(file, NOFOLLOW_LINKS).equals(Files.getOwner(directory))
              && mark.remaining() == BYTES
              && mark.getLong(INCARNATION) != 0
              && mark.getLong(SEQUENCE) <= progress;
      return isWhole ? Optional.of(mark.getLong(INCARNATION)) : Optional.empty();
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /** Replaces whatever an earlier start has left. */
  synchronized void open(Path directory, String identity, long sequence) {
    close();
    byte[] place = directory.toAbsolutePath().toString().getBytes(UTF_8);
    Path file = fileOf(identity);
    var onlyOwner =
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
    try {
      deleteOrphans();
      Files.deleteIfExists(file);
      try (var channel = FileChannel.open(file, Set.of(CREATE_NEW, READ, WRITE), onlyOwner)) {
        channel.write(ByteBuffer.allocate(BYTES + place.length).put(BYTES, place));
        var memory = channel.map(FileChannel.MapMode.READ_WRITE, 0, BYTES, Arena.ofAuto());
        mapped = new Mapped(file, memory);
      }
      set(sequence);
      vouch(incarnation);
    } catch (IOException | UnsupportedOperationException _) {
      // A crash is then taken for a power cut.
    }
  }

  /** Call it before anything up to {@code sequence} is confirmed. */
  synchronized void set(long sequence) {
    put(SEQUENCE, sequence);
  }

  /** That start is in no doubt about the store, or with 0, none is. */
  synchronized void vouch(long start) {
    incarnation = start;
    put(INCARNATION, start);
  }

  synchronized void close() {
    put(INCARNATION, 0);
    try {
      if (mapped != null) {
        Files.deleteIfExists(mapped.file());
      }
    } catch (IOException _) {
      // It names no start any more.
    }
    mapped = null;
  }

  /** Those of stores that have been deleted after a crash. Each ends with its store's path. */
  private static void deleteOrphans() throws IOException {
    try (var files = Files.newDirectoryStream(SHARED_MEMORY, PREFIX + "*")) {
      for (Path file : files) {
        try {
          if (Files.isRegularFile(file, NOFOLLOW_LINKS) && isOrphan(file)) {
            Files.delete(file);
          }
        } catch (IOException | InvalidPathException _) {
          // It is another user's, or has just gone.
        }
      }
    }
  }

  private static boolean isOrphan(Path file) throws IOException {
    try (var in = Files.newInputStream(file, NOFOLLOW_LINKS)) {
      in.skipNBytes(BYTES);
      return Files.notExists(Path.of(new String(in.readNBytes(LONGEST_PATH), UTF_8)));
    }
  }

  private void put(int field, long value) {
    if (mapped != null) {
      mapped.memory().set(ValueLayout.JAVA_LONG, field, value);
    }
  }

  static Path fileOf(String identity) {
    return SHARED_MEMORY.resolve(PREFIX + UUID.nameUUIDFromBytes(identity.getBytes(UTF_8)));
  }
}
