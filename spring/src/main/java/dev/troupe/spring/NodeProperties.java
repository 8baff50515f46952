package dev.troupe.spring;

import dev.troupe.node.Node;
import dev.troupe.node.NodeBuilder;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.springframework.boot.context.properties.bind.Bindable;
import org.springframework.boot.context.properties.bind.Binder;
import org.springframework.boot.context.properties.source.ConfigurationPropertyName;
import org.springframework.boot.context.properties.source.ConfigurationPropertySources;
import org.springframework.boot.context.properties.source.IterableConfigurationPropertySource;
import org.springframework.core.env.Environment;
import org.springframework.core.env.SystemEnvironmentPropertySource;

/** Turns the application's properties into a node's settings. */
final class NodeProperties {
  private static final ConfigurationPropertyName PREFIX =
      ConfigurationPropertyName.of("troupe.node");

  private static final List<ConfigurationPropertyName> OF_THE_STARTER =
      Stream.of("config", "await-ready", "observations").map(PREFIX.getParent()::append).toList();

  /** A test's JVM may have these. */
  private static final List<String> OF_THE_SIMULATOR = List.of("troupe.seed", "troupe.seeds");

  private NodeProperties() {}

  static NodeBuilder read(Environment environment) {
    Binder binder = Binder.get(environment);
    refuseStrays(environment);
    NodeBuilder builder = Node.builder();
    binder
        .bind("troupe.config", String.class)
        .ifBound(file -> builder.file(Path.of(withoutScheme(file))));
    Map<String, String> settings = unknownIn(environment);
    for (String name : NodeBuilder.settingNames()) {
      var property = PREFIX.append(name);
      var value =
          name.equals("seeds")
              ? binder
                  .bind(property, Bindable.listOf(String.class))
                  .map(seeds -> String.join(",", seeds))
              : binder.bind(property, Bindable.of(String.class));
      value.ifBound(text -> settings.put(name, withoutScheme(text)));
    }
    return builder.environment().settings(settings, "the properties " + PREFIX + ".*");
  }

  /**
   * They are passed on for the node to refuse. It checks the variables of the environment itself.
   */
  private static Map<String, String> unknownIn(Environment environment) {
    List<ConfigurationPropertyName> known =
        NodeBuilder.settingNames().stream().map(PREFIX::append).toList();
    Map<String, String> unknown = new TreeMap<>();
    namesIn(environment)
        .filter(PREFIX::isAncestorOf)
        .filter(name -> !known.contains(name) && !PREFIX.append("seeds").isParentOf(name))
        .forEach(name -> unknown.put(name.subName(PREFIX.getNumberOfElements()).toString(), ""));
    return unknown;
  }

  /** A node that missed its settings would run alone, and in a temporary folder. */
  private static void refuseStrays(Environment environment) {
    Stream<ConfigurationPropertyName> likelyVariables =
        Stream.of("troupe.data", "troupe.config-file")
            .filter(environment::containsProperty)
            .map(ConfigurationPropertyName::of);
    Optional<ConfigurationPropertyName> stray =
        Stream.concat(
                namesIn(environment), hasSettings(environment) ? Stream.of() : likelyVariables)
            .filter(name -> PREFIX.getParent().isAncestorOf(name) && !PREFIX.isAncestorOf(name))
            .filter(name -> !OF_THE_STARTER.contains(name))
            .filter(name -> !OF_THE_SIMULATOR.contains(name.toString()))
            .findFirst();
    if (stray.isPresent()) {
      throw new IllegalArgumentException(
          "Unknown property '%s'. The properties are %s and %s.*"
              .formatted(stray.get(), OF_THE_STARTER, PREFIX));
    }
  }

  private static boolean hasSettings(Environment environment) {
    return Stream.of("troupe.config", "troupe.node.data").anyMatch(environment::containsProperty);
  }

  /** But for the environment's variables, of which Kubernetes makes some for each Service. */
  private static Stream<ConfigurationPropertyName> namesIn(Environment environment) {
    return StreamSupport.stream(ConfigurationPropertySources.get(environment).spliterator(), false)
        .filter(
            source -> !(source.getUnderlyingSource() instanceof SystemEnvironmentPropertySource))
        .flatMap(
            source ->
                source instanceof IterableConfigurationPropertySource names
                    ? names.stream()
                    : Stream.of());
  }

  private static String withoutScheme(String value) {
    return value.replaceFirst("^file:(//(?=/))?(?!\\d+$)", "");
  }
}
