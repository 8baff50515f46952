package dev.troupe.node.metrics;

import static java.util.Objects.requireNonNull;

import dev.troupe.cluster.membership.MembershipStatus;
import dev.troupe.cluster.protocol.Lane;
import dev.troupe.cluster.stream.StreamEnding;
import dev.troupe.cluster.stream.StreamStatistics;
import dev.troupe.cluster.view.Versions;
import dev.troupe.cluster.view.View;
import dev.troupe.log.runtime.LogLoad;
import dev.troupe.log.runtime.LogService;
import dev.troupe.log.runtime.LogStatus;
import dev.troupe.log.store.JobPriority;
import dev.troupe.log.store.QueueLoad;
import dev.troupe.names.runtime.NamesService;
import dev.troupe.node.health.Ailment;
import dev.troupe.node.inspect.InspectedNode;
import dev.troupe.node.stall.Cause;
import dev.troupe.node.stall.QueueWatch;
import dev.troupe.node.stall.Spool;
import dev.troupe.process.spi.InspectedEngine;
import dev.troupe.state.StateMetrics;
import dev.troupe.state.service.StateService;
import dev.troupe.topics.owner.TopicFlow;
import dev.troupe.topics.runtime.TopicsService;
import dev.troupe.topics.submit.Limit;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.io.File;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;

/**
 * Each meter reads, when it is scraped, a figure that some part keeps anyway. {@code
 * docs/operations.md} tells which to watch.
 */
public final class Meters implements MeterBinder {
  private static final int EXPORTS_NAMED = 10;

  private final InspectedNode subject;

  /** A registry refers to the source of a counter only weakly. */
  private final List<DoubleSupplier> counted = new ArrayList<>();

  /** Of one node. */
  public Meters(InspectedNode subject) {
    this.subject = subject;
  }

  @Override
  public synchronized void bindTo(MeterRegistry registry) {
    if (subject.engine().observer() instanceof Timers timers) {
      timers.bindTo(registry);
    }
    processes(registry);
    subject.queues().get().forEach(queue -> queue(registry, queue));
    cluster(registry);
    subject.streams().ifPresent(streams -> streams(new Source<>(registry, streams)));
    state(new Source<>(registry, subject.state().state()::metrics));
    new Source<>(registry, subject::state).gauge("reads.in.flight", StateService::readsInFlight);
    names(registry);
    saved(new Source<>(registry, subject.log()::status));
    logs(new Source<>(registry, subject.log()::load));
    topics(new Source<>(registry, subject.topics()::counts));
    exports(registry);
    refusals(registry);
    disk(registry);
    subject.meters().bindTo(registry);
  }

  private void processes(MeterRegistry registry) {
    var engine = new Source<>(registry, subject::engine);
    engine.gauge("processes", it -> it.counts().processes());
    engine.gauge("mailbox.bytes", it -> it.counts().mailboxBytes());
    engine.counter("crashes", it -> it.counts().crashes());
    engine.counter("mailbox.overflows", it -> it.counts().overflows());
    engine.counter("restarts", (InspectedEngine it) -> it.restarts().total());
    var stalls = new Source<>(registry, subject::stalls);
    for (Cause cause : Cause.values()) {
      stalls.counter("stalls", it -> it.applyAsLong(cause), "cause", TagValues.of(cause));
    }
  }

  private void queue(MeterRegistry registry, QueueWatch queue) {
    var source = new Source<>(registry, () -> queue);
    source.gauge("queue.wait.seconds", it -> it.lastWait().toNanos() / 1e9, "queue", queue.name());
    if (queue.bytes() instanceof LongSupplier bytes) {
      source.gauge("queue.bytes", _ -> bytes.getAsLong(), "queue", queue.name());
    }
  }

  private void cluster(MeterRegistry registry) {
    var node = new Source<>(registry, () -> subject);
    node.gauge("ready", it -> it.phase().get() == InspectedNode.Phase.UP ? 1 : 0);
    node.gauge("console.blocked", _ -> Spool.isConsoleBlocked() ? 1 : 0);
    node.gauge("resting", it -> it.health().isResting() ? 1 : 0);
    node.gauge("yielding", it -> it.health().isYielding() ? 1 : 0);
    for (Ailment ailment : Ailment.values()) {
      node.gauge(
          "sick", it -> it.health().ailment() == ailment ? 1 : 0, "cause", TagValues.of(ailment));
    }
    node.gauge("members", it -> it.cluster().view().map(view -> view.members().size()).orElse(0));
    node.gauge("shards.stopped", it -> it.cluster().view().map(View::stoppedShards).orElse(0));
    node.gauge(
        "upgrade.pending",
        it ->
            it.cluster().view().filter(view -> view.version() < Versions.NEWEST).isPresent()
                ? 1
                : 0);
    node.gauge("peers.reachable", it -> it.cluster().reachable().size());
    var expiry = subject.certificateExpiry();
    if (expiry.get().isPresent()) {
      node.gauge("certificate.expiry.seconds", _ -> expiry.get().orElseThrow().getEpochSecond());
    }
    var membership = new Source<>(registry, subject.membership()::status);
    membership.gauge("view", MembershipStatus::view);
    membership.gauge("leader.known", it -> it.leader().isPresent() ? 1 : 0);
  }

  private static void streams(Source<StreamStatistics> streams) {
    streams.gauge("stream.backlog.bytes", StreamStatistics::backlogBytes);
    streams.gauge("stream.detours", it -> it.detoured().size());
    streams.counter("stream.resumptions", StreamStatistics::resumptions);
    streams.counter("stream.turned.away", StreamStatistics::turnedAway);
    for (StreamEnding.Cause cause : StreamEnding.Cause.values()) {
      streams.counter(
          "stream.endings",
          it -> it.endings().getOrDefault(cause, 0L),
          "cause",
          TagValues.of(cause));
    }
    for (Lane lane : Lane.values()) {
      String[] tag = {"lane", TagValues.of(lane)};
      streams.counter("stream.sent.bytes", it -> it.total().lane(lane).bytesSent(), tag);
      streams.counter("stream.sent.frames", it -> it.total().lane(lane).framesSent(), tag);
      streams.counter("stream.received.bytes", it -> it.total().lane(lane).bytesReceived(), tag);
    }
  }

  private void state(Source<StateMetrics> state) {
    state.counter("writes", StateMetrics::writesAcknowledged, "outcome", "acknowledged");
    state.counter("writes", StateMetrics::writesRefused, "outcome", "refused");
    state.counter("writes", StateMetrics::writesUnknown, "outcome", "unknown");
    state.gauge("writes.in.flight", StateMetrics::writesInFlight);
    state.counter("repair.bytes", StateMetrics::repairBytes);
    state.gauge("rows", StateMetrics::rows);
    state.gauge("shards.catching.up", StateMetrics::shardsCatchingUp);
    state.gauge("shards.short.of.copies", StateMetrics::shardsShortOfCopies);
    state.gauge("shards.to.hand.over", StateMetrics::shardsToHandOver);
    state.gauge(
        "disk.healthy",
        it ->
            it.diskHealthy()
                    && !subject.log().status().diskFailing()
                    && !subject.membership().status().diskFailing()
                ? 1
                : 0);
  }

  private void names(MeterRegistry registry) {
    var names =
        new Source<>(
            registry, () -> subject.names().counts().orTimeout(1, TimeUnit.SECONDS).join());
    names.gauge("names.held", NamesService.Counts::held);
    names.counter("names.lost", NamesService.Counts::lost);
    names.counter("names.undelivered", NamesService.Counts::undelivered);
    var kept = new Source<>(registry, subject::names);
    kept.gauge(
        "kept.given.up", it -> it.givenUp().stream().mapToInt(NamesService.GivenUp::count).sum());
    kept.counter("kept.escalations", NamesService::escalations);
  }

  private static void saved(Source<LogStatus> log) {
    log.counter("saved.saves", LogStatus::saves);
    log.counter("saved.failures", LogStatus::failures);
    log.gauge("saved.shards.merging", LogStatus::seatsMerging);
    log.gauge("logs.shards.out.of.reach", LogStatus::shardsOutOfReach);
    log.gauge("logs.full", it -> it.diskFull() ? 1 : 0);
  }

  private static void logs(Source<LogLoad> load) {
    for (JobPriority priority : JobPriority.values()) {
      logQueue(load, TagValues.of(priority), it -> requireNonNull(it.queues().get(priority)));
    }
    logQueue(load, "sync", LogLoad::unsynced);
    load.counter("logs.stalled.seconds", it -> seconds(it.stalled()));
    load.gauge("logs.backlog.seconds", it -> seconds(it.backlog()));
    load.counter("logs.hedges", LogLoad::hedges);
  }

  private static void logQueue(
      Source<LogLoad> load, String name, Function<LogLoad, QueueLoad> queue) {
    load.gauge("logs.queue.depth", it -> queue.apply(it).depth(), "queue", name);
    load.gauge("logs.queue.age.seconds", it -> seconds(queue.apply(it).age()), "queue", name);
  }

  private static double seconds(Duration duration) {
    return duration.toNanos() / 1e9;
  }

  private static void topics(Source<TopicsService.Counts> topics) {
    topics.gauge("topics.owned", TopicsService.Counts::owned);
    topics.gauge("topics.relays", TopicsService.Counts::relays);
    topics.gauge("topics.subscribers", TopicsService.Counts::subscribers);
    topics.gauge("topics.log.bytes", TopicsService.Counts::logBytes);
    topics.gauge("topics.requests.open", TopicsService.Counts::submissions);
    topics.gauge("topics.requests.bytes", TopicsService.Counts::requestedBytes);
    topics.counter("topics.refused", TopicsService.Counts::refused);
  }

  private void refusals(MeterRegistry registry) {
    var topics = new Source<>(registry, subject::topics);
    for (Limit limit : Limit.values()) {
      topics.counter("topics.limited", it -> it.refusedBy(limit), "limit", TagValues.of(limit));
    }
  }

  private void disk(MeterRegistry registry) {
    var folder = new Source<>(registry, subject.dataFolder()::toFile);
    folder.gauge("disk.free.bytes", File::getUsableSpace);
    folder.gauge("disk.size.bytes", File::getTotalSpace);
    var log = new Source<>(registry, subject::log);
    log.gauge("logs.disk.bytes", LogService::keptBytes);
    log.gauge("logs.disk.limit.bytes", LogService::mostKeptBytes);
  }

  /** Only a few topics are named, since each is a series of its own. */
  private void exports(MeterRegistry registry) {
    new Source<>(registry, subject.topics()::stuckExports).gauge("exports.stuck", List::size);
    var flow = new Source<>(registry, subject.topics()::flow);
    flow.counter("topics.published", TopicFlow::published);
    flow.gauge("export.backlog.messages", TopicFlow::unexported);
    flow.gauge("export.lag.seconds", it -> seconds(it.lag()));
    MultiGauge byTopic = MultiGauge.builder("troupe.export.stuck.seconds").register(registry);
    subject
        .topics()
        .watchStuckExports(
            stuck ->
                byTopic.register(
                    stuck.stream()
                        .limit(EXPORTS_NAMED)
                        .<MultiGauge.Row<?>>map(
                            it ->
                                MultiGauge.Row.of(
                                    Tags.of("topic", it.topic()), it.since().toSeconds()))
                        .toList(),
                    true));
  }

  /** The meters that read one part. */
  private final class Source<T> {
    private final MeterRegistry registry;
    private final Supplier<T> part;

    Source(MeterRegistry registry, Supplier<T> part) {
      this.registry = registry;
      this.part = part;
    }

    void gauge(String name, ToDoubleFunction<T> figure, String... tags) {
      Gauge.builder("troupe." + name, reading(figure), DoubleSupplier::getAsDouble)
          .tags(tags)
          .strongReference(true)
          .register(registry);
    }

    void counter(String name, ToDoubleFunction<T> figure, String... tags) {
      counted.add(reading(figure));
      FunctionCounter.builder("troupe." + name, counted.getLast(), DoubleSupplier::getAsDouble)
          .tags(tags)
          .register(registry);
    }

    /** A part that is stopping or stalled must not cost the scrape its other figures. */
    private DoubleSupplier reading(ToDoubleFunction<T> figure) {
      return () -> {
        try {
          return figure.applyAsDouble(part.get());
        } catch (RuntimeException _) {
          return Double.NaN;
        }
      };
    }
  }
}
