package dev.troupe.tidewire.sdk;

import com.google.gson.JsonElement;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * Stays signed in to some node, and tells the listener what it hears. It runs on the client's
 * thread.
 */
final class Session {
  private static final long FIRST_BACKOFF_MILLIS = 200;
  private static final long LONGEST_BACKOFF_MILLIS = 5000;

  /** Only a connection that has served for so long resets the backoff. */
  private static final long LASTING_MILLIS = 30_000;

  private static final long SOURCES_MILLIS = 30_000;
  private static final int BAD_TOKEN = 4001;
  private static final int DISCONNECTED = 4007;

  final Requests requests;
  final Interests interests;
  final Set<OpenPost> openPosts = new HashSet<>();

  private final Platform platform;
  private final Options.Chosen options;
  private final Positions positions;
  private final Listener listener;
  private @Nullable Connection connection;

  /** Ends the backoff, or the wait for a URL and a token. */
  private Runnable cancelTimer = () -> {};

  /** It begins anywhere, so that clients spread over a list of URLs. */
  private int attempt;

  private int failures;
  private boolean isSignedIn;
  private boolean isClosed;

  /** No notice is told once another thread has asked for the close. */
  private volatile boolean isClosing;

  Session(Platform platform, Options.Chosen options, Positions positions, Listener listener) {
    this.platform = platform;
    this.options = options;
    this.positions = positions;
    this.listener = listener;
    requests = new Requests(platform, options.patienceMillis());
    interests = new Interests(platform, requests);
    attempt = (int) (platform.random() * 1_000_000);
  }

  void connect() {
    if (isClosed) {
      return;
    }
    int mine = attempt;
    cancelTimer = platform.after(SOURCES_MILLIS, () -> onEnd(Ending.of("cannot_connect")));
    options
        .urls()
        .apply(mine)
        .thenAcceptBothAsync(
            Options.valueOf(options.tokens()),
            (url, token) -> open(mine, url, token),
            platform::execute)
        .whenCompleteAsync(
            (nothing, failure) -> {
              if (failure != null && mine == attempt) {
                onEnd(
                    new Ending(
                        "cannot_connect",
                        0,
                        failure instanceof CompletionException ? failure.getCause() : failure));
              }
            },
            platform::execute);
  }

  /** Any thread may call it. */
  void closeSoon() {
    isClosing = true;
    platform.execute(() -> close(Ending.of("closed")));
  }

  private void open(int mine, String url, String token) {
    if (mine != attempt || isClosing) {
      return;
    }
    connection =
        new Connection(
            platform,
            url,
            options.framesPerSecond(),
            new Connection.Owner() {
              @Override
              public void onOpen(Connection opened) {
                positions.signIn(token).forEach(opened::sendNow);
              }

              @Override
              public void onNotice(Connection from, Message notice) {
                if (!isClosing && (isSignedIn || signIn(from, notice, token))) {
                  hear(notice);
                }
              }

              @Override
              public void onEnd(Ending ending) {
                Session.this.onEnd(ending);
              }
            });
    cancelTimer.run();
  }

  /** Returns whether the client goes on. */
  private boolean signIn(Connection from, Message notice, String token) {
    if (notice.reason().equals("invalid")) {
      close(new Ending("invalid", 0, new IllegalArgumentException(notice.text("message"))));
    } else if (notice.is("signed_in") && !positions.adopt(notice.text("user"))) {
      close(Ending.of("another_user")); // What one user has written must not be posted as another.
    } else if (notice.is("signed_in")) {
      from.after(LASTING_MILLIS, () -> failures = 0);
      use(from, notice.flag("durable"));
      if (!options.isTokenFixed()) {
        long lead = notice.number("time") - platform.steadyMillis();
        new FreshTokens(platform, from, options.tokens(), lead).follow(token);
      }
    }
    return !isClosed;
  }

  private void hear(Message notice) {
    if (positions.skips(notice)) {
      return;
    }
    Message gap = positions.gapBefore(notice);
    if (gap != null) {
      tell(gap);
    }
    if (!isClosing) {
      tell(notice);
    }
  }

  private void tell(Message notice) {
    openPosts.forEach(post -> post.onNotice(notice));
    positions.advance(notice);
    interests.onNotice(notice);
    OkHttpPlatform.reporting(() -> emit(notice));
  }

  private void emit(Message it) {
    switch (it.type()) {
      case "signed_in" -> listener.onSignedIn(it.text("user"), it.text("node"), it.texts("rooms"));
      case "live" -> listener.onLive(it.room(), it.text("position"));
      case "post" -> listener.onPost(Post.of(it));
      case "edited" ->
          listener.onEdited(
              Place.of(it),
              it.number("post"),
              it.text("author"),
              it.text("text"),
              it.json().get("data"));
      case "deleted" -> listener.onDeleted(Place.of(it), it.items("posts", JsonElement::getAsLong));
      case "erased" -> listener.onErased(Place.of(it));
      case "gap" -> listener.onGap(it.room(), it.reason(), it.flag("lost"));
      case "interrupted" -> listener.onInterrupted(it.reason());
      case "left" -> listener.onLeft(it.room(), it.optional("rejoined"));
      case "stays_forgotten" -> listener.onStaysForgotten();
      case "presence" -> listener.onPresence(it.text("user"), it.number("sessions"));
      case "watch_refused" -> listener.onWatchRefused(it.text("user"), it.reason());
      case "signal" -> listener.onSignal(it.room(), it.text("author"), it.json().get("data"));
      case "read" -> listener.onRead(it.room(), Mark.of(it));
      default -> {} // A later server may have more.
    }
  }

  private void use(@Nullable Connection signedIn, boolean isDurable) {
    isSignedIn = signedIn != null;
    requests.use(signedIn, isDurable);
    interests.use(signedIn);
  }

  private void onEnd(Ending ending) {
    attempt++;
    use(null, false);
    cancelTimer.run();
    if (isClosed
        || ending.code() == DISCONNECTED
        || (ending.code() == BAD_TOKEN && options.isTokenFixed())) {
      close(ending);
      return;
    }
    long backoff =
        Math.min(FIRST_BACKOFF_MILLIS << Math.min(failures++, 10), LONGEST_BACKOFF_MILLIS);
    cancelTimer = platform.after((long) (backoff * (0.5 + platform.random())), this::connect);
    OkHttpPlatform.reporting(() -> listener.onReconnecting(ending));
  }

  private void close(Ending ending) {
    if (isClosed) {
      return;
    }
    isClosed = true;
    attempt++;
    cancelTimer.run();
    requests.close();
    if (connection != null) {
      connection.onEnd(ending);
    }
    platform.release();
    OkHttpPlatform.reporting(() -> listener.onClosed(ending));
  }
}
