package dev.troupe.node.settings;

import dev.troupe.cluster.text.TextFile;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Settings as they were written, each with its origin so that an error can point there. */
public final class SettingsSheet {
  private static final Path WORKING_FOLDER = Path.of("");

  private static final String BUILDER = "the builder";

  /**
   * A comment, a quote, a variable, a URL or a home folder as other formats and shells write them,
   * and what a properties file makes of a Windows path.
   */
  private static final Pattern FOREIGN_SYNTAX =
      Pattern.compile(
          "(^|\\s)(#|;|//|!)|[#;]$|^[\"'`“‘~]|\\$[\\w{(]|%\\w+%|\\{\\{|^[A-Za-z]:[^\\d/\\\\]"
              + "|^(file|classpath):\\D");

  /** A stray character in the path of a data folder would start the node on an empty one. */
  private static final Pattern PLAIN_PATH = Pattern.compile("[\\p{L}\\p{M}\\p{N} ._+@:()/\\\\-]+");

  /** What Kubernetes gives every pod for each Service, such as one called troupe-node. */
  private static final Pattern SERVICE_LINK =
      Pattern.compile(
          "\\w+_(SERVICE_HOST=|SERVICE_PORT\\w*=|PORT_\\d+_(TCP|UDP|SCTP)\\w*=|PORT=(tcp|udp|sctp)://).*");

  private record Entry(String text, String origin, Path relativeTo) {}

  private final Map<Setting, Entry> entries = new EnumMap<>(Setting.class);

  /** Takes one setting from the program itself. */
  public void set(String key, String text) {
    set(key, text, BUILDER);
  }

  /** Takes one that the program has read from somewhere. */
  public void set(String key, String text, String origin) {
    put(key, Setting::key, new Entry(text, origin, WORKING_FOLDER));
  }

  /** Takes all settings of a properties file. */
  public void readFile(Path file) {
    var properties =
        new Properties() {
          @Override
          public synchronized @Nullable Object put(Object key, Object value) {
            Object earlier = super.put(key, value);
            if (key.equals(Setting.DATA.key()) && earlier != null && !earlier.equals(value)) {
              throw new IllegalArgumentException("data is given twice. Keep one of the lines");
            }
            return earlier;
          }
        };
    try {
      properties.load(new StringReader(TextFile.read(file)));
    } catch (IOException | IllegalArgumentException failure) {
      throw new IllegalArgumentException(
          "Cannot read settings from " + file + ": " + failure, failure);
    }
    if (properties.isEmpty()) {
      // Running alone by mistake would look like a cluster that has lost all its data.
      throw new IllegalArgumentException(file + " holds no settings. 'bin/troupe init' makes them");
    }
    Path folder = file.toAbsolutePath().resolveSibling("");
    for (String key : properties.stringPropertyNames()) {
      put(key, Setting::key, new Entry(properties.getProperty(key), file.toString(), folder));
    }
  }

  /** Takes all variables that start with {@code TROUPE_NODE_}, but for Kubernetes' own. */
  public void readEnvironment(Map<String, String> variables) {
    new TreeMap<>(variables)
        .forEach(
            (variable, text) -> {
              if (variable.startsWith(Setting.VARIABLE_PREFIX)
                  && !SERVICE_LINK.matcher(variable + "=" + text).matches()) {
                put(variable, Setting::variable, new Entry(text, variable, WORKING_FOLDER));
              }
            });
  }

  /**
   * An empty text takes a setting back, which lets the environment undo a line of a file. But an
   * unset variable must not put the data into a temporary folder.
   */
  private void put(String name, Function<Setting, String> naming, Entry entry) {
    var known = Arrays.stream(Setting.values()).map(naming).toList();
    // Spring writes a dash in a variable's name as nothing, and not as an underscore.
    int index =
        known.stream().map(it -> it.replace("_", "")).toList().indexOf(name.replace("_", ""));
    if (index < 0) {
      throw new IllegalArgumentException(
          "Unknown setting '%s' (from %s). The settings are: %s"
              .formatted(name, entry.origin, String.join(", ", known)));
    }
    Setting setting = Setting.values()[index];
    if (setting == Setting.DATA && entry.text.isBlank()) {
      throw new IllegalArgumentException(
          "Bad setting data (from %s): it is empty. For a temporary folder, leave the line out"
              .formatted(entry.origin));
    }
    entries.compute(setting, (_, _) -> entry.text.isBlank() ? null : entry);
  }

  boolean has(Setting setting) {
    return entries.containsKey(setting);
  }

  /**
   * The value, if there is one. The parser throws {@link IllegalArgumentException} to say why not.
   */
  <T> Optional<T> get(Setting setting, Function<String, T> parser) {
    return parse(setting, (entry, text) -> parser.apply(literal(entry, text)));
  }

  /** A file or folder that exists may have any name. */
  Optional<Path> path(Setting setting) {
    return parse(
        setting,
        (entry, text) -> {
          Path path = entry.relativeTo.resolve(text);
          if (!entry.origin.equals(BUILDER)
              && !Files.exists(path)
              && !PLAIN_PATH.matcher(literal(entry, text)).matches()) {
            throw new IllegalArgumentException(
                "it does not exist, and has an unusual or invisible character. If that is meant,"
                    + " create it first");
          }
          return path;
        });
  }

  private static String literal(Entry entry, String text) {
    if (!entry.origin.equals(BUILDER) && FOREIGN_SYNTAX.matcher(text).find()) {
      throw new IllegalArgumentException(
          "a value is taken as it stands. Put a comment on a line of its own, use no quotes,"
              + " variables, URLs or ~, and write / in paths");
    }
    return text;
  }

  private <T> Optional<T> parse(Setting setting, BiFunction<Entry, String, T> parser) {
    Entry entry = entries.get(setting);
    if (entry == null) {
      return Optional.empty();
    }
    try {
      return Optional.of(parser.apply(entry, entry.text.strip()));
    } catch (IllegalArgumentException problem) {
      throw new IllegalArgumentException(
          "Bad setting %s = %s (from %s): %s"
              .formatted(setting.key(), entry.text, entry.origin, problem.getMessage()),
          problem);
    }
  }
}
