package dev.troupe.state.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;

/**
 * Loads RocksDB's native code. Left to itself RocksDB unpacks it to a file that is deleted at an
 * orderly exit, so a node that is killed again and again fills the temporary folder.
 */
public final class RocksLibrary {
  private static boolean loaded;

  private RocksLibrary() {}

  /** Throws, with advice, if no store could ever be opened in a folder, however sound its disk. */
  public static void checkUsable(Path folder) throws IOException {
    // The binding passes a path as modified UTF-8, whatever the system expects.
    String path = folder.toString();
    if (path.codePoints().anyMatch(Character::isSupplementaryCodePoint)
        || !Arrays.equals(
            path.getBytes(UTF_8), path.getBytes(System.getProperty("sun.jnu.encoding")))) {
      throw new IOException(
          "RocksDB cannot open %s, for a character in that path. Use none beyond U+FFFF, and only ASCII unless the locale is UTF-8"
              .formatted(path));
    }
    load();
  }

  static synchronized void load() throws IOException {
    if (loaded) {
      return;
    }
    // RocksDB's own setting, for systems that run no code from the temporary folder.
    String parent =
        System.getenv().getOrDefault("ROCKSDB_SHAREDLIB_DIR", System.getProperty("java.io.tmpdir"));
    try {
      loadThrough(Files.createTempDirectory(Path.of(parent), "troupe-rocksdb-"));
    } catch (IOException | RuntimeException | UnsatisfiedLinkError failure) {
      throw new IOException(
          ("RocksDB's native code cannot be loaded through %s (%s). If that folder is read-only, full or noexec,"
                  + " name another in the variable ROCKSDB_SHAREDLIB_DIR or in -Djava.io.tmpdir")
              .formatted(parent, failure),
          failure);
    }
  }

  private static void loadThrough(Path folder) throws IOException {
    try {
      NativeLibraryLoader.getInstance().loadLibrary(folder.toString());
      RocksDB.loadLibrary();
      loaded = true;
    } finally {
      // Windows refuses to delete code that is in use. There it goes at exit.
      try (var files = Files.list(folder)) {
        files.map(Path::toFile).forEach(File::delete);
      }
      folder.toFile().delete();
    }
  }
}
