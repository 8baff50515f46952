package dev.troupe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.troupe.names.KeepAlive;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.process.Behavior;
import dev.troupe.process.CallFailedException;
import dev.troupe.process.Context;
import dev.troupe.process.InvalidMessageException;
import dev.troupe.process.Pid;
import dev.troupe.process.Recipient;
import dev.troupe.process.Script;
import dev.troupe.process.Undelivered;
import dev.troupe.topics.Durability;
import dev.troupe.topics.EntityTopic;
import dev.troupe.topics.EntityTopics;
import dev.troupe.topics.Event;
import dev.troupe.topics.From;
import dev.troupe.topics.Publisher;
import dev.troupe.topics.Receipt;
import dev.troupe.topics.Ticket;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.micrometer.observation.Observation;
import io.micrometer.observation.ObservationHandler;
import io.micrometer.observation.ObservationRegistry;
import io.opentelemetry.api.trace.StatusCode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.MDC;

/** Traces, the MDC and timers on three real nodes. The last of them observes nothing. */
class ObservationsTest {
  private static final Duration PATIENCE = Theatre.PATIENCE;
  private static final Telemetry TELEMETRY = new Telemetry();
  private static final List<Node> NODES = new ArrayList<>();
  private static final List<KeepAlive<Echo>> ECHOES = new ArrayList<>();
  private static final ObservationRegistry FIRST = TELEMETRY.registryOf("n0");

  record Echo(Object value, Pid<Object> replyTo) {}

  record Say(String text, Ticket ticket) {}

  private final BlockingQueue<Object> seen = new LinkedBlockingQueue<>();

  @BeforeAll
  static void start(@TempDir Path folder) {
    int port = ThreadLocalRandom.current().nextInt(11_000, 30_000);
    for (int i = 0; i < 3; i++) {
      NodeBuilder builder = Theatre.withoutClasses(folder, i, port).messages(Echo.class, Say.class);
      if (i < 2) {
        builder
            .observations(i == 0 ? FIRST : TELEMETRY.registryOf("n1"))
            .set("metrics.timers", "true");
      }
      Node node = builder.founders(3).start();
      NODES.add(node);
      ECHOES.add(node.keepAlive("echo", _ -> (_, echo) -> echo.replyTo().send(echo.value())));
    }
    NODES.forEach(node -> node.awaitReady(PATIENCE));
  }

  @AfterAll
  static void close() {
    Theatre.close(NODES);
  }

  @Test
  void aCallIsTracedToAnotherNode() {
    Kept<Echo> echo = echoOn("n1");
    within("order", () -> assertThat(call(echo, "hello")).isEqualTo("hello"));
    awaitSpan("order@n0 > call echo@n0 > handle Echo@n1 > send String@n1");
  }

  @Test
  void aNodeThatObservesNothingGetsThePlainMessage() {
    Kept<Echo> echo = echoOn("n2");
    within("plain", () -> assertThat(call(echo, "hello")).isEqualTo("hello"));
  }

  @Test
  void aValueThatIsItsTypesDefaultCrossesAsItIs() {
    Kept<Echo> echo = echoOn("n1");
    for (Object value : List.of(0, 0L, (short) 7, false, "", List.of(), Map.of())) {
      within("defaults", () -> assertThat(call(echo, value)).isEqualTo(value));
    }
  }

  @Test
  void aHandlerHasItsSendersMdcAndTheNextHandlerHasNone() throws InterruptedException {
    Pid<Object> logger = NODES.getFirst().spawn((_, _) -> seen.add(mdc()));
    Kept<Echo> echo = echoOn("n1");
    var traceId = new CompletableFuture<String>();
    try (var _ = MDC.putCloseable("user", "ada");
        var _ = MDC.putCloseable("huge", "x".repeat(1 << 20))) {
      within(
          "mdc",
          () -> {
            traceId.complete(MDC.get("traceId"));
            echo.send(new Echo(1, logger));
          });
    }
    var context = (Map<?, ?>) next();
    assertThat(context.get("user")).isEqualTo("ada");
    assertThat(context.get("traceId")).isNotNull().isEqualTo(traceId.join());
    assertThat(context.get("huge")).isNull();
    logger.send(2);
    assertThat(next()).isEqualTo(Map.of());
  }

  @Test
  void offersFanOutsAndCallbacksGoOnWithTheTrace() {
    Node node = NODES.getFirst();
    Kept<Echo> echo = echoOn("n1");
    Pid<Long> end = node.spawn((_, _) -> {});
    Pid<String> asker =
        node.spawn(
            (self, text) ->
                self.<Echo, Object>ask(
                    echo,
                    replyTo -> new Echo(text, replyTo),
                    PATIENCE,
                    _ ->
                        self.onComplete(
                            CompletableFuture.completedFuture(1L),
                            one -> self.sendAll(List.of(end), one))));
    within("chain", () -> assertThat(asker.offer("go", PATIENCE)).isTrue());
    awaitSpan(
        "chain@n0 > send String@n0 > handle String@n0"
            + " > send Callback@n0 > handle Callback@n0".repeat(2)
            + " > send Long@n0 > handle Long@n0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"room", "durable-room"})
  void aPostIsTracedToEachSubscriberAndBackToItsReceipt(String kind) throws InterruptedException {
    List<EntityTopics<Say, String>> rooms = NODES.stream().map(node -> rooms(node, kind)).toList();
    String id = startOn("n1", it -> rooms.getFirst().get(it).entity()).id();
    List<EntityTopic<Say, String>> lobby = rooms.stream().map(it -> it.get(id)).toList();
    for (int i = 0; i < 3; i++) {
      Pid<Event<String>> subscriber = NODES.get(i).spawn((_, event) -> seen.add(event));
      lobby.get(i).subscribe(subscriber, From.now(), event -> event);
      while (!(next() instanceof Event.Live)) {}
    }
    var receipt = new CompletableFuture<Receipt>();
    Pid<Receipt> poster = NODES.getFirst().spawn((_, it) -> receipt.complete(it));
    within(
        kind,
        () -> lobby.getFirst().submit(null, ticket -> new Say("hi", ticket), poster, it -> it));

    for (int heard = 0; heard < 3; ) {
      if (next() instanceof Event.Published<?> published) {
        assertThat(published.message()).isEqualTo("hi");
        heard++;
      }
    }
    String sent = "%s@n0 > publish %<s@n0 > handle Say@n1 > send Published@n1".formatted(kind);
    awaitSpan(sent + " > handle Published@n0");
    awaitSpan(sent + " > handle Published@n1");
    awaitSpan(
        "%s@n0 > send Receipt@n0 > handle %s@n0"
            .formatted(kind, receipt.join().getClass().getSimpleName()));
  }

  @Test
  void aCrashMarksTheHandlerAndTheCall() {
    Pid<Echo> broken =
        NODES
            .getFirst()
            .spawn(
                (_, _) -> {
                  throw new IllegalStateException("on purpose");
                });
    within(
        "crash",
        () -> assertThatThrownBy(() -> call(broken, 1)).isInstanceOf(CallFailedException.class));
    String call = "crash@n0 > call " + getClass().getName() + "@n0";
    awaitSpan(call + " > handle Echo@n0");
    assertThat(TELEMETRY.spans())
        .filteredOn(span -> TELEMETRY.pathOf(span).startsWith(call))
        .hasSize(2)
        .allMatch(span -> span.getStatus().getStatusCode() == StatusCode.ERROR);
  }

  @Test
  void aTraceEndsThoughTheProcessesGoOn() throws InterruptedException {
    Pid<Integer> counter =
        NODES
            .getFirst()
            .spawn(
                (self, hops) -> {
                  if (MDC.get("traceId") == null || hops == 1_000) {
                    seen.add(hops);
                  } else {
                    self.pid().send(hops + 1);
                  }
                });
    within("loop", () -> counter.send(0));
    assertThat(next()).isEqualTo(32);
  }

  @Test
  void theApplicationNeverSeesTheWrapper() throws InterruptedException {
    Node node = NODES.getFirst();
    Script<String> script = self -> seen.add(self.receive(String.class, PATIENCE).orElseThrow());
    within("script", () -> node.spawn(script).send("received"));
    assertThat(next()).isEqualTo("received");

    Pid<String> sender =
        node.spawn(
            new Behavior<>() {
              @Override
              public void onMessage(Context<String> self, String text) {
                node.name("nobody", String.class).send(text);
              }

              @Override
              public void onUndelivered(Context<String> self, Undelivered undelivered) {
                seen.add(undelivered.message());
              }
            });
    within("dropped", () -> sender.send("returned"));
    assertThat(next()).isEqualTo("returned");

    Pid<Object> sink = node.spawn((_, _) -> {});
    within(
        "refused",
        () ->
            assertThatThrownBy(() -> sink.send(new Echo(new ArrayList<>(), sink)))
                .isInstanceOf(InvalidMessageException.class)
                .hasMessageStartingWith("Echo.value "));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTracerThatThrowsCostsNoMessage(boolean anError) {
    var registry = ObservationRegistry.create();
    registry
        .observationConfig()
        .observationHandler(
            new ObservationHandler<>() {
              @Override
              public void onStart(Observation.Context context) {
                if ("troupe.handle".equals(context.getName())) {
                  if (anError) {
                    throw new NoClassDefFoundError("on purpose");
                  }
                  throw new IllegalStateException("on purpose");
                }
              }

              @Override
              public boolean supportsContext(Observation.Context context) {
                return true;
              }
            });
    try (Node node = Node.builder().observations(registry).start()) {
      Pid<Echo> echo = node.spawn((_, it) -> it.replyTo().send(it.value()));
      Observation.createNotStarted("broken", registry)
          .observe(
              () -> {
                assertThat(call(echo, 1)).isEqualTo(1);
              });
    }
  }

  @Test
  void timersCountByKindAndOutcomeOutsideAnyTrace() {
    var here = new SimpleMeterRegistry();
    var there = new SimpleMeterRegistry();
    NODES.get(0).metrics().bindTo(here);
    NODES.get(1).metrics().bindTo(there);
    Behavior<Echo> slow =
        (_, echo) -> {
          Thread.sleep(20);
          echo.replyTo().send(echo.value());
        };
    List<KeepAlive<Echo>> sloths =
        NODES.stream().map(node -> node.keepAlive("sloth", _ -> slow)).toList();
    Kept<Echo> sloth = startOn("n1", sloths.getFirst()::get);
    call(sloth, 1);
    call(sloth, 2);
    Receipt receipt =
        NODES.stream()
            .map(node -> node.topics("news", String.class))
            .toList()
            .getFirst()
            .get("a")
            .publish("hi")
            .join();

    Timer calls = timer(here, "call", "sloth", "replied");
    assertThat(calls.count()).isEqualTo(2);
    assertThat(calls.totalTime(TimeUnit.MILLISECONDS)).isGreaterThanOrEqualTo(40);
    String outcome = receipt.getClass().getSimpleName().toLowerCase(Locale.ROOT);
    assertThat(timer(here, "publish", "news", outcome).count()).isEqualTo(1);
    await()
        .atMost(PATIENCE)
        .ignoreExceptions()
        .until(() -> timer(there, "handle", "sloth", "handled").count() == 2);
    assertThat(TELEMETRY.paths()).noneMatch(path -> path.contains("sloth"));
  }

  private static Timer timer(
      SimpleMeterRegistry meters, String operation, String kind, String outcome) {
    return meters
        .get("troupe.latency")
        .tags("operation", operation, "kind", kind, "outcome", outcome)
        .timer();
  }

  private static EntityTopics<Say, String> rooms(Node node, String kind) {
    return kind.startsWith("durable")
        ? node.durableTopics(
            kind,
            String.class,
            ObservationsTest::room,
            KeepAliveOptions.DEFAULT,
            Durability.DEFAULT)
        : node.entityTopics(kind, String.class, ObservationsTest::room, KeepAliveOptions.DEFAULT);
  }

  private static Behavior<Say> room(Publisher<String> topic) {
    return (_, say) -> topic.publish(say.text(), say.ticket());
  }

  private static Kept<Echo> echoOn(String node) {
    return startOn(node, ECHOES.getFirst()::get);
  }

  /** Until the caller has heard that a node hosts a kind, an entity may start elsewhere. */
  private static <M> Kept<M> startOn(String node, Function<String, Kept<M>> ofId) {
    return await()
        .atMost(PATIENCE)
        .until(
            () -> ofId.apply(UUID.randomUUID().toString()),
            kept -> kept.start(Placement.on(node)).join().node().name().equals(node));
  }

  private static Object call(Recipient<Echo> echo, Object value) {
    return echo.<Object>call(replyTo -> new Echo(value, replyTo), PATIENCE);
  }

  private static void within(String trace, Runnable work) {
    Observation.createNotStarted(trace, FIRST).observe(work);
  }

  private static void awaitSpan(String path) {
    await()
        .atMost(Duration.ofSeconds(30))
        .untilAsserted(() -> assertThat(TELEMETRY.paths()).contains(path));
  }

  private static Map<String, String> mdc() {
    return Objects.requireNonNullElse(MDC.getCopyOfContextMap(), Map.of());
  }

  private Object next() throws InterruptedException {
    return Objects.requireNonNull(
        seen.poll(PATIENCE.toSeconds(), TimeUnit.SECONDS), "nothing came");
  }
}
