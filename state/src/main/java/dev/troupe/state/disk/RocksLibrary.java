package dev.troupe.state.disk;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;

/**
 * Loads RocksDB's native code. Left to itself RocksDB unpacks it to a file that is deleted at an
 * orderly exit, so a node that is killed again and again fills the temporary folder.
 */
final class RocksLibrary {
  private static boolean loaded;

  private RocksLibrary() {}

  static synchronized void load() throws IOException {
    if (loaded) {
      return;
    }
    // RocksDB's own setting, for systems that run no code from the temporary folder.
    String parent =
        System.getenv().getOrDefault("ROCKSDB_SHAREDLIB_DIR", System.getProperty("java.io.tmpdir"));
    Path folder = Files.createTempDirectory(Path.of(parent), "troupe-rocksdb-");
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
