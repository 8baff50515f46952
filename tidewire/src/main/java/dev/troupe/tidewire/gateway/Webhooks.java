package dev.troupe.tidewire.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.troupe.tidewire.chat.Hooks;
import dev.troupe.tidewire.chat.Missed;
import dev.troupe.tidewire.chat.Post;
import dev.troupe.tidewire.chat.Ruling;
import dev.troupe.tidewire.chat.room.FairShares;
import dev.troupe.topics.Event;
import dev.troupe.topics.Exporter;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Hooks that ask and tell a backend over HTTP, as {@code docs/backend.md} describes. Thread-safe.
 */
public final class Webhooks implements Hooks {
  /** What a backend can be sent. Whatever it is not asked about goes by the default. */
  public enum Type {
    /** A check of each join. */
    JOIN,
    /** A check of each post. */
    POST,
    /** A check of who edits a post. */
    EDIT,
    /** A check of who deletes a post. */
    DELETE,
    /** A check of each signal. */
    SIGNAL,
    /** A check of each list of members. */
    LIST,
    /** A check of each watch. */
    WATCH,
    /** Every post, edit, deletion and erasure, once it is stored. */
    EXPORT,
    /** The members who were offline for a post. */
    MISSED
  }

  private static final Logger LOG = LoggerFactory.getLogger(Webhooks.class);
  private static final Duration TO_CHECK = Duration.ofSeconds(10);

  private static final long BETWEEN_WARNINGS = Duration.ofSeconds(10).toNanos();

  /** Each takes a connection. */
  private static final int MOST_OPEN_CHECKS = 1024;

  private final WebhookCalls calls;
  private final Set<Type> types;
  private final FairShares openChecks = new FairShares(MOST_OPEN_CHECKS);
  private final AtomicLong warnedAt = new AtomicLong(System.nanoTime() - BETWEEN_WARNINGS);

  /**
   * Sends these types to an address, signed with the text of a file.
   *
   * @throws IllegalArgumentException if the address is not one of HTTP, or the secret is unfit
   */
  public Webhooks(URI address, Path secret, Set<Type> types) {
    calls = new WebhookCalls(address, SecretFile.read(secret));
    this.types = Set.copyOf(types);
  }

  @Override
  public CompletableFuture<Boolean> mayJoin(String user, String room) {
    return allows(Type.JOIN, user, true, () -> about(Type.JOIN, user).put("room", room));
  }

  @Override
  public CompletableFuture<Boolean> mayList(String user, String room, boolean isMember) {
    return allows(
        Type.LIST,
        user,
        isMember,
        () -> about(Type.LIST, user).put("room", room).put("member", isMember));
  }

  @Override
  public CompletableFuture<Boolean> mayWatch(String user, String other) {
    return allows(Type.WATCH, user, true, () -> about(Type.WATCH, user).put("other", other));
  }

  @Override
  public CompletableFuture<Boolean> mayEdit(String user, Event.Published<Post> post) {
    return mayChange(Type.EDIT, user, post);
  }

  @Override
  public CompletableFuture<Boolean> mayDelete(String user, Event.Published<Post> post) {
    return mayChange(Type.DELETE, user, post);
  }

  private CompletableFuture<Boolean> mayChange(Type type, String user, Event.Published<Post> post) {
    return allows(
        type,
        user,
        post.message().author().equals(user),
        () ->
            about(type, user)
                .put("room", post.topic())
                .putJson("post", WebhookBatches.objectOf(post).toString()));
  }

  @Override
  public CompletableFuture<Boolean> checkSignal(String user, String room, String data) {
    return types.contains(Type.SIGNAL)
        ? allows(
            Type.SIGNAL,
            user,
            true,
            () -> about(Type.SIGNAL, user).put("room", room).putJson("data", data))
        : Hooks.super.checkSignal(user, room, data);
  }

  @Override
  public CompletableFuture<Ruling> checkPost(String room, Post post) {
    if (!types.contains(Type.POST)) {
      return completedFuture(Ruling.ALLOWED);
    }
    JsonObject event = about(Type.POST, post.author()).put("room", room).put("text", post.text());
    return check(post.author(), post.data() == null ? event : event.putJson("data", post.data()));
  }

  @Override
  public Optional<Exporter<Post>> exporter() {
    return types.contains(Type.EXPORT) ? Optional.of(new WebhookBatches(calls)) : Optional.empty();
  }

  @Override
  public Optional<Missed.Notifier> notifier() {
    return types.contains(Type.MISSED) ? Optional.of(new WebhookBatches(calls)) : Optional.empty();
  }

  private CompletableFuture<Boolean> allows(
      Type type, String user, boolean byDefault, Supplier<JsonObject> event) {
    return types.contains(type)
        ? check(user, event.get()).thenApply(Ruling::isAllowed)
        : completedFuture(byDefault);
  }

  private CompletableFuture<Ruling> check(String user, JsonObject event) {
    CompletableFuture<byte[]> answer =
        openChecks.tryTake(user, 1)
            ? calls.post(event, TO_CHECK).whenComplete((_, _) -> openChecks.release(user, 1))
            : CompletableFuture.failedFuture(
                new RejectedExecutionException(
                    "Its user has its share of the " + MOST_OPEN_CHECKS + " open checks"));
    return answer
        .thenApply(Webhooks::rulingIn)
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                warn(failure);
              }
            });
  }

  /** Nothing but a plain yes allows anything. */
  private static Ruling rulingIn(byte[] body) {
    JsonNode answer = JsonMapper.shared().readTree(body);
    if (!answer.path("allow").isBoolean()) {
      throw new IllegalArgumentException("A check's answer needs \"allow\": true or false");
    }
    String reason = answer.path("reason").isString() ? answer.path("reason").stringValue() : null;
    return answer.path("allow").booleanValue()
        ? Ruling.ALLOWED
        : new Ruling(false, reason != null && Inbound.isUnicode(reason) ? reason : null);
  }

  private void warn(Throwable failure) {
    long now = System.nanoTime();
    long last = warnedAt.get();
    if (now - last >= BETWEEN_WARNINGS && warnedAt.compareAndSet(last, now)) {
      Throwable cause = failure.getCause() == null ? failure : failure.getCause();
      LOG.warn(
          "A check by the webhook has failed, so its request is refused as unavailable: {}",
          cause.toString());
    }
  }

  private static JsonObject about(Type type, String user) {
    return typed(type).put("user", user);
  }

  private static JsonObject typed(Type type) {
    return new JsonObject().put("type", type.name().toLowerCase(Locale.ROOT));
  }
}
