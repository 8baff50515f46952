package dev.troupe.tidewire.sdk;

import com.google.gson.JsonParser;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.concurrent.CompletionStage;
import java.util.function.Supplier;

/**
 * Sends a new token whenever half of the last one's time has passed. If that fails until it has
 * expired, the server closes the connection, and the next one begins with a new token.
 *
 * @param lead the server's time of day less the steady clock's. The device's own may be wrong
 */
record FreshTokens(
    Platform platform, Connection connection, Supplier<CompletionStage<String>> source, long lead) {
  private static final long SHORTEST_WAIT_MILLIS = 1000;
  private static final long LONGEST_WAIT_MILLIS = 86_400_000;

  /**
   * For a token that the server has taken although it looks expired, or does not say when it is.
   */
  private static final long BLIND_WAIT_MILLIS = 30_000;

  void follow(String current) {
    long left = expiryOf(current) - (lead + platform.steadyMillis());
    long wait = left > 0 ? Math.max(SHORTEST_WAIT_MILLIS, left / 2) : BLIND_WAIT_MILLIS;
    connection.after(
        Math.min(wait, LONGEST_WAIT_MILLIS),
        () ->
            Options.valueOf(source)
                .exceptionally(failure -> current)
                .thenAcceptAsync(token -> offer(current, token), platform::execute));
  }

  private void offer(String current, String token) {
    if (token.equals(current)) {
      follow(current);
    } else {
      connection
          .ask(Message.typed("refresh").put("token", token))
          .thenAccept(answer -> follow(answer.is("done") ? token : current));
    }
  }

  /** In milliseconds since 1970, or 0 if the token does not say. */
  private static long expiryOf(String token) {
    try {
      String claims =
          new String(
              Base64.getUrlDecoder().decode(token.split("\\.", -1)[1]), StandardCharsets.UTF_8);
      return (long)
          (1000 * JsonParser.parseString(claims).getAsJsonObject().get("exp").getAsDouble());
    } catch (RuntimeException unreadable) {
      return 0;
    }
  }
}
