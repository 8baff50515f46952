package dev.troupe.tidewire.sdk;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Tries requests again, over any number of connections, until they succeed or their time is up. */
final class Requests {
  /** No retry can help. */
  static final long HOPELESS = -1;

  private static final long RETRY_MILLIS = 300;
  private static final int WAITING_IN_A_ROOM = 100;
  private static final List<String> WORTH_RETRYING =
      Arrays.asList(
          "no_connection", "unavailable", "overloaded", "too_fast", "too_early", "too_late");

  private final Platform platform;
  private final long patienceMillis;

  /** The first of each room is being tried. */
  private final Map<String, Queue<Attempt>> lines = new HashMap<>();

  private final Set<Attempt> waiting = new LinkedHashSet<>();
  private @Nullable Connection connection;
  private boolean isDurable;
  private boolean isClosed;

  Requests(Platform platform, long patienceMillis) {
    this.platform = platform;
    this.patienceMillis = patienceMillis;
  }

  /** How long to wait before the next try, or {@link #HOPELESS}. */
  long retryDelay(Message answer) {
    if (!answer.is("unconfirmed") && !WORTH_RETRYING.contains(answer.reason())) {
      return HOPELESS;
    }
    return (long)
        (Math.max(RETRY_MILLIS, answer.number("retry_after_ms")) * (1 + platform.random() / 2));
  }

  void use(@Nullable Connection signedIn, boolean keepsPosts) {
    connection = signedIn;
    isDurable = keepsPosts;
    if (signedIn != null) {
      new ArrayList<>(waiting).stream().filter(it -> it.needsConnection).forEach(Attempt::wake);
    }
  }

  void close() {
    isClosed = true;
    new ArrayList<>(waiting).forEach(Attempt::wake);
  }

  /** A room's requests go one after another, or their retries would shuffle them. */
  CompletableFuture<Message> inTurn(Message request, @Nullable OpenPost post) {
    var attempt = new Attempt(request, post);
    Queue<Attempt> line = lines.computeIfAbsent(request.room(), room -> new ArrayDeque<>());
    if (line.size() >= WAITING_IN_A_ROOM) {
      attempt.giveUp("too_fast", null);
      return attempt.result;
    }
    line.add(attempt);
    attempt.result.whenComplete(
        (answer, failure) -> {
          line.remove();
          if (line.isEmpty()) {
            lines.remove(request.room());
          } else {
            line.element().proceed();
          }
        });
    if (line.size() == 1) {
      attempt.proceed();
    }
    return attempt.result;
  }

  CompletableFuture<Message> retrying(Message request) {
    var attempt = new Attempt(request, null);
    attempt.proceed();
    return attempt.result;
  }

  CompletableFuture<Message> once(Message request) {
    return connection != null
        ? connection.ask(request)
        : CompletableFuture.completedFuture(Message.failure("refused", "no_connection"));
  }

  /** One request, through all its tries. */
  private final class Attempt {
    final CompletableFuture<Message> result = new CompletableFuture<>();
    boolean needsConnection;

    private final Message request;
    private final @Nullable OpenPost post;
    private final long deadline = platform.steadyMillis() + patienceMillis;
    private Runnable cancelWait = () -> {};
    private boolean mayTakeEffect;

    Attempt(Message request, @Nullable OpenPost post) {
      this.request = request;
      this.post = post;
    }

    void proceed() {
      if (isClosed) {
        giveUp("closed", null);
        return;
      }
      if (completeIfRead()) {
        return;
      }
      if (connection == null && millisLeft() > 0) {
        await(millisLeft(), true);
      } else {
        once(post == null ? request : request.put("after", post.after(mayTakeEffect, isDurable)))
            .thenAccept(this::onAnswer);
      }
    }

    void wake() {
      if (waiting.remove(this)) {
        cancelWait.run();
        platform.execute(this::proceed); // The notice that has woken it is told first.
      }
    }

    void giveUp(String reason, @Nullable String message) {
      result.completeExceptionally(new RequestException(reason, mayTakeEffect, message));
    }

    private void onAnswer(Message answer) {
      if (answer.optional("reason") == null) {
        result.complete(answer);
      } else if (!completeIfRead()) {
        mayTakeEffect |= answer.is("unconfirmed");
        boolean isTooLate =
            answer.reason().equals("too_late") && (post == null || !post.mayCatchUp(mayTakeEffect));
        long delay = isTooLate ? HOPELESS : retryDelay(answer);
        if (delay == HOPELESS || answer.number("retry_after_ms") >= millisLeft()) {
          giveUp(answer.reason(), answer.optional("message"));
        } else {
          await(Math.min(delay, millisLeft()), false);
        }
      }
    }

    private boolean completeIfRead() {
      Message accepted = post == null ? null : post.accepted();
      return accepted != null && result.complete(accepted);
    }

    private void await(long millis, boolean forAConnection) {
      needsConnection = forAConnection;
      waiting.add(this);
      cancelWait = platform.after(millis, this::wake);
      if (isClosed) {
        wake();
      }
    }

    private long millisLeft() {
      return deadline - platform.steadyMillis();
    }
  }
}
