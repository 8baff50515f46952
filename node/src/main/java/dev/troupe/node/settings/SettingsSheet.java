package dev.troupe.node.settings;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.TreeMap;
import java.util.function.Function;

/** Settings as they were written, each with its origin so that an error can point there. */
public final class SettingsSheet {
  private static final Path WORKING_FOLDER = Path.of("");

  private record Entry(String text, String origin, Path relativeTo) {}

  private final Map<Setting, Entry> entries = new EnumMap<>(Setting.class);

  /** Takes one setting from the program itself. */
  public void set(String key, String text) {
    put(key, Setting::key, new Entry(text, "the builder", WORKING_FOLDER));
  }

  /** Takes all settings of a properties file. */
  public void readFile(Path file) {
    var properties = new Properties();
    try (var reader = Files.newBufferedReader(file)) {
      properties.load(reader);
    } catch (IOException | IllegalArgumentException failure) {
      throw new IllegalArgumentException(
          "Cannot read settings from " + file + ": " + failure, failure);
    }
    Path folder = file.toAbsolutePath().resolveSibling("");
    for (String key : properties.stringPropertyNames()) {
      put(key, Setting::key, new Entry(properties.getProperty(key), file.toString(), folder));
    }
  }

  /** Takes all variables that start with {@code TROUPE_NODE_}. */
  public void readEnvironment(Map<String, String> variables) {
    new TreeMap<>(variables)
        .forEach(
            (variable, text) -> {
              if (variable.startsWith(Setting.VARIABLE_PREFIX)) {
                put(variable, Setting::variable, new Entry(text, variable, WORKING_FOLDER));
              }
            });
  }

  /** An empty text takes a setting back, which lets the environment undo a line of a file. */
  private void put(String name, Function<Setting, String> naming, Entry entry) {
    var known = Arrays.stream(Setting.values()).map(naming).toList();
    if (!known.contains(name)) {
      throw new IllegalArgumentException(
          "Unknown setting '%s' (from %s). The settings are: %s"
              .formatted(name, entry.origin, String.join(", ", known)));
    }
    entries.compute(
        Setting.values()[known.indexOf(name)], (_, _) -> entry.text.isBlank() ? null : entry);
  }

  boolean has(Setting setting) {
    return entries.containsKey(setting);
  }

  /**
   * The value, if there is one. The parser throws {@link IllegalArgumentException} to say why not.
   */
  <T> Optional<T> get(Setting setting, Function<String, T> parser) {
    Entry entry = entries.get(setting);
    if (entry == null) {
      return Optional.empty();
    }
    try {
      return Optional.of(parser.apply(entry.text.strip()));
    } catch (IllegalArgumentException problem) {
      throw new IllegalArgumentException(
          "Bad setting %s = %s (from %s): %s"
              .formatted(setting.key(), entry.text, entry.origin, problem.getMessage()),
          problem);
    }
  }

  Optional<Path> path(Setting setting) {
    Entry entry = entries.get(setting);
    return entry == null ? Optional.empty() : get(setting, entry.relativeTo::resolve);
  }
}
