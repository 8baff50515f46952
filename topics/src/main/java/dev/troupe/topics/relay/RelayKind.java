package dev.troupe.topics.relay;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.names.resource.Resources;
import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;
import dev.troupe.process.WorkClass;
import dev.troupe.process.schedule.Dated;
import dev.troupe.process.schedule.WorkDate;
import dev.troupe.process.spi.AnyPid;
import dev.troupe.process.spi.Caller;
import dev.troupe.process.spi.DeliveryEngine;
import dev.troupe.process.time.Alarm;
import dev.troupe.topics.Event;
import dev.troupe.topics.Feed;
import dev.troupe.topics.From;
import dev.troupe.topics.Position;
import dev.troupe.topics.Reader;
import dev.troupe.topics.Subscription;
import dev.troupe.topics.Update;
import dev.troupe.topics.reader.Cursor;
import dev.troupe.topics.time.TopicTiming;
import dev.troupe.topics.wire.TopicAnswer;
import dev.troupe.topics.wire.TopicEntry;
import dev.troupe.topics.wire.TopicLinks;
import dev.troupe.topics.wire.TopicMessage;
import dev.troupe.topics.wire.TopicName;
import dev.troupe.topics.wire.TopicQuestion;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** The relays of one kind of topic on this node. Thread-safe. */
public final class RelayKind {
  /** A node tells so many subscribers within a second, also during a recovery. */
  private static final long MOST_TOLD_LATE = 16_384L * Runtime.getRuntime().availableProcessors();

  final String name;
  final DeliveryEngine engine;
  final TopicLinks links;
  final Resources names;
  final RelayTable table;
  private final Class<?> type;
  private final Codec codec;
  private final Map<String, Relay> byId = new ConcurrentHashMap<>();

  public RelayKind(
      String name,
      Class<?> type,
      Codec codec,
      DeliveryEngine engine,
      TopicLinks links,
      Resources names,
      RelayTable table) {
    this.name = name;
    this.type = type;
    this.codec = codec;
    this.engine = engine;
    this.links = links;
    this.names = names;
    this.table = table;
  }

  public Subscription subscribe(
      String id, Pid<?> process, From from, Function<Event<Object>, ?> toMessage) {
    table.hasPlainSubscribers = true;
    return add(
        id,
        new CheckedSubscriber(local(process), new Cursor(id, from), engine.nanoTime(), toMessage));
  }

  public Feed feed(String id, Pid<?> process, Function<Update<Object>, ?> toMessage) {
    return add(id, new FeedSubscriber(local(process), toMessage));
  }

  public Reader<Object> reader(Pid<?> process, Function<Update<Object>, ?> toMessage) {
    return new ProcessReader(this, local(process), toMessage);
  }

  public Subscription expect(Pid<?> process) {
    return links.searches().expect(local(process));
  }

  /** Asks the owner for its head. */
  public CompletableFuture<HeadRequest.Reply> head(String id) {
    var request = new HeadRequest(engine, new TopicName(name, id));
    fetch(id, TopicMessage.Fetch.HEAD_ONLY, request, true);
    return request.reply();
  }

  /** The node to which a request can be entrusted, or null if its entity is to be looked up. */
  public @Nullable NodeId wayForARequest(String id) {
    return byId.get(id) instanceof Relay relay ? relay.wayForARequest() : null;
  }

  /** Tells {@code then}, on any thread, who subscribes on this node. */
  public void listSubscribers(TopicQuestion.ListSubscribers question, Consumer<TopicAnswer> then) {
    if (byId.get(question.topic().id()) instanceof Relay relay) {
      relay.execute(() -> then.accept(relay.listSubscribers(question)));
    } else {
      then.accept(TopicAnswer.Listed.nobody(links.areSettled()));
    }
  }

  /** See {@link Fetches#add}. */
  void fetch(String id, Position after, PageWaiter waiter, boolean needsNews) {
    withRelay(id, relay -> relay.fetch(after, waiter, needsNews));
  }

  /** See {@link Relay#catchUp}. */
  void catchUp(String id, Position after, PageWaiter reader, boolean awaitsOwner) {
    withRelay(id, relay -> relay.catchUp(after, reader, awaitsOwner));
  }

  /** Whether the head has all that was accepted by that time on this node's clock. */
  boolean isFresh(Update.Head<Object> head, long askedAt) {
    return engine.id().equals(head.feedNode()) && head.asOf() - askedAt >= 0;
  }

  /** See {@link Relay#expectFetch}. */
  void expectFetch(String id, BooleanSupplier isStillComing) {
    withRelay(id, relay -> relay.expectFetch(isStillComing));
  }

  /**
   * Runs a task behind the turns of the subscribers that have mail now, and of the readers that
   * those forward to. It waits for no reader that blocks, or that has more mail than a turn takes.
   */
  void afterReadersTurns(Runnable task) {
    engine.execute(WorkClass.LIVE, () -> engine.execute(() -> engine.execute(task)));
  }

  /**
   * The same for the answer to a probe. A lapsed node's readers have mail for many turns, so there
   * it waits for as long as makes a lapse. A busy topic whose readers are mostly here then slows
   * down.
   */
  void afterReadersMail(Runnable task) {
    if (table.lateness.hasLapsed()) {
      var _ = engine.clock().after(TopicTiming.LAPSE_AFTER, () -> afterReadersTurns(task));
    } else {
      afterReadersTurns(task);
    }
  }

  /**
   * Runs a task, as a signal, when a live reader whose feed was silent so long has to be told. What
   * has shown that it is behind may have stood in this node's queues, which counts too.
   *
   * @param task is given the signal's {@link WorkDate}
   */
  Alarm afterPatience(long silentMillis, IntConsumer task) {
    long used =
        TimeUnit.MILLISECONDS.toNanos(Math.max(0, silentMillis))
            + table.lateness.backlog().toNanos();
    long left = Math.max(0, TopicTiming.SUSPEND_AFTER - used);
    int date = WorkDate.of(engine.nanoTime() + left, TopicTiming.SUSPEND_AFTER);
    Dated signal = Dated.of(date, () -> task.accept(date));
    return engine.clock().after(left, () -> engine.execute(WorkClass.SIGNAL, signal));
  }

  /**
   * Whether the readers of a silent owner need not be told at once. Only a durable topic goes on in
   * its epoch. Too many readers could not be told in time, nor could any on a node that is behind.
   */
  boolean mayAwaitNextOwner() {
    return links.isDurable(name)
        && !table.lateness.isBehind()
        && table.subscriberCount() <= MOST_TOLD_LATE * links.count();
  }

  Update<Object> open(String id, TopicEntry entry) {
    return entry.open(id, type, codec);
  }

  void onRetired(Relay relay) {
    byId.remove(relay.id, relay);
    table.remove(relay.slot);
  }

  /** Returns {@code process} if it can be sent updates, and the caller is not dead. */
  @SuppressWarnings("unchecked") // The subscriber's function makes a message of its type.
  private AnyPid<Object> local(Pid<?> process) {
    if (!Caller.act(() -> engine.hasMailbox(process))) {
      throw new IllegalArgumentException(
          "%s is not a process of node %s. A process subscribes through its own node"
              .formatted(process, engine.id()));
    }
    return (AnyPid<Object>) process;
  }

  private <S extends RelaySubscriber> S add(String id, S subscriber) {
    withRelay(id, relay -> relay.add(subscriber));
    return subscriber;
  }

  /** Runs an action as a step of the topic's relay, which is made if there is none. */
  private void withRelay(String id, Consumer<Relay> action) {
    Relay relay = byId.computeIfAbsent(id, _ -> table.add(slot -> new Relay(this, id, slot)));
    relay.execute(
        () -> {
          if (relay.isRetired()) {
            withRelay(id, action);
          } else {
            relay.start();
            action.accept(relay);
          }
        });
  }
}
