package dev.troupe.suite.runner;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A Maven module that {@code bin/test} has built.
 *
 * @param cores what a test class gets that does not say
 */
record Project(Path folder, List<Path> classPath, int cores) {
  /** The files that Surefire takes for tests. */
  private static final Pattern TEST = Pattern.compile("(Test.*|.*Tests?|.*TestCase)\\.(java|kt)");

  static Project read(Path folder) throws IOException {
    var settings = new Properties();
    Path file = folder.resolve("src/test/resources/junit-platform.properties");
    if (Files.exists(file)) {
      try (var reader = Files.newBufferedReader(file)) {
        settings.load(reader);
      }
    }
    // This program and JUnit's launcher come last, so that no module has to depend on them.
    List<Path> classPath =
        Stream.of(
                "target/test-classes",
                "target/classes",
                Files.readString(folder.resolve("target/test-class-path")).strip(),
                System.getProperty("java.class.path"))
            .flatMap(paths -> Stream.of(paths.split(File.pathSeparator)))
            .filter(path -> !path.isEmpty())
            .map(folder::resolve)
            .distinct()
            .toList();
    return new Project(
        folder, classPath, Integer.parseInt(settings.getProperty("troupe.cores", "2")));
  }

  List<String> testClasses() throws IOException {
    Path kotlin = folder.resolve("src/test/kotlin");
    Path sources = Files.exists(kotlin) ? kotlin : folder.resolve("src/test/java");
    if (!Files.exists(sources)) {
      return List.of();
    }
    try (var files = Files.walk(sources)) {
      return files
          .filter(file -> TEST.matcher(file.getFileName().toString()).matches())
          .map(file -> sources.relativize(file).toString())
          .map(path -> path.replaceFirst("\\.\\w+$", "").replace(File.separatorChar, '.'))
          .sorted()
          .toList();
    }
  }
}
