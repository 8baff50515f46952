package dev.troupe.topics.relay;

import dev.troupe.process.NodeId;
import dev.troupe.process.WorkClass;
import dev.troupe.process.schedule.Backlog;
import dev.troupe.process.schedule.BriefLock;
import dev.troupe.process.schedule.WorkDate;
import dev.troupe.process.spi.DeliveryEngine;
import dev.troupe.topics.time.TopicTiming;
import dev.troupe.topics.wire.FrameBatch;
import dev.troupe.topics.wire.Link;
import dev.troupe.topics.wire.TopicEntry;
import dev.troupe.topics.wire.TopicMessage;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * All relays of this node, by the number of their attachment. That number's low half is an index
 * here, and its high half is new for each attempt to attach. Thread-safe.
 */
public final class RelayTable {
  private final DeliveryEngine engine;
  private final TablePasses<Link, Relay> byLink;
  private final TablePasses<NodeId, Relay> byLostNode;
  private final TablePasses<Boolean, Relay> toAll;
  private final BriefLock lock = new BriefLock();
  private final AtomicInteger attempts = new AtomicInteger();
  private final Deque<Integer> freeSlots = new ArrayDeque<>();
  private volatile @Nullable Relay[] slots = new Relay[64];
  private int used;

  public final NodeLateness lateness = new NodeLateness();

  /** Whether it has ever had any. */
  volatile boolean hasPlainSubscribers;

  final LapsingReaders readers = new LapsingReaders();
  final LongAdder subscribers = new LongAdder();
  final Mailboxes mailboxes = new Mailboxes();
  final AtomicLong bytesOfTails = new AtomicLong();
  final PageBudget pages;

  /** For larger pages than that allows, to readers that have been quick so far. */
  final PageBudget pagesOfTheQuick;

  /** The same for those that have been quick with more than the buffers of a socket can hide. */
  final PageBudget pagesOfTheProven;

  final LookUpLine liveLookUps;
  final LookUpLine lookUpsOfRecovery;

  public RelayTable(DeliveryEngine engine) {
    this.engine = engine;
    byLink = passes(WorkClass.SIGNAL, Relay::link);
    byLostNode = passes(WorkClass.RECOVERY, Relay::cutOffFrom);
    toAll = passes(WorkClass.RECOVERY, _ -> true);
    liveLookUps = new LookUpLine(engine.nanoTime());
    lookUpsOfRecovery = new LookUpLine(engine.nanoTime());
    pages = new PageBudget(engine, 16);
    pagesOfTheQuick = new PageBudget(engine, 64);
    pagesOfTheProven = new PageBudget(engine, 64);
  }

  public void onFrame(long attachment, TopicEntry entry, int date) {
    if (find(attachment) instanceof Relay relay) {
      relay.onFrame(attachment, entry, date, null);
    }
  }

  public void onFrames(FrameBatch frames, int date) {
    var round = new FrameRound(engine, frames.size());
    for (int index = 0; index < frames.size(); index++) {
      round.readAhead(find(frames.attachment(index)));
    }
    for (int index = 0; index < frames.size(); index++) {
      if (find(frames.attachment(index)) instanceof Relay relay) {
        relay.onFrame(frames.attachment(index), frames.entry(index), date, round);
      }
    }
    round.start();
  }

  public void onMessage(TopicMessage.ToRelay message) {
    if (find(message.attachment()) instanceof Relay relay) {
      // The caller is the network's thread or holds the topic's lock, and these may be for a crowd.
      if (message instanceof TopicMessage.Page || message instanceof TopicMessage.Head) {
        relay.executeOnAWorker(() -> relay.onMessage(message));
      } else {
        relay.execute(() -> relay.onMessage(message));
      }
    }
  }

  /** Tells the relays that used this link, on a worker. */
  public void onEnded(Link link) {
    tellOfALoss(link, relay -> relay.onEnded(link));
  }

  /**
   * The same for a link that will probably end. That may take a second or two, so their patience
   * counts from now.
   *
   * @param isAlone whether no other is silent. Several silent nodes may be a cut
   */
  public void onLongSilence(Link link, boolean isAlone) {
    long patientUntil = engine.nanoTime() + (isAlone ? TopicTiming.AWAIT_NEXT_OWNER : 0);
    tellOfALoss(link, relay -> relay.onLongSilence(link, patientUntil));
  }

  /** Tells the relays that have lost their owner on that node, on a worker. */
  public void onOpened(Link link) {
    byLostNode.tell(link.node(), WorkDate.NONE, asAStep(WorkDate.NONE, it -> it.onOpened(link)));
  }

  /**
   * For the thread that looks at the workers' queues; see {@link NodeLateness#onLook}. It suspends
   * the subscribers and readers itself, since their relays' steps may be what is late.
   */
  public void onLook(Backlog.Oldest oldest, long unread) {
    boolean hadLapsed = lateness.hasLapsed();
    lateness.onLook(oldest, unread, engine.nanoTime());
    if (hadLapsed == lateness.hasLapsed()) {
      return;
    }
    (hadLapsed ? WorkClass.RECOVERY : WorkClass.SIGNAL).run(readers::wakeAll);
    if (!hasPlainSubscribers) {
      return;
    }
    if (hadLapsed) {
      toAll.tell(true, WorkDate.NONE, asAStep(WorkDate.NONE, Relay::onCaughtUp));
    } else {
      WorkClass.SIGNAL.run(
          () -> Arrays.stream(slots).filter(Objects::nonNull).forEach(Relay::onLapse));
    }
  }

  public int relayCount() {
    return lock.get(() -> used - freeSlots.size());
  }

  public long subscriberCount() {
    return subscribers.sum();
  }

  Relay add(IntFunction<Relay> make) {
    return lock.get(
        () -> {
          int slot = freeSlots.isEmpty() ? used++ : freeSlots.pop();
          @Nullable Relay[] roomy = slot < slots.length ? slots : Arrays.copyOf(slots, 2 * slot);
          Relay relay = make.apply(slot);
          roomy[slot] = relay;
          slots = roomy;
          return relay;
        });
  }

  void remove(int slot) {
    lock.run(
        () -> {
          slots[slot] = null;
          freeSlots.push(slot);
        });
  }

  long newAttachment(int slot) {
    return (long) attempts.incrementAndGet() << Integer.SIZE | slot;
  }

  private @Nullable Relay find(long attachment) {
    @Nullable Relay[] all = slots;
    int slot = (int) attachment;
    return slot >= 0 && slot < all.length ? all[slot] : null;
  }

  private void tellOfALoss(Link link, Consumer<Relay> step) {
    int date = WorkDate.of(engine.nanoTime(), TopicTiming.WAY_OF_A_LOST_LINK);
    byLink.tell(link, date, asAStep(date, step));
  }

  private static Consumer<Relay> asAStep(int date, Consumer<Relay> step) {
    return relay -> relay.execute(date, () -> step.accept(relay));
  }

  private <K> TablePasses<K, Relay> passes(
      WorkClass workClass, Function<Relay, @Nullable K> keyOf) {
    return new TablePasses<>(task -> engine.execute(workClass, task), () -> slots, keyOf);
  }
}
