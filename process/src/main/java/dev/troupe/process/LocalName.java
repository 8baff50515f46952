package dev.troupe.process;

import java.util.Optional;

/**
 * A name on this node, with at most one holder. It is free before anyone sees the holder's death.
 *
 * <p>Sending to a name without a holder throws {@link IllegalStateException}; calling or monitoring
 * it gives {@link Reason#NO_PROCESS}. A monitor binds to the holder of the moment.
 */
public interface LocalName<M> extends Recipient<M> {
  /** Gives the name to a local process. Returns false if the name is taken or the process dead. */
  boolean register(Pid<? super M> pid);

  /** Frees the name. Its holder lives on. */
  void unregister();

  /** The live holder, if any. */
  Optional<Pid<M>> whereIs();
}
