package dev.troupe.cluster.remote;

import dev.troupe.process.message.Traced;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A message from another node, with its weight in a mailbox.
 *
 * @param message null if it cannot be read
 */
record Decoded(@Nullable Object message, int weight) {
  static final Decoded UNREADABLE = new Decoded(null, 0);

  /** Whether it is nothing but the pid of another node's process. A call checks its own reply. */
  boolean isBarePid() {
    return message != null
        && Traced.unwrap(message) instanceof RemotePid<?> pid
        && !(pid instanceof RemotePid.ForReply);
  }

  /** Only for a bare pid. */
  Decoded asUnchecked() {
    Object pid =
        new RemotePid.Unchecked<>((RemotePid<?>) Traced.unwrap(Objects.requireNonNull(message)));
    return new Decoded(message instanceof Traced it ? new Traced(pid, it.trace()) : pid, weight);
  }
}
