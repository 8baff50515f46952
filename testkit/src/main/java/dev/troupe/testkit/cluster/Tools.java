package dev.troupe.testkit.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Finds and runs the system's programs. */
final class Tools {
  private static final int TIMEOUT_SECONDS = 30;

  private Tools() {}

  /** Looks in the sbin folders too, which are not on an ordinary user's path. */
  static Optional<String> find(String program) {
    String path = System.getenv().getOrDefault("PATH", "");
    return Stream.concat(Stream.of(path.split(File.pathSeparator)), Stream.of("/usr/sbin", "/sbin"))
        .map(folder -> Path.of(folder, program))
        .filter(Files::isExecutable)
        .map(Path::toString)
        .findFirst();
  }

  static String require(String program, String systemPackage) {
    return find(program)
        .orElseThrow(
            () ->
                new LocalClusterException(
                    "this needs Linux and the program '%s'. Install it ('apt install %s')."
                        .formatted(program, systemPackage)));
  }

  /** Returns what a command prints, and throws unless it succeeds. */
  static String run(List<String> command) {
    try {
      Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
      process.getOutputStream().close();
      CompletableFuture.delayedExecutor(TIMEOUT_SECONDS, TimeUnit.SECONDS)
          .execute(process::destroyForcibly);
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      if (process.waitFor() != 0) {
        throw new LocalClusterException(String.join(" ", command) + " failed: " + output.strip());
      }
      return output;
    } catch (IOException failure) {
      throw new LocalClusterException("could not run " + command.getFirst(), failure);
    } catch (InterruptedException interruption) {
      throw LocalClusterException.interrupted(interruption);
    }
  }
}
