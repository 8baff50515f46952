package dev.troupe.process;

/**
 * A process written as straight-line code, which takes its messages with {@link Context#receive}
 * and ends normally when {@link #run} returns. Unlike other behaviours it holds a stack while it
 * waits, which costs about a kilobyte, and it runs no callbacks.
 */
@FunctionalInterface
public interface Script<M> extends Behavior<M> {
  /** The whole life of the process. It counts as started before this is called. */
  void run(Context<M> self) throws Exception;

  /** Gives a lambda its type: {@code spawn(Script.of(self -> ...))}. */
  static <M> Script<M> of(Script<M> script) {
    return script;
  }

  @Override
  @SuppressWarnings("FunctionalInterfaceMethodChanged") // The runtime never calls it.
  default void onMessage(Context<M> self, M message) {
    throw new IllegalStateException("A script takes its messages with receive()");
  }
}
