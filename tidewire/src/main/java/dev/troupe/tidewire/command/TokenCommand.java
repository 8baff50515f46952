package dev.troupe.tidewire.command;

import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "token", description = "Prints a token with which a client signs in.")
final class TokenCommand implements Runnable {
  @Mixin final Console console = new Console();
  @Mixin final SecretOption secret = new SecretOption();

  @Parameters(paramLabel = "USER")
  String user = "";

  @Option(
      names = "--hours",
      paramLabel = "N",
      description = "How long it is good for. Default: ${DEFAULT-VALUE}.")
  int hours = 24;

  @Override
  public void run() {
    if (hours < 1) {
      throw new IllegalArgumentException("--hours must be at least 1");
    }
    console.result(secret.tokens().sign(user, Duration.ofHours(hours)));
  }
}
