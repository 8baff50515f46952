package dev.troupe.spring;

import dev.troupe.node.Node;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.springframework.aop.framework.AopProxyUtils;
import org.springframework.boot.ApplicationArguments;
import org.springframework.boot.ApplicationRunner;
import org.springframework.boot.availability.AvailabilityChangeEvent;
import org.springframework.boot.availability.ReadinessState;
import org.springframework.context.ApplicationListener;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.SmartLifecycle;
import org.springframework.context.event.ContextClosedEvent;
import org.springframework.core.Ordered;
import org.springframework.scheduling.annotation.ScheduledAnnotationBeanPostProcessor;

/**
 * Keeps a node in step with its application. The node drains while the web server still serves, and
 * closes after that has stopped, but before any bean that its processes may use is stopped.
 */
final class NodeLifecycle
    implements SmartLifecycle, ApplicationRunner, ApplicationListener<ContextClosedEvent>, Ordered {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);
  private static final Duration TO_DRAIN = Duration.ofMinutes(1);
  private static final Duration FOR_EVER = Duration.ofNanos(Long.MAX_VALUE);

  private final Node node;
  private final ConfigurableApplicationContext context;
  private volatile boolean draining;
  private volatile boolean closing;

  NodeLifecycle(Node node, ConfigurableApplicationContext context) {
    this.node = node;
    this.context = context;
    node.onDrain(
        () -> {
          setDraining(true);
          return CompletableFuture.completedFuture(true);
        },
        () -> setDraining(false));
    // As after 'troupe drain'. A node that fails ends the JVM by itself.
    var _ =
        node.whenStopped()
            .thenRunAsync(
                this::closeContext, Thread.ofPlatform().name("troupe-spring-closer")::start);
  }

  /**
   * Boot calls the application live before its runners, and ready after them. The other nodes may
   * be started hours later, so this waits for as long as the node runs, which logs what it lacks.
   */
  @Override
  public void run(ApplicationArguments arguments) {
    if (context.getEnvironment().getProperty("troupe.await-ready", Boolean.class, true)) {
      node.awaitReady(FOR_EVER);
    }
  }

  @Override
  public int getOrder() {
    return HIGHEST_PRECEDENCE;
  }

  /** The event of a child context, such as that of the management port, comes here too. */
  @Override
  public void onApplicationEvent(ContextClosedEvent event) {
    if (event.getApplicationContext() == context) {
      closing = true;
      stopUsersOfTheNodeFirst();
      try {
        if (!node.whenStopped().isDone()) {
          node.drain().orTimeout(TO_DRAIN.toSeconds(), TimeUnit.SECONDS).join();
        }
      } catch (CompletionException failure) {
        LOG.warn("Draining failed: {}", String.valueOf(failure.getCause()));
      }
    }
  }

  @Override
  public boolean supportsAsyncExecution() {
    return false;
  }

  @Override
  public void start() {}

  /** A context may also be stopped to be started again, as between tests, which a node cannot. */
  @Override
  public void stop() {
    if (closing) {
      AwaitedJobs.awaitAllIn(context.getBeanFactory(), this::cancelScheduledMethodsOfUsers);
      node.close();
    }
  }

  @Override
  public boolean isRunning() {
    return !node.whenStopped().isDone();
  }

  /** After Boot's web server and the executors' jobs, and just before pools of connections. */
  @Override
  public int getPhase() {
    return 1;
  }

  /** The code of a status of Boot's. Like {@code /ready}, it does not depend on other nodes. */
  String status() {
    if (!isRunning()) {
      return "DOWN";
    }
    return node.isReady() && !draining ? "UP" : "OUT_OF_SERVICE";
  }

  Map<String, Object> details() {
    return Map.of(
        "node", node.id().name(),
        "members", node.cluster().view().map(view -> view.members().size()).orElse(0),
        "peersReachable", node.cluster().reachable().size());
  }

  /** Spring stops the beans that depend on this one before it, whatever their phase. */
  private void stopUsersOfTheNodeFirst() {
    var beans = context.getBeanFactory();
    String own = beans.getBeanNamesForType(NodeLifecycle.class, false, false)[0];
    usersOfTheNode().stream()
        .filter(user -> !user.equals(own))
        .forEach(user -> beans.registerDependentBean(own, user));
  }

  /**
   * A scheduler that waits for its jobs would run these until it is destroyed. A run that has begun
   * goes on. So do the methods of other beans, which a stop hook may rely on. Returns whether it
   * has cancelled any.
   */
  private boolean cancelScheduledMethodsOfUsers() {
    var beans = context.getBeanFactory();
    var processors = beans.getBeansOfType(ScheduledAnnotationBeanPostProcessor.class, false, false);
    IntSupplier scheduled =
        () -> processors.values().stream().mapToInt(it -> it.getScheduledTasks().size()).sum();
    int before = scheduled.getAsInt();
    for (String user : usersOfTheNode()) {
      // Spring may have noted the methods under a proxy, or under the bean behind it.
      Object bean = beans.getSingleton(user);
      while (bean != null) {
        for (var processor : processors.values()) {
          processor.postProcessBeforeDestruction(bean, user);
        }
        bean = AopProxyUtils.getSingletonTarget(bean);
      }
    }
    return scheduled.getAsInt() < before;
  }

  /** The names of the beans that depend on the node, directly or not. */
  private Set<String> usersOfTheNode() {
    var beans = context.getBeanFactory();
    var users = new LinkedHashSet<String>();
    var open = new ArrayDeque<>(List.of(beans.getBeanNamesForType(Node.class, false, false)));
    while (open.poll() instanceof String used) {
      Arrays.stream(beans.getDependentBeans(used)).filter(users::add).forEach(open::add);
    }
    return users;
  }

  private void setDraining(boolean now) {
    draining = now;
    AvailabilityChangeEvent.publish(
        context, now ? ReadinessState.REFUSING_TRAFFIC : ReadinessState.ACCEPTING_TRAFFIC);
  }

  private void closeContext() {
    if (!closing) {
      context.close();
    }
  }
}
