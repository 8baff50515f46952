package dev.troupe.cluster.remote;

import dev.troupe.process.Bytes;
import dev.troupe.process.MailboxLimit;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The messages of a start on another node. It takes two calls: the first makes a process that does
 * not run yet, and the second lets it. In between, the caller sets an ordinary link or monitor,
 * which the stream's order puts in place before the process's first step.
 */
sealed interface SpawnMessage {
  /**
   * To a node's {@link RemoteSpawner}. The process is dropped unless it is begun within the
   * timeout.
   *
   * @param argument encoded apart, so that a node without the factory or its types can still say so
   */
  record Prepare(
      String factory,
      Bytes argument,
      @Nullable Pid<?> parent,
      @Nullable MailboxLimit mailbox,
      Duration timeout,
      Pid<SpawnMessage> replyTo)
      implements SpawnMessage {}

  record Prepared(Pid<?> child, Pid<Begin> midwife) implements SpawnMessage {}

  record Begin(Pid<SpawnMessage> replyTo) implements SpawnMessage {}

  record Started() implements SpawnMessage {}

  /** For {@code loss}, see {@link dev.troupe.process.CallFailedException#isLoss()}. */
  record Failed(Reason reason, boolean loss) implements SpawnMessage {}
}
