package dev.troupe.topics;

import java.time.Duration;

/**
 * A node's door: it refuses requests before they queue anywhere, while work waits too long for the
 * node's workers or its network. Thread-safe.
 *
 * <p>Neither a hiccup nor a recovery closes it. If over twice as many requests come as in calm, it
 * closes within a fraction of a second, and admits as many as keep that wait at about 15 ms. With
 * fewer it closes only once work waits for half a second, and keeps the wait at about 125 ms, or at
 * 600 ms if it alone is slow. A node closes it too once nearly a second of its usual requests await
 * their receipts, and at least 14,000, whatever they wait for. A process that blocks or is behind
 * by itself does not count, and neither does another node as long as any answers quickly.
 */
public interface AdmissionControl {
  /**
   * Whether to take on a request. Call it once for each, where it enters the node and before it is
   * sent to any process. A refusal costs a lock and a look at the clock.
   */
  boolean admits();

  /**
   * The same, but new requests go before those that were refused lately. So retries cannot keep up
   * an overload, even if they do not wait.
   *
   * @param request a hash that is the same for each attempt of one request
   */
  boolean admits(long request);

  /**
   * How long a client that is refused now should wait: from 20 ms to 30 s, and about as long as the
   * overload has lasted. Retries that come sooner do no harm beyond what it costs to refuse them.
   */
  Duration retryAfter();

  /** Whether it has refused a request in the last second, so that work which can wait should. */
  boolean isShedding();
}
