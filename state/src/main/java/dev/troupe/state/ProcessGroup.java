package dev.troupe.state;

import dev.troupe.process.Pid;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Processes anywhere in the cluster, like a group of OTP's {@code pg}. See {@link Presence}. */
public interface ProcessGroup<M> extends Shared<Set<Pid<M>>, SharedSet.Change<Pid<M>>> {
  /** Adds a process of this node, until it leaves or dies. */
  Write join(Pid<? super M> local);

  /** Removes a process of this node. */
  Write leave(Pid<? super M> local);

  /**
   * Sends to every member that this node knows of, and completes with their number. The first
   * message waits for the members to be fetched; later ones leave at once. One sender's messages
   * stay in order. A message counts as sent when the result completes: until then, one that is sent
   * to a member in another way may overtake it, and so may the news of its sender's end. So a
   * process is held back here until then, but for 1 s at most, and not at all if such a wait has
   * run out on its node in the last 10 s. A plain thread is never held back. A message overtakes no
   * earlier one. It fails if 10,000 messages or 128 MiB are waiting already.
   */
  CompletableFuture<Integer> publish(M message);
}
