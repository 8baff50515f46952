package dev.troupe.topics;

import dev.troupe.names.Kept;
import dev.troupe.process.Pid;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The topic of one entity. Others ask the entity to publish, and it decides. */
public interface EntityTopic<M, E> extends Subscribable<E> {
  /** The entity, to which messages can be sent as to any kept process. */
  Kept<M> entity();

  /**
   * Sends the entity a request to publish, unless this node has too many under way. Unlike {@code
   * ask}, this needs no pid and no timer. Exactly one receipt follows, within about 3 s.
   *
   * @param key if not null, a retry is published once within 15 s, and while the first is retained.
   *     In a durable topic, within a minute
   * @param request makes the entity's message. The entity passes the ticket in it to its {@link
   *     Publisher}.
   * @param replyTo a process of this node
   * @param toMessage runs in that process
   */
  <R> void submit(
      @Nullable Key key,
      Function<Ticket, ? extends M> request,
      Pid<R> replyTo,
      Function<Receipt, ? extends R> toMessage);

  /** The same, with the receipt as a future that never fails. */
  CompletableFuture<Receipt> submit(@Nullable Key key, Function<Ticket, ? extends M> request);
}
