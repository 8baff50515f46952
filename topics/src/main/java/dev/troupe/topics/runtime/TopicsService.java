package dev.troupe.topics.runtime;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.cluster.stream.Streams;
import dev.troupe.cluster.view.View;
import dev.troupe.log.Saved;
import dev.troupe.log.runtime.DurableKind;
import dev.troupe.log.runtime.LogService;
import dev.troupe.log.wire.KeptLimits;
import dev.troupe.names.KeepAlive;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.resource.Resources;
import dev.troupe.process.Behavior;
import dev.troupe.process.Bytes;
import dev.troupe.process.HeapShare;
import dev.troupe.process.schedule.Backlog;
import dev.troupe.process.spi.DeliveryEngine;
import dev.troupe.topics.AdmissionControl;
import dev.troupe.topics.Durability;
import dev.troupe.topics.EntityTopics;
import dev.troupe.topics.Exporter;
import dev.troupe.topics.Gatekeeper;
import dev.troupe.topics.Lateness;
import dev.troupe.topics.Numbering;
import dev.troupe.topics.PubSub;
import dev.troupe.topics.Publisher;
import dev.troupe.topics.Retention;
import dev.troupe.topics.Revision;
import dev.troupe.topics.Topics;
import dev.troupe.topics.admission.NodeAdmission;
import dev.troupe.topics.admission.OwnerAdmission;
import dev.troupe.topics.log.KeyFile;
import dev.troupe.topics.log.LogStore;
import dev.troupe.topics.owner.OwnedKind;
import dev.troupe.topics.owner.OwnedTopic;
import dev.troupe.topics.owner.ReadBudget;
import dev.troupe.topics.owner.StoredKeysPool;
import dev.troupe.topics.owner.StuckExport;
import dev.troupe.topics.owner.TopicFlow;
import dev.troupe.topics.owner.WriteBudget;
import dev.troupe.topics.relay.HeadRequest;
import dev.troupe.topics.relay.RelayKind;
import dev.troupe.topics.relay.RelayTable;
import dev.troupe.topics.submit.Limit;
import dev.troupe.topics.submit.Submissions;
import dev.troupe.topics.time.TopicTiming;
import dev.troupe.topics.wire.TopicLinks;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One node's topics. Thread-safe. */
public final class TopicsService implements PubSub, AutoCloseable {
  /**
   * Figures for metrics.
   *
   * @param owned topics that this node owns
   * @param sealed logs that it keeps for their next owners
   * @param submissions requests to publish that await their receipts
   * @param refused such requests that have been refused for overload so far
   * @param logBytes the memory outside the heap that retained messages have taken at their peak
   */
  public record Counts(
      int owned,
      int sealed,
      int relays,
      long subscribers,
      int submissions,
      long requestedBytes,
      long refused,
      long logBytes) {}

  private static final long BETWEEN_SWEEPS = Duration.ofSeconds(10).toNanos();

  private static final long BETWEEN_REPORTS = Duration.ofSeconds(2).toNanos();

  /** The entity of a plain topic keeps nothing, so it need not run while nobody publishes. */
  private static final KeepAliveOptions PLAIN =
      KeepAliveOptions.DEFAULT.withIdleTimeout(Duration.ofMinutes(1));

  private final OwnedKind.Parts parts;
  private final Resources names;
  private final Supplier<LogService> logs;
  private final RelayTable relays;
  private final SharedSurveys surveys;
  private final NodeAdmission door;
  private final OpenRequests requests = new OpenRequests();
  private final Map<String, LocalKind> kinds = new ConcurrentHashMap<>();
  private final List<Consumer<List<StuckExport>>> exportWatchers = new CopyOnWriteArrayList<>();
  private final Map<String, Reexport.Source> exported = new ConcurrentHashMap<>();
  private final AtomicBoolean isExporting = new AtomicBoolean();
  private volatile LongUnaryOperator dates;

  /**
   * Takes the topics' channel, before the node goes on the network.
   *
   * @param logs is asked only for a durable kind
   * @param random gives numbers that nobody can guess, from any thread
   * @param timeOfDay gives the milliseconds since 1970
   */
  public TopicsService(
      DeliveryEngine engine,
      Streams streams,
      Supplier<Optional<View>> view,
      Codec codec,
      Resources names,
      Supplier<LogService> logs,
      Retention retention,
      LongSupplier random,
      LongSupplier timeOfDay) {
    this.names = names;
    this.logs = logs;
    dates = _ -> timeOfDay.getAsLong();
    var links =
        new TopicLinks(
            engine,
            codec.register(PlainEntity.Publish.class, Revision.class),
            view,
            names::isReviving,
            timeOfDay.getAsLong());
    var submissions = new Submissions(engine, links);
    door = new NodeAdmission(engine, links, submissions);
    parts =
        new OwnedKind.Parts(
            engine,
            codec,
            links,
            new LogStore(retention, engine.clock()),
            new ReadBudget(engine, engine.mailboxBudgetBytes() / 4),
            new WriteBudget(engine, HeapShare.DURABLE_WRITES.bytes()),
            new StoredKeysPool(engine, HeapShare.STORED_KEYS.bytes()),
            new OwnerAdmission(engine.nanoTime()),
            submissions,
            random,
            nanos -> dates.applyAsLong(nanos));
    relays = new RelayTable(engine);
    surveys = new SharedSurveys(engine);
    links.serve(
        streams,
        new Dispatcher(kinds, relays, submissions, door, links, new OwedLists(engine), names));
    names.onReviving(links.searches()::onReviving);
    names.onDrain(links::announceDrain);
  }

  /** Has messages dated by most members' clocks, and not by this node's alone. */
  public void dateBy(LogService agreeing) {
    dates = agreeing::millisAt;
    parts.links().time().takePeaksFrom(agreeing::peakMillis);
  }

  /**
   * Keeps the older retry keys that the heap has no room for in this file, until the result is
   * closed.
   */
  public AutoCloseable spillKeysInto(Path path, String threadName) {
    var thread =
        new ThreadPoolExecutor(
            0,
            1,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(), // Each index has a search and a shedding here at most.
            Thread.ofPlatform().name(threadName).daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());
    var file = new KeyFile(path, thread);
    parts.storedKeys().spillInto(file);
    return () -> {
      thread.execute(file::close); // The disk may hang.
      thread.shutdown();
    };
  }

  /** The memory of the topics that this node owns. */
  public LogStore store() {
    return parts.store();
  }

  @Override
  public AdmissionControl admission() {
    return door;
  }

  @Override
  public Lateness lateness() {
    return relays.lateness;
  }

  /** Takes a look at the workers' queues, from one thread that is no worker. */
  public void onLook(Backlog.Oldest oldest) {
    relays.onLook(oldest, parts.links().unreadFromAll());
  }

  /** See {@link NodeAdmission#probeThrough}. */
  public Runnable admitByTheWaitOf(Executor loops) {
    return door.probeThrough(loops);
  }

  @Override
  public <E> Topics<E> topics(String kind, Class<E> type) {
    return plain(kind, type, null);
  }

  @Override
  public <E> Topics<E> topics(String kind, Class<E> type, Gatekeeper.Factory<E> gatekeepers) {
    return plain(kind, type, Objects.requireNonNull(gatekeepers, "gatekeepers"));
  }

  private <E> Topics<E> plain(
      String kind, Class<E> type, Gatekeeper.@Nullable Factory<E> gatekeepers) {
    EntityTopics<PlainEntity.Publish, E> topics =
        entityTopics(
            kind,
            type,
            publisher -> new PlainEntity<>(publisher, type, parts.codec(), gatekeepers),
            PLAIN.withStartOnDemand());
    return new PlainTopics<>(topics, type, parts.codec(), false);
  }

  @Override
  public <M, E> EntityTopics<M, E> entityTopics(
      String kind,
      Class<E> type,
      Function<Publisher<E>, ? extends Behavior<M>> factory,
      KeepAliveOptions options,
      Numbering numbering) {
    Objects.requireNonNull(factory, "factory");
    Objects.requireNonNull(numbering, "numbering");
    return declare(
        kind,
        type,
        options,
        numbering,
        null,
        (owned, topic) -> factory.apply(owned.publisher(topic)));
  }

  @Override
  public <E> Topics<E> durableTopics(String kind, Class<E> type, Durability durability) {
    EntityTopics<PlainEntity.Publish, E> topics =
        durableTopics(
            kind,
            type,
            publisher -> new PlainEntity<>(publisher, type, parts.codec(), null),
            PLAIN,
            durability);
    return new PlainTopics<>(topics, type, parts.codec(), true);
  }

  @Override
  public <M, E> EntityTopics<M, E> durableTopics(
      String kind,
      Class<E> type,
      Function<Publisher<E>, ? extends Behavior<M>> factory,
      KeepAliveOptions options,
      Durability durability) {
    Objects.requireNonNull(factory, "factory");
    return declare(
        kind,
        type,
        options,
        durability.numbering(),
        logs.get().durableKind(kind, Bytes.class, Bytes.EMPTY, limitsOf(durability)),
        (owned, topic) -> factory.apply(owned.publisher(topic)));
  }

  @Override
  public <M, E, S> EntityTopics<M, E> durableTopics(
      String kind,
      Class<E> type,
      Class<S> stateType,
      S initial,
      BiFunction<Saved<S>, Publisher<E>, ? extends Behavior<M>> factory,
      KeepAliveOptions options,
      Durability durability) {
    Objects.requireNonNull(factory, "factory");
    DurableKind<S> stored = logs.get().durableKind(kind, stateType, initial, limitsOf(durability));
    return declare(
        kind,
        type,
        options,
        durability.numbering(),
        stored,
        (owned, topic) -> owned.withSaved(topic, stored, factory));
  }

  private <M, E> EntityTopics<M, E> declare(
      String kind,
      Class<E> type,
      KeepAliveOptions options,
      Numbering numbering,
      @Nullable DurableKind<?> stored,
      BiFunction<OwnedKind, OwnedTopic, Behavior<M>> behaviors) {
    parts.codec().register(type);
    var owned = new OwnedKind(kind, numbering, stored, parts);
    if (owned.misdeclaration() instanceof String problem) {
      throw new IllegalStateException(problem);
    }
    var local =
        new LocalKind(
            owned,
            new RelayKind(kind, type, parts.codec(), parts.engine(), parts.links(), names, relays));
    if (kinds.putIfAbsent(kind, local) != null) {
      throw new IllegalStateException("This node has declared the kind '" + kind + "' already");
    }
    try {
      KeepAlive<M> entities =
          names.<M, OwnedTopic>keepAlive(
              kind, owned, topic -> behaviors.apply(owned, topic), options);
      repeat(BETWEEN_SWEEPS, owned::sweep);
      if (stored != null) {
        logs.get().keepTopicsOf(kind);
      }
      Consumer<Exporter<Object>> exports = exporter -> export(local, type, stored, exporter);
      Summaries summaries = stored == null ? null : new Summaries(stored, type, parts);
      return new DeclaredTopics<>(
          entities,
          type,
          exports,
          () -> reexport(kind, 0),
          local.relays(),
          parts,
          requests,
          surveys,
          summaries);
    } catch (RuntimeException refused) {
      kinds.remove(kind, local);
      throw refused;
    }
  }

  /**
   * Lets offsets that begin at the time of day rise across restarts, whatever the clock says then.
   * Call it before the node goes on the network. Both are in microseconds since 1970.
   *
   * @param lastNote the greatest that {@code notes} was given in earlier starts, or 0
   * @param notes is called from any thread, and must not block
   */
  public void keepTime(long lastNote, LongConsumer notes) {
    parts.links().time().keep(lastNote, notes);
  }

  /** Figures for metrics. */
  public Counts counts() {
    return new Counts(
        kinds.values().stream().mapToInt(kind -> kind.owned().ownedCount()).sum(),
        kinds.values().stream().mapToInt(kind -> kind.owned().sealedCount()).sum(),
        relays.relayCount(),
        relays.subscriberCount(),
        parts.submissions().openCount(),
        parts.admission().bytesInFlight(),
        parts.submissions().refusedCount(),
        parts.store().allocatedBytes());
  }

  /** How many requests a limit has refused on this node, wherever they were made. */
  public long refusedBy(Limit limit) {
    return parts.submissions().log().countOf(limit);
  }

  /** It visits every topic that this node owns. */
  public TopicFlow flow() {
    return kinds.values().stream()
        .map(kind -> kind.owned().flow())
        .reduce(TopicFlow.NONE, TopicFlow::plus);
  }

  /** This node's topics whose export does not get on, the longest stuck first. */
  public List<StuckExport> stuckExports() {
    return Stream.concat(
            kinds.values().stream().flatMap(kind -> kind.owned().stuckExports().stream()),
            exported.values().stream().flatMap(it -> it.hold().stuck().stream()))
        .sorted(
            Comparator.comparing(StuckExport::since).reversed().thenComparing(StuckExport::topic))
        .toList();
  }

  /**
   * Has a worker call this with the {@link #stuckExports} every few seconds, if any kind is
   * exported.
   */
  public void watchStuckExports(Consumer<List<StuckExport>> watcher) {
    exportWatchers.add(watcher);
  }

  /** For the messages of that time or later. None unless the kind has an exporter on this node. */
  public Optional<Reexport> reexport(String kind, long sinceMillis) {
    return Optional.ofNullable(exported.get(kind)).map(it -> new Reexport(it, sinceMillis));
  }

  /** Ends the requests that are still open. */
  @Override
  public void close() {
    parts.submissions().abandonAll();
    requests.close();
  }

  private void export(
      LocalKind local, Class<?> type, @Nullable DurableKind<?> stored, Exporter<Object> exporter) {
    OwnedKind owned = local.owned();
    if (stored == null) {
      throw new IllegalStateException(
          "To export the kind '%s', declare it with durableTopics".formatted(owned.kind()));
    }
    owned.export(type, exporter);
    stored.keepUnmarked();
    exported.put(
        owned.kind(),
        new Reexport.Source(
            new Summaries(stored, type, parts),
            id -> local.relays().head(id).thenApply(HeadRequest.Reply::head),
            owned::exportAgain,
            new ExportHold(owned.kind(), stored, parts.engine()::nanoTime),
            parts.engine()));
    if (!isExporting.getAndSet(true)) {
      repeat(BETWEEN_REPORTS, () -> exportWatchers.forEach(it -> it.accept(stuckExports())));
    }
    new ExportScanner(owned.kind(), stored, names, parts.engine())
        .visit((int) parts.random().getAsLong());
  }

  private static KeptLimits limitsOf(Durability durability) {
    return new KeptLimits(
        durability.age().toMillis(),
        Math.min(durability.bytes(), KeptLimits.UNLIMITED),
        TopicTiming.DURABLE_KEYS_NEEDED.toMillis(),
        !durability.isAgeStated(),
        !durability.isSizeStated(),
        false);
  }

  private void repeat(long nanos, Runnable task) {
    DeliveryEngine engine = parts.engine();
    Runnable once =
        () -> {
          task.run();
          repeat(nanos, task);
        };
    engine.clock().after(nanos, () -> engine.execute(once));
  }
}
