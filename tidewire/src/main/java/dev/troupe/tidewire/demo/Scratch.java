package dev.troupe.tidewire.demo;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;

/** Folders that are thrown away. */
final class Scratch {
  private Scratch() {}

  /** Makes the folder, or empties it. */
  static Path empty(Path folder) {
    try {
      delete(Files.createDirectories(folder));
      return Files.createDirectory(folder);
    } catch (IOException failure) {
      throw new UncheckedIOException("Cannot make " + folder, failure);
    }
  }

  static void delete(Path folder) {
    try (var paths = Files.walk(folder)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException("Cannot delete " + folder, failure);
    }
  }
}
