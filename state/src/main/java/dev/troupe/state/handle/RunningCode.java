package dev.troupe.state.handle;

import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.net.JarURLConnection;
import java.net.URISyntaxException;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;

/**
 * Reads the files of classes that this JVM runs. An upgrade may have put others in their place, and
 * a loader then gives those out while it goes on running the old ones.
 */
final class RunningCode {
  private RunningCode() {}

  /** Throws if the file may have changed since this JVM started, or if that cannot be told. */
  static byte[] read(ClassLoader loader, String internalName) throws IOException {
    URL url = loader.getResource(internalName + ".class");
    try (InputStream file = loader.getResourceAsStream(internalName + ".class")) {
      if (url == null || file == null) {
        throw new IOException("There is no class file for " + internalName);
      }
      byte[] bytes = file.readAllBytes();
      if (changedAt(pathOf(url)).toMillis() > ManagementFactory.getRuntimeMXBean().getStartTime()) {
        throw new IOException(url + " has changed since this JVM started");
      }
      return bytes;
    }
  }

  private static Path pathOf(URL url) throws IOException {
    URL file = url.openConnection() instanceof JarURLConnection jar ? jar.getJarFileURL() : url;
    if (!file.getProtocol().equals("file")) {
      throw new IOException(url + " is in no plain file");
    }
    try {
      return Path.of(file.toURI());
    } catch (URISyntaxException malformed) {
      throw new IOException(malformed);
    }
  }

  /** A copy or a rename may keep the time of the last modification, but not that of the status. */
  private static FileTime changedAt(Path path) throws IOException {
    return path.getFileSystem().supportedFileAttributeViews().contains("unix")
        ? (FileTime) Files.getAttribute(path, "unix:ctime")
        : Files.getLastModifiedTime(path);
  }
}
