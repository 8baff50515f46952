package dev.troupe.topics.wire;

import dev.troupe.process.Pid;
import dev.troupe.process.schedule.BriefLock;
import dev.troupe.process.spi.DeliveryEngine;
import dev.troupe.topics.Subscription;
import java.time.Duration;
import java.util.Collection;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/**
 * Knows whether this node has subscribers of which no owner knows: those of relays that are not
 * attached, and processes that are late to subscribe. While that lasts the other nodes are told to
 * ask this one for every list of subscribers. Thread-safe.
 */
public final class OwnerSearches {
  /** Most relays attach far sooner, and cause no message. */
  private static final long BETWEEN_LOOKS = Duration.ofMillis(500).toNanos();

  /** A process that has yet to say what it subscribes to. */
  private final class Expectation implements Subscription {
    private final Pid<?> process;
    private final long since = engine.nanoTime();

    Expectation(Pid<?> process) {
      this.process = process;
    }

    @Override
    public void cancel() {
      expected.remove(this);
    }
  }

  private final DeliveryEngine engine;
  private final BooleanSupplier isReviving;
  private final Set<Expectation> expected = ConcurrentHashMap.newKeySet();
  private final Collection<Link> links;
  private final AtomicInteger open = new AtomicInteger();
  private final AtomicBoolean lookIsDue = new AtomicBoolean();

  /** It keeps what each link is told in order. */
  private final BriefLock lock = new BriefLock();

  private volatile boolean isAnnounced;

  /** Whether the last look found a process that had been expected since the one before. */
  private volatile boolean isAnyOverdue;

  OwnerSearches(DeliveryEngine engine, Collection<Link> links, BooleanSupplier isReviving) {
    this.engine = engine;
    this.isReviving = isReviving;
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

  /** How many relays are attaching. */
  public int openCount() {
    return open.get();
  }

  /** See {@link dev.troupe.topics.TopicKind#expect}. */
  public Subscription expect(Pid<?> process) {
    var expectation = new Expectation(process);
    expected.add(expectation);
    lookLater();
    return expectation;
  }

  /** Kept processes are late to start. */
  public void onReviving() {
    engine.execute(() -> lock.run(this::review));
  }

  /** Whether a process is late that may yet subscribe to any topic. */
  boolean isAnybodyLate() {
    return isAnyOverdue || isReviving.getAsBoolean();
  }

  boolean isAnyOpen() {
    return open.get() > 0 || isAnybodyLate();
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
    long now = engine.nanoTime();
    expected.removeIf(each -> !engine.isAlive(each.process));
    isAnyOverdue = expected.stream().anyMatch(each -> now - each.since >= BETWEEN_LOOKS);
    review();
  }

  private void review() {
    if (isAnnounced != isAnyOpen()) {
      isAnnounced = !isAnnounced;
      links.forEach(this::tell);
    }
    if (isAnnounced || !expected.isEmpty()) {
      lookLater();
    }
  }

  private void tell(Link link) {
    if (link instanceof StreamLink) {
      link.send(new TopicMessage.Searching(isAnnounced));
    }
  }
}
