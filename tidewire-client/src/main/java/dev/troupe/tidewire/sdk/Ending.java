package dev.troupe.tidewire.sdk;

import org.jspecify.annotations.Nullable;

/**
 * Why a connection has ended, or could not be made.
 *
 * @param code WebSocket's, or 0 if it was not closed
 * @param cause what the network, or the source of a URL or a token, has failed with
 */
public record Ending(String reason, int code, @Nullable Throwable cause) {
  static Ending of(String reason) {
    return new Ending(reason, 0, null);
  }
}
