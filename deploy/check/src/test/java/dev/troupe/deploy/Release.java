package dev.troupe.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** What {@code bin/release} has built, unpacked outside the checkout beside a bare Java runtime. */
final class Release {
  static final String VERSION = "0.0.0-check";
  static final Path CHECKOUT = Path.of("../..").toAbsolutePath().normalize();
  static final Path BUILT = CHECKOUT.resolve("target/release");
  static final Duration PATIENCE = Duration.ofMinutes(3);

  final Path folder;
  final Path home;
  private final Path runtime;

  Release(Path folder) throws Exception {
    this.folder = folder;
    home = folder.resolve("troupe-" + VERSION);
    runtime = folder.resolve("jre");
    run("tar", "-xzf", BUILT.resolve(home.getFileName() + ".tar.gz"), "-C", folder);
    run(
        jdkTool("jlink"),
        "--add-modules",
        "java.se,jdk.jfr,jdk.management,jdk.unsupported",
        "--output",
        runtime);
  }

  /** A command that sees only that runtime and the release, as in its image. */
  ProcessBuilder command(List<String> words) {
    var command =
        new ProcessBuilder(Stream.concat(Stream.of("/usr/bin/env"), words.stream()).toList());
    command.environment().clear();
    command.environment().put("PATH", "%s/bin:%s/bin:/usr/bin:/bin".formatted(home, runtime));
    return command.directory(folder.toFile()).redirectErrorStream(true);
  }

  static Path jdkTool(String name) {
    return Path.of(System.getProperty("java.home"), "bin", name);
  }

  /** Runs a tool of this machine, which must succeed, and returns what it has printed. */
  static String run(Object... words) throws Exception {
    return outputOf(new ProcessBuilder(Stream.of(words).map(Object::toString).toList()));
  }

  static String outputOf(ProcessBuilder command) throws Exception {
    Process process = command.redirectErrorStream(true).start();
    String output = process.inputReader().readAllAsString();
    assertThat(process.waitFor()).as("%s printed:%n%s", command.command(), output).isZero();
    return output;
  }
}
