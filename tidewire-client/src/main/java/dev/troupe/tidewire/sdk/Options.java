package dev.troupe.tidewire.sdk;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import okhttp3.OkHttpClient;
import org.jspecify.annotations.Nullable;

/** Says how a {@link Tidewire} connects. It needs a URL and a token. Not thread-safe. */
public final class Options {
  /** What a client runs by. {@code urls} is given the number of the try. */
  record Chosen(
      IntFunction<CompletableFuture<String>> urls,
      Supplier<CompletionStage<String>> tokens,
      boolean isTokenFixed,
      long patienceMillis,
      int framesPerSecond) {}

  private @Nullable IntFunction<CompletableFuture<String>> urls;
  private @Nullable Supplier<CompletionStage<String>> tokens;
  private boolean isTokenFixed;
  private @Nullable String resume;
  private Duration patience = Duration.ofSeconds(20);
  private int framesPerSecond = 50;
  private @Nullable OkHttpClient http;

  Options() {}

  /** Such as {@code wss://chat.example.com/chat}. Several are tried in turn. */
  public Options urls(String... all) {
    List<String> copy = new ArrayList<>(Arrays.asList(all));
    if (copy.isEmpty()
        || !copy.stream().allMatch(it -> it.startsWith("ws://") || it.startsWith("wss://"))) {
      throw new IllegalArgumentException(
          "Give at least one URL, such as wss://chat.example.com/chat");
    }
    urls = attempt -> CompletableFuture.completedFuture(copy.get(attempt % copy.size()));
    return this;
  }

  /** It is asked for each connection, and must not block. */
  public Options url(Supplier<CompletionStage<String>> source) {
    urls = attempt -> valueOf(source);
    return this;
  }

  /** The client ends when this one has expired. */
  public Options token(String fixed) {
    token(() -> CompletableFuture.completedFuture(fixed));
    isTokenFixed = true;
    return this;
  }

  /**
   * It is asked for each connection and whenever half of a token's time has passed, and must not
   * block.
   */
  public Options token(Supplier<CompletionStage<String>> source) {
    tokens = source;
    isTokenFixed = false;
    return this;
  }

  /** An earlier client's {@link Tidewire#snapshot}. With null, every room begins now. */
  public Options resume(@Nullable String snapshot) {
    resume = snapshot;
    return this;
  }

  /** For how long a request is tried again: 20 s. A try that has begun may take 15 s more. */
  public Options patience(Duration longest) {
    if (longest.isNegative() || longest.toDays() > 365) {
      throw new IllegalArgumentException("The patience is at most a year, and not " + longest);
    }
    patience = longest;
    return this;
  }

  /** The server's limit, below which the client stays: 50. */
  public Options framesPerSecond(int most) {
    if (most < 1) {
      throw new IllegalArgumentException("Allow at least one frame a second");
    }
    framesPerSecond = most;
    return this;
  }

  /**
   * The application's own, such as for its proxy or its certificates. Any number of clients may
   * share it, since they do not use its dispatcher.
   */
  public Options http(OkHttpClient shared) {
    http = shared;
    return this;
  }

  /**
   * Begins to connect. Requests may be made at once.
   *
   * @throws IllegalArgumentException if the URL or the token is missing, or the snapshot is damaged
   */
  public Tidewire connect(Listener listener) {
    return connect(listener, new OkHttpPlatform(http));
  }

  Tidewire connect(Listener listener, Platform platform) {
    if (urls == null || tokens == null) {
      throw new IllegalArgumentException("A client needs a URL and a token");
    }
    var chosen = new Chosen(urls, tokens, isTokenFixed, patience.toMillis(), framesPerSecond);
    return new Tidewire(platform, chosen, new Positions(resume), listener);
  }

  /** However the source fails, also by throwing or with a null, that is a failed future. */
  static CompletableFuture<String> valueOf(Supplier<CompletionStage<String>> source) {
    return CompletableFuture.completedFuture(source)
        .thenCompose(Supplier::get)
        .thenApply(Objects::requireNonNull);
  }
}
