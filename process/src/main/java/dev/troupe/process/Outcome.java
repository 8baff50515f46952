package dev.troupe.process;

/** How a call ended. */
public sealed interface Outcome<R> {
  /** The receiver replied. */
  record Replied<R>(R value) implements Outcome<R> {}

  /** There will be no reply: {@link Reason#TIMEOUT}, or why the receiver is gone. */
  record Failed<R>(Reason reason) implements Outcome<R> {}
}
