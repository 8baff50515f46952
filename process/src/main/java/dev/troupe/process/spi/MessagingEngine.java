package dev.troupe.process.spi;

import dev.troupe.process.Pid;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Does the sending for a {@link Destination}, on behalf of the calling process or thread. */
public interface MessagingEngine extends TaskEngine {
  /** See {@link Destination#send}. */
  <M> void send(Destination<M> target, M message);

  /** See {@link Destination#trySend}. */
  <M> boolean trySend(Destination<M> target, M message, int bytes);

  /** See {@link Destination#offer(Object, Duration)}. */
  <M> boolean offer(Destination<M> target, M message, Duration patience);

  /** See {@link Destination#call(Function, Duration)}. */
  <M, R> R call(Destination<M> target, Function<Pid<R>, ? extends M> request, Duration timeout);

  /** See {@link Destination#ask(Function, Duration)}. */
  <M, R> CompletableFuture<R> ask(
      Destination<M> target, Function<Pid<R>, ? extends M> request, Duration timeout);

  /** The outbox of the calling process or thread, which is made if it has none. */
  SenderOutbox outboxOfCaller();

  /** A dead pid, for a signal that has no process to name. */
  <M> AnyPid<M> nobody();
}
