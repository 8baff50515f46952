package dev.troupe.tidewire.chat;

import dev.troupe.topics.Receipt;
import java.util.Optional;

/** What a room says in a {@link Receipt.Rejected}. */
public final class Rejections {
  /** The post's check has failed or timed out, so a retry may pass. */
  public static final String UNAVAILABLE = "unavailable";

  private static final String FORBIDDEN = "forbidden";
  private static final String BECAUSE = FORBIDDEN + ": ";

  private Rejections() {}

  /** The reason that the hooks have given for it, if any. */
  public static Optional<String> reasonIn(Receipt.Rejected rejected) {
    return Optional.of(rejected.why())
        .filter(why -> why.startsWith(BECAUSE))
        .map(why -> why.substring(BECAUSE.length()));
  }

  public static String of(Ruling refusal) {
    return refusal.reason() == null ? FORBIDDEN : BECAUSE + refusal.reason();
  }
}
