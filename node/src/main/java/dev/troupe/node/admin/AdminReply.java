package dev.troupe.node.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.troupe.node.inspect.Refusal;
import dev.troupe.process.Bytes;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** An answer as HTTP has it. */
record AdminReply(int status, String type, Bytes body) {
  static final int OK = 200;

  static AdminReply text(int status, String type, String text) {
    return new AdminReply(status, type, Bytes.copyOf(text.getBytes(UTF_8)));
  }

  static AdminReply json(Object value) {
    return json(OK, value);
  }

  /** What {@code work} gives, or else why it did not. */
  static AdminReply attempt(Supplier<AdminReply> work) {
    try {
      return work.get();
    } catch (RuntimeException failure) {
      return of(failure);
    }
  }

  /** Says why a request has failed. */
  static AdminReply of(Throwable failure) {
    return switch (failure) {
      case CompletionException _ when failure.getCause() instanceof Throwable cause -> of(cause);
      case Refusal refusal -> error(refusal.status(), refusal.getMessage());
      case IllegalArgumentException mistake -> error(400, mistake.getMessage());
      default -> {
        LoggerFactory.getLogger(Endpoint.class).error("An admin request has failed", failure);
        yield error(500, failure);
      }
    };
  }

  static AdminReply error(int status, @Nullable Object why) {
    return json(status, Map.of("error", String.valueOf(why)));
  }

  <T> T read(Class<T> as) {
    return Json.MAPPER.readValue(body.toArray(), as);
  }

  private static AdminReply json(int status, Object value) {
    return new AdminReply(
        status, "application/json", Bytes.copyOf(Json.MAPPER.writeValueAsBytes(value)));
  }
}
