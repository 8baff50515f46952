package dev.troupe.spring;

import dev.troupe.node.Node;
import dev.troupe.node.NodeBuilder;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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

  private NodeProperties() {}

  static NodeBuilder read(Environment environment) {
    Binder binder = Binder.get(environment);
    NodeBuilder builder = Node.builder();
    binder.bind("troupe.config", String.class).ifBound(file -> builder.file(Path.of(file)));
    Map<String, String> settings = unknownIn(environment);
    for (String name : NodeBuilder.settingNames()) {
      var property = PREFIX.append(name);
      var value =
          name.equals("seeds")
              ? binder
                  .bind(property, Bindable.listOf(String.class))
                  .map(seeds -> String.join(",", seeds))
              : binder.bind(property, Bindable.of(String.class));
      value.ifBound(text -> settings.put(name, text));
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
    for (var source : ConfigurationPropertySources.get(environment)) {
      if (source instanceof IterableConfigurationPropertySource names
          && !(source.getUnderlyingSource() instanceof SystemEnvironmentPropertySource)) {
        names.stream()
            .filter(PREFIX::isAncestorOf)
            .filter(name -> !known.contains(name) && !PREFIX.append("seeds").isParentOf(name))
            .forEach(
                name -> unknown.put(name.subName(PREFIX.getNumberOfElements()).toString(), ""));
      }
    }
    return unknown;
  }
}
