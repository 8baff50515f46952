package dev.troupe.tidewire.command;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** D791. The JVM prints its flags before it finds that there is nothing to run. */
class ReleaseLauncherTest {
  @ParameterizedTest
  @CsvSource({"troupe, status, 16", "tidewire, token, 16", "tidewire, serve, 64"})
  void onlyANodeTakesTheHeapOfItsContainer(
      String name, String command, int megabytes, @TempDir Path home) throws IOException {
    Path launcher = Files.createDirectory(home.resolve("bin")).resolve(name);
    Files.copy(Path.of("../deploy/launcher"), launcher);
    Path lib = Files.createDirectory(home.resolve("lib"));
    Files.writeString(lib.resolve("collector.options"), "-XX:+UseG1GC");
    var run = new ProcessBuilder("sh", launcher.toString(), command).redirectErrorStream(true);
    run.environment().put("JAVA_HOME", System.getProperty("java.home"));
    run.environment().put("JAVA_OPTS", "-XX:+PrintFlagsFinal");
    run.environment().put("JDK_JAVA_OPTIONS", "-Xms64m -Xmx64m -XX:+AlwaysPreTouch");

    assertThat(run.start().inputReader().readAllAsString())
        .containsPattern(" InitialHeapSize += " + (megabytes << 20));
  }

  @ParameterizedTest
  @CsvSource({"3, 200", "4, 8"})
  void onlyALargerNodeAimsAtShortPauses(int cores, int millis, @TempDir Path home)
      throws IOException {
    Path launcher = Files.createDirectory(home.resolve("bin")).resolve("tidewire");
    Files.copy(Path.of("../deploy/launcher"), launcher);
    Files.copy(
        Path.of("src/main/resources/dev/troupe/tidewire/command/collector.options"),
        Files.createDirectory(home.resolve("lib")).resolve("collector.options"));
    Path nproc = Files.writeString(home.resolve("bin/nproc"), "#!/bin/sh\necho " + cores);
    assertThat(nproc.toFile().setExecutable(true)).isTrue();
    var run = new ProcessBuilder("sh", launcher.toString(), "serve").redirectErrorStream(true);
    run.environment().put("PATH", nproc.getParent() + ":" + System.getenv("PATH"));
    run.environment().put("JAVA_HOME", System.getProperty("java.home"));
    run.environment().put("JAVA_OPTS", "-XX:+PrintFlagsFinal");

    assertThat(run.start().inputReader().readAllAsString())
        .containsPattern(" MaxGCPauseMillis += " + millis + " ");
  }

  @Test
  void aServerIsGivenTheCacheOfItsOwnJarsAndNoOther(@TempDir Path home) throws IOException {
    Path launcher = Files.createDirectory(home.resolve("bin")).resolve("tidewire");
    Files.copy(Path.of("../deploy/launcher"), launcher);
    Path lib = Files.createDirectory(home.resolve("lib"));
    Files.writeString(lib.resolve("collector.options"), "-XX:+UseG1GC");
    Files.writeString(lib.resolve("a.jar"), "one");
    assertThat(outputOf(launcher, "serve")).doesNotContain(".aot", "cold");

    Matcher named = Pattern.compile("tidewire.cache = (.*)").matcher(outputOf(launcher, "train"));
    assertThat(named.find()).isTrue();
    Files.createDirectory(home.resolve("cache"));
    Files.writeString(Path.of(named.group(1)), "not a cache");
    assertThat(outputOf(launcher, "serve"))
        .containsPattern("AOTCache += " + Pattern.quote(named.group(1)))
        .as("D2574: it may be of another CPU")
        .containsPattern("AOTAdapterCaching += false .*command line")
        .as("a damaged one does not stop the JVM")
        .contains("Could not find or load main class");

    Files.writeString(lib.resolve("a.jar"), "two");
    assertThat(outputOf(launcher, "serve")).contains("nodes start cold").doesNotContain(".aot");
  }

  private static String outputOf(Path launcher, String command) throws IOException {
    var run = new ProcessBuilder("sh", launcher.toString(), command).redirectErrorStream(true);
    run.environment().put("JAVA_HOME", System.getProperty("java.home"));
    run.environment().put("JAVA_OPTS", "-XX:+PrintFlagsFinal -XshowSettings:properties");
    return run.start().inputReader().readAllAsString();
  }
}
