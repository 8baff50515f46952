package dev.troupe.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.troupe.knownbugs.KnownBug;
import dev.troupe.names.KeepAlive;
import dev.troupe.node.Node;
import dev.troupe.node.fixture.InJvmCluster;
import dev.troupe.process.Pid;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.observation.Observation;
import io.micrometer.observation.ObservationRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.MDC;
import org.springframework.beans.factory.DisposableBean;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnProperty;
import org.springframework.boot.availability.ApplicationAvailability;
import org.springframework.boot.availability.ReadinessState;
import org.springframework.boot.health.contributor.HealthIndicator;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.SmartLifecycle;
import org.springframework.context.annotation.Bean;
import org.springframework.context.support.GenericApplicationContext;
import org.springframework.scheduling.annotation.Async;
import org.springframework.scheduling.annotation.EnableAsync;
import org.springframework.scheduling.annotation.EnableScheduling;
import org.springframework.scheduling.annotation.Scheduled;
import org.springframework.scheduling.concurrent.ThreadPoolTaskExecutor;
import org.springframework.scheduling.concurrent.ThreadPoolTaskScheduler;

@Timeout(180)
class StarterTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final String AWAITING =
      "--spring.task.execution.shutdown.await-termination=true"
          + " --spring.task.execution.shutdown.await-termination-period=60s";
  private static final String VIRTUAL = AWAITING + " --spring.threads.virtual.enabled=true";

  record Greet(Pid<String> reply) {}

  /** Its {@code @Async} method puts it behind a proxy. */
  @EnableAsync
  @EnableScheduling
  static class Periodic {
    private final Node node;
    private volatile boolean ranWithoutNode;

    Periodic(Node node) {
      this.node = node;
    }

    @Scheduled(fixedDelay = 10)
    public void run() {
      ranWithoutNode = node.whenStopped().isDone();
    }

    @Async
    public void runLater() {}

    public boolean ranWithoutNode() {
      return ranWithoutNode;
    }
  }

  /** Like a writer of batches, it knows no node, and a stop hook may wait for it. */
  static class Flusher {
    private final Semaphore flushes = new Semaphore(0);

    @Scheduled(fixedDelay = 10)
    void flush() {
      flushes.release();
    }

    void awaitTwoMore() {
      flushes.drainPermits();
      await().atMost(PATIENCE).until(() -> flushes.tryAcquire(2));
    }
  }

  @EnableAutoConfiguration
  static class Application {
    @Bean
    KeepAlive<Greet> greeters(Node node) {
      return node.keepAlive("greeter", id -> (_, greet) -> greet.reply().send("Hello, " + id));
    }

    @Bean
    @ConditionalOnProperty(name = "executor", havingValue = "pool")
    ThreadPoolTaskExecutor ownPool() {
      var executor = new ThreadPoolTaskExecutor();
      executor.setWaitForTasksToCompleteOnShutdown(true);
      executor.setAwaitTerminationSeconds(60);
      return executor;
    }

    @Bean
    @ConditionalOnProperty(name = "executor", havingValue = "interrupting")
    ThreadPoolTaskExecutor interruptingPool() {
      var executor = new ThreadPoolTaskExecutor();
      executor.setAwaitTerminationSeconds(120);
      return executor;
    }

    @Bean
    @ConditionalOnProperty(name = "executor", havingValue = "jdk")
    ExecutorService ownThreads() {
      return Executors.newVirtualThreadPerTaskExecutor();
    }

    @Bean
    @ConditionalOnProperty(name = "executor", havingValue = "scheduler")
    ThreadPoolTaskScheduler ownScheduler() {
      var scheduler = new ThreadPoolTaskScheduler();
      scheduler.setWaitForTasksToCompleteOnShutdown(true);
      scheduler.setAwaitTerminationSeconds(600);
      return scheduler;
    }

    @Bean
    Pool pool() {
      return new Pool();
    }

    @Bean
    Witness witness(Node node) {
      return new Witness(node);
    }
  }

  /** Like the connections to Redis, it stops in the ordinary phase, and knows no node. */
  static final class Pool implements SmartLifecycle {
    Runnable onStop = () -> {};

    @Override
    public void start() {}

    @Override
    public void stop() {
      onStop.run();
    }

    @Override
    public boolean isRunning() {
      return true;
    }

    @Override
    public int getPhase() {
      return 0;
    }
  }

  /** Stands for a web server, and for a pool of connections that processes use. */
  static final class Witness implements SmartLifecycle, DisposableBean {
    final List<String> seen = new CopyOnWriteArrayList<>();
    private final Node node;

    Witness(Node node) {
      this.node = node;
      node.onDrain(() -> CompletableFuture.runAsync(() -> seen.add("drained")));
    }

    @Override
    public void start() {}

    @Override
    public boolean isRunning() {
      return true;
    }

    @Override
    public void stop() {
      seen.add("stopped, with a node: " + node.isReady());
    }

    @Override
    public int getPhase() {
      return 0;
    }

    @Override
    public void destroy() {
      seen.add("destroyed, with a node: " + node.isReady());
    }
  }

  @Test
  void propertiesAreSettingsInAnyOfBootsSpellings() {
    try (var context =
        run("--place=b", "--troupe.node.zone=${place}", "--troupe.node.unsafeSingleCopy=true")) {
      Node node = context.getBean(Node.class);

      assertThat(node.isReady()).isTrue();
      assertThat(node.cluster().self().zone()).isEqualTo("b");
      node.state().flag("on").enable().retrying(PATIENCE).join();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "--troupe.node.adress=a:1, Unknown setting 'adress'",
    "--troupe.node.data[0]=a, Unknown setting 'data[0]'",
    "--troupe.node.data=data # the fast disk, Put a comment on a line of its own",
    "--troupe.node.seeds[0]=127.0.0.1:1, setting 'address' is missing",
    "--troupe.data=folder, Unknown property 'troupe.data'",
    "--troupe.config-file=troupe.properties, Unknown property 'troupe.config-file'",
    "--troupe.node.data=, it is empty",
    "--troupe.config=file:missing.properties, Cannot read settings from missing.properties",
    "--troupe.config=missing.properties, Cannot read settings"
  })
  void aBadPropertyStopsTheStart(String property, String complaint) {
    assertThatThrownBy(() -> run(property).close()).hasStackTraceContaining(complaint);
  }

  /** D759. */
  @Test
  void aBeanThatProcessesMayUseStopsAfterTheNode() {
    var hadNodeStopped = new CompletableFuture<Boolean>();
    try (var context = run()) {
      Node node = context.getBean(Node.class);
      context.getBean(Pool.class).onStop =
          () -> hadNodeStopped.complete(node.whenStopped().isDone());
    }

    assertThat(hadNodeStopped).isCompletedWithValue(true);
  }

  @ParameterizedTest
  @ValueSource(strings = {AWAITING, VIRTUAL, "--executor=pool"})
  void anExecutorThatWaitsForItsJobsTakesMoreUntilTheNodeHasClosed(String properties) {
    var ran = new CompletableFuture<Boolean>();
    try (var context = run(properties.split(" "))) {
      var executor = context.getBean(Executor.class);
      context.getBean(Pool.class).onStop = () -> ran.completeAsync(() -> true, executor).join();
    }

    assertThat(ran).isCompleted();
  }

  /** D1062. */
  @Test
  void aDelayedJobThatItsSchedulerWaitsForKeepsTheNode() {
    var hadNodeStopped = new CompletableFuture<Boolean>();
    try (var context = run("--executor=scheduler")) {
      Node node = context.getBean(Node.class);
      var scheduler = context.getBean(ThreadPoolTaskScheduler.class);
      var _ = scheduler.scheduleAtFixedRate(() -> {}, Duration.ofSeconds(1));
      var _ =
          scheduler.schedule(
              () -> hadNodeStopped.complete(node.whenStopped().isDone()),
              Instant.now().plusSeconds(5));
    }

    assertThat(hadNodeStopped).isCompletedWithValue(false);
  }

  /** D1063. The scheduler has one thread, so the two jobs would take turns. */
  @Test
  void onlyTheScheduledMethodsOfBeansThatUseTheNodeEndBeforeIt() {
    Periodic periodic;
    var flushed = new CompletableFuture<Boolean>();
    Class<?>[] sources = {Application.class, Periodic.class, Flusher.class};
    try (var context = SpringApplication.run(sources, new String[] {"--executor=scheduler"})) {
      periodic = context.getBean(Periodic.class);
      Flusher flusher = context.getBean(Flusher.class);
      context.getBean(Pool.class).onStop =
          () -> {
            flusher.awaitTwoMore();
            flushed.complete(true);
          };
    }

    assertThat(flushed).isCompleted();
    assertThat(periodic.ranWithoutNode()).isFalse();
  }

  @Test
  @KnownBug("D1063")
  void aJobOfTheJdksOwnExecutorKeepsTheNode() {
    aJobThatIsRunningKeepsTheNode("--executor=jdk");
  }

  @Test
  @KnownBug("D1063")
  void aSchedulerThatWaitsForItsJobsRunsNoPeriodicOneWithoutTheNode() {
    var ranWithoutNode = new CompletableFuture<Boolean>();
    try (var context = run("--executor=scheduler")) {
      Node node = context.getBean(Node.class);
      Runnable job =
          () -> {
            if (node.whenStopped().isDone()) {
              ranWithoutNode.complete(true);
            }
          };
      var scheduler = context.getBean(ThreadPoolTaskScheduler.class);
      var _ = scheduler.scheduleWithFixedDelay(job, Duration.ofMillis(100));
      context.getBean(Pool.class).onStop =
          () -> ranWithoutNode.completeOnTimeout(false, 1, TimeUnit.MINUTES).join();
    }

    assertThat(ranWithoutNode).isCompletedWithValue(false);
  }

  @Test
  @KnownBug("D1063")
  void aJobThatItsPoolInterruptsInVainAndThenWaitsForKeepsTheNode() {
    var hadNodeStopped = new CompletableFuture<Boolean>();
    try (var context =
        run("--executor=interrupting", "--spring.lifecycle.timeout-per-shutdown-phase=100ms")) {
      var _ =
          context.getBean(Node.class).whenStopped().thenRun(() -> hadNodeStopped.complete(true));
      var begun = new CompletableFuture<Boolean>();
      var executor = context.getBean(Executor.class);
      executor.execute(
          () -> {
            begun.complete(true);
            hadNodeStopped.completeOnTimeout(false, 100, TimeUnit.SECONDS).join();
          });
      begun.join();
    }

    assertThat(hadNodeStopped.join()).isFalse();
  }

  /** D951, D1062. */
  @ParameterizedTest
  @ValueSource(strings = {"--nothing", AWAITING, VIRTUAL, "--executor=pool"})
  void aJobThatIsRunningKeepsTheNode(String properties) {
    CompletableFuture<Boolean> hadNodeStopped;
    try (var context = run(properties.split(" "))) {
      Node node = context.getBean(Node.class);
      var executor = context.getBean(Executor.class);
      var begun = new CompletableFuture<Boolean>();
      var drained = new CompletableFuture<Boolean>();
      node.onDrain(() -> CompletableFuture.completedFuture(drained.complete(true)));
      hadNodeStopped =
          CompletableFuture.supplyAsync(
              () -> {
                begun.complete(true);
                drained.join();
                return node.whenStopped()
                    .thenApply(_ -> true)
                    .completeOnTimeout(false, 5, TimeUnit.SECONDS)
                    .join();
              },
              executor);
      begun.join();
    }

    assertThat(hadNodeStopped.join()).isFalse();
  }

  /** D952. */
  @Test
  void anApplicationThatDoesNotAwaitItsNodeIsNotReadyBeforeIt(@TempDir Path folder) {
    var cluster = new InJvmCluster().init(folder, 3);
    String settings = "--troupe.config=" + cluster.settingsOf(cluster.names().getFirst());
    try (var context = run(settings, "--troupe.await-ready=false")) {
      assertThat(context.getBean(ApplicationAvailability.class).getReadinessState())
          .isEqualTo(ReadinessState.REFUSING_TRAFFIC);
    }
  }

  @Test
  void theNodeDrainsFirstAndClosesBetweenTheServersStopAndTheBeansEnd() {
    Witness witness;
    try (var context = run()) {
      witness = context.getBean(Witness.class);
      try (var child = new GenericApplicationContext(context)) {
        child.refresh();
      }
      context.stop();
      context.start();
      assertThat(healthOf(context)).isEqualTo("UP");
      witness.seen.clear();
    }

    assertThat(witness.seen)
        .containsExactly("drained", "stopped, with a node: true", "destroyed, with a node: false");
  }

  @Test
  void healthReadinessAndMetersFollowTheNodeAndTheApplicationEndsWithIt() {
    try (var context = run()) {
      var registry = context.getBean(MeterRegistry.class);
      assertThat(registry.get("troupe.ready").gauge().value()).isEqualTo(1);
      assertThat(context.getBean(ApplicationAvailability.class).getReadinessState())
          .isEqualTo(ReadinessState.ACCEPTING_TRAFFIC);

      context.getBean(Node.class).drain().join();
      assertThat(healthOf(context)).isEqualTo("OUT_OF_SERVICE");
      assertThat(context.getBean(ApplicationAvailability.class).getReadinessState())
          .isEqualTo(ReadinessState.REFUSING_TRAFFIC);

      context.getBean(Node.class).close();
      await().atMost(PATIENCE).until(() -> !context.isActive());
    }
  }

  @Test
  @SuppressWarnings("unchecked")
  void anEntityBeanIsDeclaredAndItsMessagesAreRegisteredEvenIfBeansAreLazy(@TempDir Path folder) {
    var cluster = new InJvmCluster().init(folder, 3);
    var contexts =
        cluster.names().stream()
            .map(
                name ->
                    run(
                        "--troupe.config=" + cluster.settingsOf(name),
                        "--troupe.await-ready=false",
                        "--spring.main.lazy-initialization=true"))
            .toList();
    try {
      contexts.forEach(context -> context.getBean(Node.class).awaitReady(PATIENCE));
      for (var context : contexts) {
        assertThat(context.getBeanFactory().containsSingleton("greeters")).isTrue();
        KeepAlive<Greet> greeters = context.getBean(KeepAlive.class);
        assertThat(greeters.get("ada").<String>call(Greet::new, PATIENCE)).isEqualTo("Hello, ada");
      }
    } finally {
      contexts.forEach(ConfigurableApplicationContext::close);
    }
  }

  @ParameterizedTest
  @CsvSource({"--nothing, true", "--troupe.observations=false, false"})
  void bootsTracerFollowsAMessageUnlessThatIsTurnedOff(String property, boolean follows) {
    try (var context = run(property)) {
      Pid<Greet> logger =
          context.getBean(Node.class).spawn((_, it) -> it.reply().send("in " + MDC.get("traceId")));
      Observation.createNotStarted("request", context.getBean(ObservationRegistry.class))
          .observe(
              () -> {
                String own = Objects.requireNonNull(MDC.get("traceId"));
                assertThat(logger.<String>call(Greet::new, PATIENCE))
                    .isEqualTo("in " + (follows ? own : null));
              });
    }
  }

  private static ConfigurableApplicationContext run(String... properties) {
    return SpringApplication.run(Application.class, properties);
  }

  private static String healthOf(ConfigurableApplicationContext context) {
    return Objects.requireNonNull(
            context.getBean("troupeHealthIndicator", HealthIndicator.class).health())
        .getStatus()
        .getCode();
  }
}
