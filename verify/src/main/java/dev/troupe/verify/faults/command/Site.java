package dev.troupe.verify.faults.command;

import dev.troupe.tidewire.gateway.Tokens;
import dev.troupe.verify.faults.history.RunClock;
import dev.troupe.verify.faults.load.Load;
import java.nio.file.Path;
import java.time.Instant;
import picocli.CommandLine.Option;

/** What every JVM of a run is told. */
final class Site {
  @Option(
      names = "--histories",
      required = true,
      paramLabel = "FOLDER",
      description = "Where this machine records; not on the disk that is to fail.")
  Path histories = Path.of("");

  @Option(
      names = "--secret",
      required = true,
      paramLabel = "FILE",
      description = "Signs the chat's tokens.")
  private Path secret = Path.of("");

  @Option(
      names = "--origin",
      required = true,
      paramLabel = "SECONDS",
      description = "When the run began, as by 'date +%%s'; the same on every machine.")
  private long origin;

  @Option(names = "--slowdown", description = "Divides the load. Default: 1.")
  private int slowdown = 1;

  // A run passes its own --basic on to its parts. Faults says what that gains, and why it is off.
  @Option(names = "--basic", description = Faults.BASIC)
  private boolean basic;

  // A run passes its own --mild on too. Faults says what that gains, and why it is off.
  @Option(names = "--mild", description = Faults.MILD)
  private boolean mild;

  Load load() {
    return new Load(slowdown, basic, mild);
  }

  RunClock clock() {
    return RunClock.of(histories, Instant.ofEpochSecond(origin));
  }

  Tokens tokens() {
    return Tokens.fromFile(secret);
  }
}
