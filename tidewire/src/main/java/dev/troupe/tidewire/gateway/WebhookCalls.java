package dev.troupe.tidewire.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** Signed requests to the one address of the {@link Webhooks}. Thread-safe. */
final class WebhookCalls {
  private static final String SIGNATURE = "Tidewire-Signature";
  private static final String ALGORITHM = "HmacSHA256";
  private static final int MOST_BYTES_OF_AN_ANSWER = 64 << 10;

  private final URI address;
  private final SecretKeySpec secret;

  /** It follows no redirect. An upgrade to HTTP/2 would trouble many plain servers. */
  private final HttpClient http =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .connectTimeout(Duration.ofSeconds(3))
          .executor(Executors.newVirtualThreadPerTaskExecutor())
          .build();

  WebhookCalls(URI address, byte[] secret) {
    if (!List.of("http", "https").contains(String.valueOf(address.getScheme()))
        || StrictHosts.of(address) == null) {
      throw new IllegalArgumentException(
          "A webhook's address looks like https://backend.example.com/chat");
    }
    this.address = address;
    this.secret = new SecretKeySpec(secret, ALGORITHM);
  }

  /** Gives the body of a 2xx that has come in time, and fails otherwise. */
  CompletableFuture<byte[]> post(JsonObject event, Duration patience) {
    byte[] body = event.toBytes();
    HttpRequest request =
        HttpRequest.newBuilder(address)
            .header("Content-Type", "application/json")
            .header(SIGNATURE, signatureOf(body))
            .POST(HttpRequest.BodyPublishers.ofByteArray(body))
            .build();
    CompletableFuture<HttpResponse<byte[]>> sent =
        http.sendAsync(
            request, BodyHandlers.limiting(BodyHandlers.ofByteArray(), MOST_BYTES_OF_AN_ANSWER));
    return sent.thenApply(WebhookCalls::bodyOf)
        .orTimeout(patience.toMillis(), TimeUnit.MILLISECONDS)
        .whenComplete((_, _) -> sent.cancel(true));
  }

  private static byte[] bodyOf(HttpResponse<byte[]> response) {
    if (response.statusCode() / 100 != 2) {
      throw new CompletionException(
          new IOException("The webhook has answered " + response.statusCode()));
    }
    return response.body();
  }

  /** The time is signed too, so that a backend can refuse a replay. */
  private String signatureOf(byte[] body) {
    long seconds = Instant.now().getEpochSecond();
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(secret);
      mac.update((seconds + ".").getBytes(UTF_8));
      return "t=" + seconds + ",sha256=" + HexFormat.of().formatHex(mac.doFinal(body));
    } catch (GeneralSecurityException impossible) {
      throw new IllegalStateException("Every JDK has " + ALGORITHM, impossible);
    }
  }
}
