package dev.troupe.names;

import dev.troupe.process.Pid;
import java.util.concurrent.CompletableFuture;

/**
 * A name that processes register for themselves. It is freed when its holder dies.
 *
 * <p>A name without a holder is like a dead process: messages to it vanish, and a call or a monitor
 * gives {@link dev.troupe.process.Reason#NO_PROCESS}.
 */
public interface Name<M> extends Named<M> {
  /** The name as it was given. */
  String text();

  /**
   * Tries to give the name to a process of this node, for at most 5 s. A process may hold several
   * names. It dies with {@link dev.troupe.process.Reason#NAME_LOST} if its node loses touch with a
   * majority of the {@linkplain #replicaGroup replica group}.
   *
   * @return fails with {@link IllegalStateException} if the process dies first
   * @throws IllegalArgumentException if the process is on another node
   */
  CompletableFuture<Registration<M>> register(Pid<? super M> local);

  /** Frees the name, and tells whether {@code local} held it. The process lives on. */
  CompletableFuture<Boolean> unregister(Pid<?> local);
}
