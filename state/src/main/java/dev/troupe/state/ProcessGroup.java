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
   * message waits for the members to be fetched, and all that its process or thread sends next
   * waits behind it. Later ones leave at once. It fails if the members cannot be fetched within 5
   * s, at once if no node that has them is in reach, and if 10,000 messages or 128 MiB are waiting
   * already.
   */
  CompletableFuture<Integer> publish(M message);
}
