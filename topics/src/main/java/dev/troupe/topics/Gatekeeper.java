package dev.troupe.topics;

import dev.troupe.process.Context;

/**
 * Decides, where a topic is kept, on each message that anybody has asked to publish there; see
 * {@link PubSub#topics(String, Class, Factory)}. It runs inside the topic's own process.
 *
 * @param <E> the type of the topic's messages
 */
@FunctionalInterface
public interface Gatekeeper<E> {
  /** Makes one for each run of a topic's process. */
  @FunctionalInterface
  interface Factory<E> {
    /** It is called when the first request has come. */
    Gatekeeper<E> make(Context<?> self, Publisher<E> topic);
  }

  /** It must pass the ticket to the topic's {@link Publisher}, now or in a callback. */
  void onRequest(E message, Ticket ticket);
}
