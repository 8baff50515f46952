package dev.troupe.examples;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** The files of this project, without what a build leaves behind. */
final class Repository {
  static final Path ROOT = Path.of("..");

  private Repository() {}

  static List<Path> files(String ending) {
    return under(ROOT.toFile()).filter(file -> file.toString().endsWith(ending)).sorted().toList();
  }

  static String read(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static Stream<Path> under(File folder) {
    return Stream.of(Objects.requireNonNull(folder.listFiles()))
        .filter(it -> !it.getName().matches("\\..*|target|node_modules|_build"))
        .flatMap(it -> it.isDirectory() ? under(it) : Stream.of(it.toPath()));
  }
}
