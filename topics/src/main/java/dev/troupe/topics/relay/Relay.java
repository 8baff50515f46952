package dev.troupe.topics.relay;

import dev.troupe.process.NodeId;
import dev.troupe.process.Reason;
import dev.troupe.process.WorkClass;
import dev.troupe.process.schedule.WorkDate;
import dev.troupe.topics.Event;
import dev.troupe.topics.Position;
import dev.troupe.topics.Update;
import dev.troupe.topics.time.TopicTiming;
import dev.troupe.topics.wire.Link;
import dev.troupe.topics.wire.TopicAnswer;
import dev.troupe.topics.wire.TopicEntry;
import dev.troupe.topics.wire.TopicMessage;
import dev.troupe.topics.wire.TopicQuestion;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongFieldUpdater;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One topic on one subscribing node. All its methods are for its own steps, unless they say
 * otherwise.
 */
final class Relay extends Upstream {
  /** See {@link #readAhead}. */
  static final int DEPTHS = 5;

  /** The misses of more subscribers overlap in their own fan-out. */
  private static final int READ_AHEAD_IN_A_ROUND = 4;

  /** So many subscribers get a frame before the node's other work gets a turn. */
  private static final int SLICE = 256;

  /** The turns of so few subscribers' readers are likely to run where their relay does. */
  private static final int SERVED_BY_ONE_CORE = 16;

  /** Queued frames are measured in deliveries. This is about a quarter of a second of them. */
  private static final long MOST_QUEUED = 1_000_000;

  private static final int COST_OF_A_FRAME = 1000;
  private static final int BYTES_A_DELIVERY = 16;

  /** A subscriber that comes back at once, as after a restart, finds the relay still attached. */
  private static final long LINGER = Duration.ofSeconds(2).toNanos();

  private static final long BETWEEN_LOOKS_AT_LAGGARDS = Duration.ofMillis(10).toNanos();
  private static final long BETWEEN_ASKS_DURING_A_COPY = Duration.ofMillis(20).toNanos();

  /** A page is handed out in slices of about so many messages. */
  private static final int MESSAGES_A_SLICE = 16 * SLICE;

  private static final long TAIL_LASTS = Duration.ofSeconds(3).toNanos();

  /** All tails of a node may take this part of what its mailboxes may. */
  private static final int SHARE_OF_TAILS = 16;

  /** Looking an entity up costs about as much as entrusting so many requests to its node. */
  private static final int MOST_ENTRUSTED = 16;

  private static final int MOST_ABSENTEES_LISTED = 10_000;
  private static final RelaySubscriber[] NOBODY = {};
  private static final AtomicLongFieldUpdater<Relay> QUEUED =
      AtomicLongFieldUpdater.newUpdater(Relay.class, "queued");

  private RelaySubscriber[] subscribers = NOBODY;
  private int size;

  /** Where the last frame or head whose fan-out has begun stands. */
  private long epoch = TopicMessage.Attach.NO_EPOCH;

  private long offset;
  private Update.@Nullable Succession succession;

  /** Whether some subscriber must be told the next head, even if that has not moved. */
  private boolean headIsOwed = true;

  private boolean lingering;

  /** Any thread counts, and may lose a count. */
  private byte entrusted;

  private volatile boolean paused;
  private volatile long queued;
  private @Nullable Fetches fetches;
  private @Nullable Absentees absentees;

  /** Null unless readers of a recovery have fetched lately, under the present attachment. */
  private @Nullable RelayTail tail;

  /** The subscribers that get nothing until their mailboxes have room. Null if there are none. */
  private @Nullable Queue<RelaySubscriber> laggards;

  /** For each reader whose fetch waits for its turn, whether it still does. Null if none does. */
  private @Nullable List<BooleanSupplier> comingFetches;

  Relay(RelayKind kind, String id, int slot) {
    super(kind, id, slot);
  }

  void add(RelaySubscriber subscriber) {
    if (subscriber.join(this, size)) {
      if (size == subscribers.length) {
        subscribers = Arrays.copyOf(subscribers, size + 1 + size / 2);
      }
      subscribers[size++] = subscriber;
      kind.table.subscribers.increment();
      tellOnceConfirmed(subscriber);
    }
    retireIfUnused();
  }

  /**
   * The last takes its place. No step runs in the middle of a fan-out, so nobody is passed over.
   */
  void remove(RelaySubscriber subscriber, int index) {
    assert subscribers[index] == subscriber;
    subscribers[index] = subscribers[--size];
    subscribers[index].setIndex(index);
    Arrays.fill(subscribers, size, size + 1, null);
    if (size < subscribers.length / 4) {
      subscribers = Arrays.copyOf(subscribers, 2 * size);
    }
    kind.table.subscribers.decrement();
    retireIfUnused();
  }

  /**
   * For one that has a new reader. A head that is not confirmed makes that ask the owner itself.
   */
  void tellOnceConfirmed(RelaySubscriber subscriber) {
    if (isFed()) {
      subscriber.onHeadComing();
      confirm(_ -> subscriber.tellAgain());
    } else {
      subscriber.tellAgain();
    }
  }

  /** The subscriber has been passed over for {@code silentFor} nanoseconds. */
  void tellWhereItStands(RelaySubscriber subscriber, long silentFor) {
    var delivery = new RelayDelivery(kind.engine);
    if (suspension() instanceof Reason reason) {
      subscriber.onSuspended(new Event.Suspended<>(id, reason), delivery);
    } else if (isAttached()) {
      subscriber.onOwnHead(head(silentFor), delivery);
    } else {
      headIsOwed = true;
    }
  }

  /** See {@link Fetches#add}. */
  void fetch(Position after, PageWaiter waiter, boolean needsNews) {
    fetches = fetches != null ? fetches : new Fetches();
    if (waiter instanceof HeadRequest request) {
      request.attachment = attachment();
    }
    boolean isTooLate = needsNews || waiter.hasAskedAfter(fetches.openedAt());
    fetches.add(after, waiter, WorkClass.current() == WorkClass.LIVE, isTooLate);
    if (suspension() != null) {
      waiter.onDelayed(new Update.Delayed<>(id), new RelayDelivery(kind.engine));
    }
    sendFetch();
  }

  /**
   * The same for one of a crowd. What it lacks may be here, and is as good as a repeated head. So a
   * reader that {@code awaitsOwner} gets it only once the owner's node has confirmed that.
   */
  void catchUp(Position after, PageWaiter reader, boolean awaitsOwner) {
    if (!hasAllAfter(after) || (!awaitsOwner && after.offset() == offset)) {
      fetch(after, reader, false);
    } else if (!awaitsOwner) {
      sendTail(after, reader);
    } else {
      confirm(
          isConfirmed -> {
            if (isConfirmed && hasAllAfter(after)) {
              sendTail(after, reader);
            } else {
              kind.fetch(id, after, reader, false);
            }
          });
    }
  }

  private boolean hasAllAfter(Position asked) {
    return isFed() && tail().hasAllAfter(asked);
  }

  private void sendTail(Position after, PageWaiter reader) {
    NodeId owner = Objects.requireNonNull(link()).node();
    var delivery = new RelayDelivery(kind.engine);
    reader.onPage(new FetchedPage(kind, id, owner, after, tail().after(after)), delivery);
    delivery.finish();
  }

  /** Stays attached until then, so that it can tell that fetch of a cut without a new search. */
  void expectFetch(BooleanSupplier isStillComing) {
    if (comingFetches == null) {
      comingFetches = new ArrayList<>(1);
      after(LINGER, this::lookAtComingFetches);
    }
    comingFetches.add(isStillComing);
  }

  /** From any thread. The last subscriber may be moving down to a free place, so it goes first. */
  void onLapse() {
    RelaySubscriber[] all = subscribers;
    var suspended = new Event.Suspended<>(id, Reason.TIMEOUT);
    var delivery = new RelayDelivery(kind.engine);
    for (int index = all.length - 1; index >= 0; index--) {
      if (all[index] instanceof CheckedSubscriber plain) {
        plain.takeLiveBack(suspended, delivery);
      }
    }
    delivery.finish();
  }

  void onCaughtUp() {
    inSlices(subscriberList(), (subscriber, _) -> subscriber.onCaughtUp());
  }

  void onLagging(RelaySubscriber subscriber) {
    if (laggards == null) {
      laggards = new ArrayDeque<>();
      after(BETWEEN_LOOKS_AT_LAGGARDS, this::lookAtLaggards);
    }
    laggards.add(subscriber);
  }

  void onAbsent(String name) {
    if (absentees == null) {
      absentees = new Absentees();
      after(Absentees.REMEMBERED_FOR, this::expireAbsentees);
    }
    absentees.add(name, kind.engine.nanoTime());
  }

  TopicAnswer.Listed listSubscribers(TopicQuestion.ListSubscribers question) {
    Stream<String> names =
        Arrays.stream(subscribers, 0, size).map(RelaySubscriber::name).filter(Objects::nonNull);
    if (question.sought().isEmpty()) {
      names = names.limit(question.limit());
    }
    List<String> read = names.toList();
    Absentees away =
        absentees != null && absentees.expire(kind.engine.nanoTime()) ? absentees : null;
    return new TopicAnswer.Listed(
        size,
        read.stream().limit(question.limit()).toList(),
        read.stream().filter(question.sought()::contains).toList(),
        away != null ? away.names(MOST_ABSENTEES_LISTED) : List.of(),
        away != null ? away.overdue(MOST_ABSENTEES_LISTED) : List.of(),
        kind.links.areSettled());
  }

  /**
   * From the thread that has the frame. If too many are queued, it asks the owner to leave some
   * out.
   *
   * @param round if not null, the caller never hands the frame out itself
   */
  void onFrame(long number, TopicEntry entry, int date, @Nullable FrameRound round) {
    long cost = isIdle() ? 0 : COST_OF_A_FRAME + size + entry.weight() / BYTES_A_DELIVERY;
    boolean full = cost > 0 && QUEUED.addAndGet(this, cost) > MOST_QUEUED;
    var step = new FrameStep(number, entry, cost, date);
    if (round == null) {
      execute(step);
    } else if (enqueue(step)) {
      round.add(this, step);
    }
    if (full && !paused && link() instanceof Link owner) {
      paused = true;
      owner.send(new TopicMessage.Pause(name(), number));
      execute(() -> resume(number));
    }
  }

  /** Brings into the cache what lies so many references away, for the first few subscribers. */
  int readAhead(int depth) {
    int sum = depth == 0 ? (int) (attachment() + offset) : subscribers.length;
    for (int index = 0; depth > 1 && index < Math.min(size, READ_AHEAD_IN_A_ROUND); index++) {
      RelaySubscriber subscriber = subscribers[index];
      sum +=
          switch (depth) {
            case 2 -> subscriber.isLagging() ? 1 : 0;
            case 3 -> subscriber.readAhead();
            default -> subscriber.readRowsAhead(true);
          };
    }
    return sum;
  }

  /** See {@link RelayKind#wayForARequest}. Any thread, since a wrong answer only costs time. */
  @Nullable NodeId wayForARequest() {
    if (entrusted < MOST_ENTRUSTED
        && isAttached()
        && suspension() == null
        && link() instanceof Link owner
        && !owner.node().equals(kind.engine.id())) {
      entrusted++;
      return owner.node();
    }
    return null;
  }

  void onMessage(TopicMessage.ToRelay message) {
    if (isCurrent(message.attachment())) {
      switch (message) {
        case TopicMessage.Head head -> onHead(head);
        case TopicMessage.Page page -> onPage(page);
        case TopicMessage.NotYet _ -> onNotYet();
        case TopicMessage.Paused notice -> onSilence(notice.nanosAgo());
        case TopicMessage.Probe probe -> onProbe(probe);
        case TopicMessage.Ended ended -> onEnded(ended);
      }
    }
  }

  @Override
  boolean hasCrowd() {
    return size >= SLICE;
  }

  /** A forwarder's readers may still be live from an earlier forwarder. */
  @Override
  boolean mayHaveLiveReaders() {
    return fetches != null
        || !subscriberList().stream().allMatch(CheckedSubscriber.class::isInstance);
  }

  @Override
  long lastEpoch() {
    return epoch;
  }

  @Override
  void onDetached() {
    dropTail();
    if (fetches != null) {
      fetches.reopen();
    }
  }

  @Override
  void onSuspended(Reason reason) {
    headIsOwed = true;
    var suspended = new Event.Suspended<>(id, reason);
    inSlices(
        subscriberList(), (subscriber, delivery) -> subscriber.onSuspended(suspended, delivery));
    if (fetches != null) {
      var delayed = new Update.Delayed<>(id);
      // A fetch that is open on a silent link will not be answered either.
      List<PageWaiter> waiters = fetches.waiters(reason == Reason.NO_CONNECTION);
      inSlices(waiters, (waiter, delivery) -> waiter.onDelayed(delayed, delivery));
    }
  }

  @Override
  void onStillSearching() {
    if (fetches != null) {
      fetches.dropThoseGone();
      sendFetch();
    }
  }

  private Update.Head<Object> head(long silentFor) {
    long millis = TimeUnit.NANOSECONDS.toMillis(silentFor);
    return new Update.Head<>(
        id, new Position(epoch, offset), succession, millis, kind.engine.id(), confirmedAt());
  }

  private void onHead(TopicMessage.Head message) {
    Position head = message.position();
    boolean hasMoved = head.epoch() != epoch || head.offset() != offset;
    boolean news = headIsOwed || hasMoved;
    long silentFor = silentFor();
    // Readers that have missed messages, and believe that they are live, cannot wait for a
    // recovery.
    int date = hasMoved && suspension() == null ? dateOfSilence() : WorkDate.NONE;
    WorkClass usual = onAttached();
    WorkClass workClass =
        date != WorkDate.NONE && usual != WorkClass.LIVE ? WorkClass.SIGNAL : usual;
    headIsOwed = false;
    epoch = head.epoch();
    offset = head.offset();
    succession = message.succession();
    if (tail != null && !tail.end().equals(head)) {
      tail.restartAt(head);
    }
    if (fetches != null) {
      fetches.onHead(
          attachment(), new HeadRequest.Reply(head, Objects.requireNonNull(link()).node()));
    }
    if (news && size > 0) {
      Update.Head<Object> update = head(silentFor);
      workClass.run(
          () ->
              inSlices(
                  subscriberList(),
                  SLICE,
                  date,
                  (each, delivery) -> each.onHead(update, delivery)));
    }
    sendFetch();
  }

  private void onProbe(TopicMessage.Probe probe) {
    Link owner = Objects.requireNonNull(link());
    var answer = new TopicMessage.Probed(name(), probe.attachment(), size);
    kind.afterReadersMail(() -> owner.send(answer));
  }

  private void onPage(TopicMessage.Page answer) {
    if (fetches != null) {
      NodeId owner = Objects.requireNonNull(link()).node();
      for (Fetches.Served served :
          fetches.takeServedBy(asked -> new FetchedPage(kind, id, owner, asked, answer))) {
        if (tail != null) {
          tail.onPage(served.page());
        }
        deliver(served.page(), served.group());
      }
      sendFetch();
    }
  }

  /** The others are served meanwhile. Who has to wait long is told, as in any slow move. */
  private void onNotYet() {
    Fetches all = fetches;
    if (all == null || !(all.putOffOpen() instanceof Fetches.Group group)) {
      return;
    }
    long now = kind.engine.nanoTime();
    group.waiters.removeIf(PageWaiter::isGone);
    if (group.putOffSince == null) {
      group.putOffSince = now;
    } else if (now - group.putOffSince >= TopicTiming.SUSPEND_AFTER) {
      group.putOffSince = now;
      var delayed = new Update.Delayed<>(id);
      inSlices(group.waiters, (waiter, delivery) -> waiter.onDelayed(delayed, delivery));
    }
    if (all.isOnlyOnePutOff()) {
      after(
          BETWEEN_ASKS_DURING_A_COPY,
          () -> {
            all.resume();
            sendFetch();
          });
    }
    sendFetch();
  }

  private void deliver(FetchedPage page, Fetches.Group group) {
    int slice = Math.clamp(MESSAGES_A_SLICE / (1 + page.entries().size()), 1, SLICE);
    group
        .workClass()
        .run(
            () ->
                inSlices(
                    group.waiters,
                    slice,
                    WorkDate.NONE,
                    (waiter, delivery) -> waiter.onPage(page, delivery)));
  }

  private void sendFetch() {
    if (fetches != null && fetches.isEmpty()) {
      fetches = null;
      retireIfUnused();
    } else if (fetches != null
        && isAttached()
        && fetches.openNext(kind.engine.nanoTime()) instanceof Fetches.Group next) {
      int bytes = next.enoughBytes();
      Objects.requireNonNull(link())
          .send(new TopicMessage.Fetch(name(), attachment(), next.after, next.isUrgent, bytes));
    }
  }

  /** The frames that were queued have been handed out. */
  private void resume(long number) {
    if (isCurrent(number)) {
      Objects.requireNonNull(link()).send(new TopicMessage.Attach(name(), number, epoch));
    }
    paused = false;
  }

  private RelayTail tail() {
    if (tail == null) {
      long most = kind.engine.mailboxBudgetBytes() / SHARE_OF_TAILS;
      tail = new RelayTail(new Position(epoch, offset), kind.table.bytesOfTails, most);
      lookAt(tail);
    }
    return tail;
  }

  private void lookAt(RelayTail kept) {
    if (tail == kept && kept.staysOn()) {
      after(TAIL_LASTS, () -> lookAt(kept));
    } else if (tail == kept) {
      dropTail();
    }
  }

  private void dropTail() {
    if (tail != null) {
      tail.restartAt(tail.end());
      tail = null;
    }
  }

  private void lookAtLaggards() {
    Queue<RelaySubscriber> earlier = Objects.requireNonNull(laggards);
    laggards = null;
    inSlices(List.copyOf(earlier), RelaySubscriber::lookForRoom);
  }

  private void lookAtComingFetches() {
    Objects.requireNonNull(comingFetches).removeIf(isStillComing -> !isStillComing.getAsBoolean());
    if (comingFetches.isEmpty()) {
      comingFetches = null;
      retireIfUnused();
    } else {
      after(LINGER, this::lookAtComingFetches);
    }
  }

  private void expireAbsentees() {
    if (Objects.requireNonNull(absentees).expire(kind.engine.nanoTime())) {
      after(Absentees.REMEMBERED_FOR, this::expireAbsentees);
    } else {
      absentees = null;
      retireIfUnused();
    }
  }

  /** If so, the step that suspends the subscribers is waiting. */
  private boolean hasLostItsLink() {
    return link() instanceof Link owner && !owner.isOpen();
  }

  private boolean isUnused() {
    return size == 0 && fetches == null && absentees == null && comingFetches == null;
  }

  private void retireIfUnused() {
    if (isUnused() && !lingering) {
      lingering = true;
      after(LINGER, this::onLingered);
    }
  }

  private void onLingered() {
    lingering = false;
    if (isUnused()) {
      dropTail();
      retire();
      kind.onRetired(this);
    }
  }

  private List<RelaySubscriber> subscriberList() {
    return Arrays.asList(subscribers).subList(0, size);
  }

  /** Acts on each of a list, before any other step runs. */
  private <T> void inSlices(List<T> all, BiConsumer<T, RelayDelivery> action) {
    inSlices(all, SLICE, dateOfStep(), action);
  }

  private <T> void inSlices(List<T> all, int slice, int date, BiConsumer<T, RelayDelivery> action) {
    var delivery = new RelayDelivery(kind.engine, date);
    Iterator<T> rest = all.iterator();
    boolean isLive = WorkClass.current() == WorkClass.LIVE;
    var step =
        new Step(date) {
          @Override
          boolean run() {
            for (int count = 0; count < slice && rest.hasNext(); count++) {
              action.accept(rest.next(), delivery);
            }
            delivery.finish();
            return !rest.hasNext();
          }

          @Override
          boolean isAfterAFault() {
            return !isLive || hasLostItsLink();
          }
        };
    if (!step.run()) {
      continueWith(step);
    }
  }

  /** The fan-out of one frame. It is the hot path, and so does without {@link #inSlices}. */
  private final class FrameStep extends Step {
    private final long number;
    private final TopicEntry entry;
    private final long cost;
    private final RelayDelivery delivery;
    private int done;

    @SuppressWarnings("UnusedVariable") // It keeps the reads from being compiled away.
    private int read;

    FrameStep(long number, TopicEntry entry, long cost, int date) {
      super(date);
      delivery = new RelayDelivery(kind.engine, date);
      this.number = number;
      this.entry = entry;
      this.cost = cost;
    }

    @Override
    boolean run() {
      // A frame would make its readers live, and no second suspension would follow.
      if (isCurrent(number) && isAttached() && suspension() == null) {
        entry.placeAfter(epoch, offset);
        assert done > 0 || entry.position().equals(new Position(epoch, offset + 1))
            : "a head follows whatever is left out";
        offset = entry.position().offset();
        if (tail != null && done == 0) {
          tail.onFrame(entry);
        }
        int end = Math.min(size, done + SLICE);
        // Each send waits for its cache misses. Here those of all the subscribers overlap.
        for (int ahead = done; ahead < end; ahead++) {
          read += subscribers[ahead].readAhead();
        }
        for (int ahead = done; ahead < end; ahead++) {
          read += subscribers[ahead].readRowsAhead(size <= SERVED_BY_ONE_CORE);
        }
        for (; done < end; done++) {
          subscribers[done].onEntry(entry, delivery);
        }
        delivery.finish();
        if (done < size) {
          return false;
        }
      }
      if (cost > 0) {
        QUEUED.addAndGet(Relay.this, -cost);
      }
      return true;
    }

    @Override
    boolean isAfterAFault() {
      return hasLostItsLink();
    }
  }
}
