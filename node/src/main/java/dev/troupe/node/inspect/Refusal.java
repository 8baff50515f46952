package dev.troupe.node.inspect;

import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** A question has no answer, or an order was not carried out. The message is for the operator. */
public final class Refusal extends RuntimeException {
  private final int status;

  /** With the HTTP status that it is to be reported under. */
  public Refusal(int status, String message) {
    super(message, null, false, false);
    this.status = status;
  }

  /** The request makes no sense. */
  public static Refusal invalid(String message) {
    return new Refusal(400, message);
  }

  /** What was asked about does not exist. */
  public static Refusal unknown(String message) {
    return new Refusal(404, message);
  }

  /** It cannot be done as things stand. */
  public static Refusal unavailable(String message) {
    return new Refusal(503, message);
  }

  /** Waits for a result, and turns a failure into a refusal. {@code late} explains a timeout. */
  public static <T> T await(CompletableFuture<T> result, Duration timeout, String late) {
    try {
      return result.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException failure) {
      throw unavailable("" + Objects.requireNonNullElse(failure.getCause(), failure).getMessage());
    } catch (TimeoutException _) {
      throw unavailable(late);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw unavailable("The node is stopping");
    }
  }

  /** Its HTTP status. */
  public int status() {
    return status;
  }
}
