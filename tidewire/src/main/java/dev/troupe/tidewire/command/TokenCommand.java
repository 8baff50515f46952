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
    // The JVM puts this in place of each byte that the locale cannot decode.
    if (user.indexOf('\uFFFD') >= 0) {
      throw new IllegalArgumentException(
          "USER has characters that could not be decoded. Give it in UTF-8, and in a locale such as"
              + " LC_ALL=C.UTF-8");
    }
    console.result(secret.tokens().sign(user, Duration.ofHours(hours)));
  }
}
