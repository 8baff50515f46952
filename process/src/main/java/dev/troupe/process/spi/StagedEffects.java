package dev.troupe.process.spi;

import java.util.Objects;

/**
 * Effects that a handler leaves for when it has returned. Unlike a {@link Pause}, its process does
 * not wait for them.
 *
 * <p>Invariant: if the handler has requested a pause too, the effects are released and the pause
 * begins in that order, and a kill lets either both happen or neither.
 */
public abstract class StagedEffects {
  /** The handler has returned. This is an effect on others, so it must be brief. */
  public abstract void release();

  /** The handler has thrown, or its process has been killed. */
  public abstract void discard();

  /** Has one of the two called after the running handler. A process can have only one staging. */
  protected final void request() {
    Objects.requireNonNull(Caller.current()).stage(this);
  }

  /** Does now what the end of the running handler would do, since that is about to wait for it. */
  public static void flush() {
    if (Caller.current() instanceof Caller caller) {
      caller.flush();
    }
  }
}
