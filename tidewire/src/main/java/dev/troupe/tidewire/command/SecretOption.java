package dev.troupe.tidewire.command;

import dev.troupe.tidewire.gateway.Tokens;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The secret that signs tokens. */
public final class SecretOption {
  @Option(
      names = "--secret",
      paramLabel = "FILE",
      description = "Signs tokens, and is the same on every node. Default: ${DEFAULT-VALUE}.")
  Path file = Path.of("tidewire.secret");

  /** Reads the secret. */
  public Tokens tokens() {
    return Tokens.fromFile(file);
  }
}
