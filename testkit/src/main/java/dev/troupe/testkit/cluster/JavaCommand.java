package dev.troupe.testkit.cluster;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * How to start a JVM, with the Java and the class path of this one.
 *
 * @param environment added to this process's own
 * @param cpus a list for {@code taskset}, such as {@code 0-3,8}; empty for no pinning
 * @param openFiles the limit on open files; 0 for that of this process
 */
public record JavaCommand(
    String mainClass,
    List<String> arguments,
    List<String> jvmOptions,
    Map<String, String> environment,
    String cpus,
    int openFiles) {
  /** Makes the collections immutable. */
  public JavaCommand {
    arguments = List.copyOf(arguments);
    jvmOptions = List.copyOf(jvmOptions);
    environment = Map.copyOf(environment);
  }

  /** Runs a main class with the options that Troupe likes. */
  public static JavaCommand of(Class<?> mainClass, String... arguments) {
    var options = List.of("-XX:+UseCompactObjectHeaders", "--enable-native-access=ALL-UNNAMED");
    return new JavaCommand(mainClass.getName(), List.of(arguments), options, Map.of(), "", 0);
  }

  /** With more JVM options, after those so far. */
  public JavaCommand withJvmOptions(String... more) {
    var options = Stream.concat(jvmOptions.stream(), Stream.of(more)).toList();
    return new JavaCommand(mainClass, arguments, options, environment, cpus, openFiles);
  }

  /** With one more environment variable. */
  public JavaCommand withEnvironment(String name, String value) {
    var variables = new HashMap<>(environment);
    variables.put(name, value);
    return new JavaCommand(mainClass, arguments, jvmOptions, variables, cpus, openFiles);
  }

  /** Pinned to some cores, such as {@code 0-3,8}. */
  public JavaCommand onCpus(String list) {
    return new JavaCommand(mainClass, arguments, jvmOptions, environment, list, openFiles);
  }

  /** With a lower limit on open files, as after {@code ulimit -n}. */
  public JavaCommand withOpenFiles(int limit) {
    return new JavaCommand(mainClass, arguments, jvmOptions, environment, cpus, limit);
  }

  /** The command line, without the environment. */
  public List<String> words() {
    var words = new ArrayList<String>();
    if (!cpus.isEmpty()) {
      words.addAll(List.of(Tools.require("taskset", "util-linux"), "--cpu-list", cpus));
    }
    if (openFiles > 0) {
      words.addAll(List.of(Tools.require("prlimit", "util-linux"), "--nofile=" + openFiles));
    }
    words.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    // The JVM's own warnings would otherwise be taken for answers.
    words.addAll(List.of("-Xlog:disable", "-Xlog:all=warning:stderr"));
    words.add("-XX:+DisplayVMOutputToStderr");
    words.addAll(List.of("-cp", System.getProperty("java.class.path")));
    words.addAll(jvmOptions);
    words.add(mainClass);
    words.addAll(arguments);
    return words;
  }
}
