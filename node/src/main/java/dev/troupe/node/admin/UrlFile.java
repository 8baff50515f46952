package dev.troupe.node.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.net.URI;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;

/**
 * The file that tells commands where a node's admin endpoint is. A node that is killed leaves it
 * behind, and any user of the machine may then listen on that port and be shown the token. So it
 * counts only while the node holds the lock on a second file, which the system frees at its death.
 *
 * <p>That is not the lock of the data folder, which a command would keep a starting node from
 * taking. Nor is it on this file, since a process loses its lock if it reads the locked file.
 */
public final class UrlFile implements AutoCloseable {
  private static final String LOCK = "admin-lock";

  /** The locks of this JVM, which it must not ask the system about, for the same reason. */
  private static final Set<Path> HELD_HERE = new HashSet<>();

  private final Path lockFile;
  private final FileChannel lock;

  /** Writes the file. Whatever an earlier start has left must be deleted first. */
  UrlFile(Path file, String url) throws IOException {
    lockFile = lockBeside(file);
    // It is locked before it has its name, so that no command can be in the way.
    Path fresh = lockFile.resolveSibling(LOCK + ".new");
    lock = FileChannel.open(fresh, CREATE, WRITE);
    try {
      if (lock.tryLock() == null) {
        throw new IOException(fresh + " is locked by another program");
      }
      synchronized (HELD_HERE) {
        Files.move(fresh, lockFile, ATOMIC_MOVE);
        HELD_HERE.add(lockFile);
      }
      write(file, url);
    } catch (IOException failure) {
      close();
      throw failure;
    }
  }

  /** A full disk has no block for a file's bytes, but a short link's target needs none. */
  private static void write(Path file, String url) throws IOException {
    try {
      Files.writeString(file, url + "\n");
    } catch (IOException _) {
      Files.deleteIfExists(file);
      Files.createSymbolicLink(file, Path.of(URLEncoder.encode(url, UTF_8)));
    }
  }

  /** The URL in the file. It throws unless the node that wrote it is running. */
  public static URI read(Path file) throws IOException {
    if (!isHeld(lockBeside(file))) {
      throw new IOException("the node that wrote " + file + " has ended");
    }
    return URI.create(
        Files.isSymbolicLink(file)
            ? URLDecoder.decode(Files.readSymbolicLink(file).toString(), UTF_8)
            : Files.readString(file).strip());
  }

  /** Makes the file void. It is not deleted here, since that would wait for a disk that hangs. */
  @Override
  public void close() throws IOException {
    synchronized (HELD_HERE) {
      HELD_HERE.remove(lockFile);
      lock.close();
    }
  }

  private static boolean isHeld(Path lockFile) throws IOException {
    synchronized (HELD_HERE) {
      if (HELD_HERE.contains(lockFile)) {
        return true;
      }
      try (var probe = FileChannel.open(lockFile, READ)) {
        return probe.tryLock(0, Long.MAX_VALUE, true) == null;
      }
    }
  }

  private static Path lockBeside(Path file) throws IOException {
    return file.toAbsolutePath().resolveSibling(".").toRealPath().resolve(LOCK);
  }
}
