package dev.troupe.topics.wire;

import dev.troupe.process.runtime.Engine;
import dev.troupe.process.schedule.BriefLock;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Counts this node's relays that are not attached. No owner knows of their subscribers, so while
 * that lasts the other nodes are told to ask this one for every list of subscribers. Thread-safe.
 */
public final class Searches {
  /** Most relays attach far sooner, and cause no message. */
  private static final long BETWEEN_LOOKS = Duration.ofMillis(500).toNanos();

  private final Engine engine;
  private final Collection<Link> links;
  private final AtomicInteger open = new AtomicInteger();
  private final AtomicBoolean lookIsDue = new AtomicBoolean();

  /** It keeps what each link is told in order. */
  private final BriefLock lock = new BriefLock();

  private volatile boolean isAnnounced;

  Searches(Engine engine, Collection<Link> links) {
    this.engine = engine;
    this.links = links;
  }

  /** A relay has begun to attach. */
  public void onBegun() {
    open.incrementAndGet();
    lookLater();
  }

  /** It has attached or retired. */
  public void onEnded() {
    open.decrementAndGet();
  }

  boolean isAnyOpen() {
    return open.get() > 0;
  }

  /** For a link that is among the others by now. */
  void onOpened(Link link) {
    if (isAnnounced) {
      engine.execute(() -> lock.run(() -> tell(link)));
    }
  }

  private void lookLater() {
    if (!lookIsDue.get() && lookIsDue.compareAndSet(false, true)) {
      engine.clock().after(BETWEEN_LOOKS, () -> engine.execute(() -> lock.run(this::look)));
    }
  }

  private void look() {
    lookIsDue.set(false);
    if (isAnnounced != isAnyOpen()) {
      isAnnounced = !isAnnounced;
      links.forEach(this::tell);
    }
    if (isAnnounced) {
      lookLater();
    }
  }

  private void tell(Link link) {
    if (link instanceof StreamLink) {
      link.send(new TopicMessage.Searching(isAnnounced));
    }
  }
}
