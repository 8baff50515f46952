package dev.troupe.spring;

import dev.troupe.node.Node;
import dev.troupe.node.NodeBuilder;
import io.micrometer.core.instrument.binder.MeterBinder;
import io.micrometer.observation.ObservationRegistry;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.beans.factory.config.ConfigurableListableBeanFactory;
import org.springframework.boot.LazyInitializationExcludeFilter;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.availability.ApplicationAvailabilityAutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.boot.autoconfigure.condition.ConditionalOnMissingBean;
import org.springframework.boot.autoconfigure.condition.ConditionalOnMissingClass;
import org.springframework.boot.availability.ApplicationAvailability;
import org.springframework.boot.health.contributor.Health;
import org.springframework.boot.health.contributor.HealthIndicator;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;
import org.springframework.core.env.Environment;
import org.springframework.util.ClassUtils;

/** Makes the {@link Node} bean, and ties it to the application's life, health and metrics. */
@AutoConfiguration(before = ApplicationAvailabilityAutoConfiguration.class)
public final class TroupeAutoConfiguration {
  private static final String BOOT_4_HEALTH =
      "org.springframework.boot.health.contributor.HealthIndicator";
  private static final String TRACER = "io.micrometer.tracing.Tracer";

  TroupeAutoConfiguration() {}

  @Bean
  @ConditionalOnMissingBean
  Node troupeNode(
      Environment environment,
      ConfigurableListableBeanFactory beans,
      ObjectProvider<ObservationRegistry> observations,
      ObjectProvider<NodeCustomizer> customizers) {
    NodeBuilder builder =
        NodeProperties.read(environment)
            .messages(EntityBeans.messageTypesIn(beans))
            .withoutShutdownHook();
    boolean hasTracer = ClassUtils.isPresent(TRACER, beans.getBeanClassLoader());
    if (environment.getProperty("troupe.observations", Boolean.class, hasTracer)) {
      observations.ifAvailable(builder::observations);
    }
    customizers.orderedStream().forEach(each -> each.customize(builder));
    return builder.start();
  }

  @Bean
  NodeLifecycle troupeLifecycle(Node node, ConfigurableApplicationContext context) {
    return new NodeLifecycle(node, context);
  }

  @Bean
  @ConditionalOnMissingBean(ApplicationAvailability.class)
  NodeAvailability applicationAvailability(ObjectProvider<Node> node) {
    return new NodeAvailability(node::getObject);
  }

  @Bean
  MeterBinder troupeMetrics(Node node) {
    return node.metrics();
  }

  /** A node hosts only the kinds that it has declared, whether or not it uses them itself. */
  @Bean
  static LazyInitializationExcludeFilter troupeEntitiesAreEager() {
    return LazyInitializationExcludeFilter.forBeanTypes(EntityBeans.TYPES.toArray(Class<?>[]::new));
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(name = BOOT_4_HEALTH)
  static class HealthInBoot4 {
    @Bean
    HealthIndicator troupeHealthIndicator(NodeLifecycle lifecycle) {
      return () -> Health.status(lifecycle.status()).withDetails(lifecycle.details()).build();
    }
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(name = "org.springframework.boot.actuate.health.HealthIndicator")
  @ConditionalOnMissingClass(BOOT_4_HEALTH)
  static class HealthInBoot3 {
    @Bean
    org.springframework.boot.actuate.health.HealthIndicator troupeHealthIndicator(
        NodeLifecycle lifecycle) {
      return () ->
          org.springframework.boot.actuate.health.Health.status(lifecycle.status())
              .withDetails(lifecycle.details())
              .build();
    }
  }
}
