package dev.troupe.cluster.host;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.troupe.cluster.protocol.Marks;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.UUID;

/**
 * So many {@link Marks} for a folder, in the machine's shared memory. They are followed by that
 * folder's path, and are deleted once it is gone and another file of their kind is made.
 *
 * @param kind what the names of all files with that many begin with
 */
public record MarksFile(String kind, int count, String key, Path folder) {
  private static final Path SHARED_MEMORY = Path.of("/dev/shm");
  private static final int LONGEST_PATH = 4096;

  /** Those of that name which the last start on a data folder has left, to go on with. */
  public static Marks keptFor(Path folder, String name) {
    MarksFile file = of(folder, name);
    return file.create(file.read());
  }

  /** The file that has those. */
  public static MarksFile of(Path folder, String name) {
    return new MarksFile("troupe-marks-", Marks.COUNT, name + " " + folder, folder);
  }

  public Path path() {
    return SHARED_MEMORY.resolve(kind + UUID.nameUUIDFromBytes(key.getBytes(UTF_8)));
  }

  /** All are 0 unless the folder's owner has left them. */
  public long[] read() {
    var values = new long[count];
    try (var in = Files.newInputStream(path(), NOFOLLOW_LINKS)) {
      var found = ByteBuffer.wrap(in.readNBytes(bytes())).order(ByteOrder.nativeOrder());
      if (found.remaining() == bytes()
          && Files.getOwner(path(), NOFOLLOW_LINKS).equals(Files.getOwner(folder))) {
        found.asLongBuffer().get(values);
      }
    } catch (IOException _) {
      // It is as after a power cut.
    }
    return values;
  }

  /** Replaces the file. If it cannot be made, the result ends with this process. */
  public Marks create(long[] values) {
    byte[] place = folder.toAbsolutePath().toString().getBytes(UTF_8);
    var content = ByteBuffer.allocate(bytes() + place.length).order(ByteOrder.nativeOrder());
    content.put(bytes(), place).asLongBuffer().put(values);
    var onlyOwner =
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
    try {
      Files.deleteIfExists(path());
      deleteOrphans();
      try (var channel = FileChannel.open(path(), Set.of(CREATE_NEW, READ, WRITE), onlyOwner)) {
        while (content.hasRemaining()) {
          channel.write(content);
        }
        return new Mapped(channel.map(FileChannel.MapMode.READ_WRITE, 0, bytes(), Arena.ofAuto()));
      }
    } catch (IOException | DirectoryIteratorException | UnsupportedOperationException _) {
      delete();
      return Marks.inHeap();
    }
  }

  /** If it can. */
  public void delete() {
    var _ = path().toFile().delete();
  }

  private int bytes() {
    return count * Long.BYTES;
  }

  private void deleteOrphans() throws IOException {
    try (var files = Files.newDirectoryStream(SHARED_MEMORY, kind + "*")) {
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

  private boolean isOrphan(Path file) throws IOException {
    try (var in = Files.newInputStream(file, NOFOLLOW_LINKS)) {
      in.skipNBytes(bytes());
      return Files.notExists(Path.of(new String(in.readNBytes(LONGEST_PATH), UTF_8)));
    }
  }

  private record Mapped(MemorySegment memory) implements Marks {
    private static final VarHandle LONGS = ValueLayout.JAVA_LONG.varHandle();

    @Override
    public long get(int index) {
      return (long) LONGS.getVolatile(memory, (long) index * Long.BYTES);
    }

    @Override
    public void set(int index, long value) {
      LONGS.setVolatile(memory, (long) index * Long.BYTES, value);
    }
  }
}
