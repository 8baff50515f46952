package dev.troupe.tidewire.sdk;

import org.jspecify.annotations.Nullable;

/** A request has been given up. */
public final class RequestException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String reason;
  private final boolean mayTakeEffect;

  RequestException(String reason, boolean mayTakeEffect, @Nullable String message) {
    super(
        message != null
            ? message
            : "The request " + (mayTakeEffect ? "is unconfirmed: " : "was refused: ") + reason);
    this.reason = reason;
    this.mayTakeEffect = mayTakeEffect;
  }

  /**
   * That of the last try, such as {@code forbidden}, {@code not_in_room} or {@code no_connection}.
   */
  public String reason() {
    return reason;
  }

  /** If false, the request has had no effect and will have none. */
  public boolean mayTakeEffect() {
    return mayTakeEffect;
  }
}
