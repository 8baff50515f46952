package dev.troupe.cluster.host;

import static dev.troupe.cluster.host.FolderSync.createDurably;
import static dev.troupe.cluster.host.FolderSync.sync;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.troupe.cluster.protocol.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * Small files in one folder. Each is a format mark, a CRC-32C and the content. A new version is
 * synced beside the old and then renamed over it, so a crash leaves one or the other.
 */
public final class FileDisk implements Disk {
  private static final int FORMAT = 0x5452_4431; // "TRD1"
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private final Path folder;

  /** Makes the folder if it is missing. */
  public FileDisk(Path folder) throws IOException {
    this.folder = folder.toAbsolutePath();
    createDurably(this.folder);
  }

  @Override
  public Optional<byte[]> read(String name) throws IOException {
    Path file = file(name);
    byte[] bytes;
    try {
      bytes = Files.readAllBytes(file);
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
    if (bytes.length >= HEADER_BYTES) {
      byte[] content = Arrays.copyOfRange(bytes, HEADER_BYTES, bytes.length);
      var header = ByteBuffer.wrap(bytes);
      if (header.getInt() == FORMAT && header.getInt() == checksum(content)) {
        return Optional.of(content);
      }
    }
    throw new IOException(file + " is damaged: its checksum does not match");
  }

  @Override
  public synchronized void write(String name, byte[] content) throws IOException {
    Path file = file(name);
    Path draft = folder.resolve(name + "~");
    createDurably(folder); // Its disk may have been replaced.
    writeSynced(draft, content, CREATE, WRITE, TRUNCATE_EXISTING);
    Files.move(draft, file, ATOMIC_MOVE);
    sync(folder);
  }

  @Override
  public synchronized void overwrite(String name, byte[] content) throws IOException {
    Path file = file(name);
    if (Files.exists(file) && Files.size(file) == HEADER_BYTES + content.length) {
      writeSynced(file, content, WRITE);
    } else {
      write(name, content);
    }
  }

  private static void writeSynced(Path file, byte[] content, OpenOption... options)
      throws IOException {
    var bytes = ByteBuffer.allocate(HEADER_BYTES + content.length);
    bytes.putInt(FORMAT).putInt(checksum(content)).put(content).flip();
    try (var channel = FileChannel.open(file, options)) {
      while (bytes.hasRemaining()) {
        channel.write(bytes);
      }
      channel.force(true);
    }
  }

  private Path file(String name) {
    if (!name.matches("\\w[\\w.-]*")) {
      throw new IllegalArgumentException("'" + name + "' is not a plain file name");
    }
    return folder.resolve(name);
  }

  private static int checksum(byte[] content) {
    var checksum = new CRC32C();
    checksum.update(content);
    return (int) checksum.getValue();
  }
}
