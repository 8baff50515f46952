package dev.troupe.verify.fuzz;

import dev.troupe.testkit.cluster.JavaCommand;
import dev.troupe.testkit.cluster.LocalCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code bin/verify fuzz}. */
@Command(
    name = "fuzz",
    description = "Fuzzes a node's ports with Jazzer, side by side and in a private network.")
public final class Fuzz implements Callable<Integer> {
  private static final int SECONDS_TO_END = 300;
  private static final Pattern DONE = Pattern.compile("#(\\d+)\\s+DONE\\s+cov: (\\d+)");

  @Parameters(paramLabel = "PORT", description = "Any of: ${COMPLETION-CANDIDATES}. Default: all.")
  private List<Target> targets = List.of(Target.values());

  @Option(names = "--seconds", description = "How long each is fuzzed. Default: 1200.")
  private int seconds = 1200;

  @Option(
      names = "--folder",
      description = "Keeps each corpus, log and failing input. Default: ${DEFAULT-VALUE}.")
  private Path folder = Path.of("verify/target/fuzz");

  @Override
  public Integer call() throws IOException, InterruptedException {
    boolean clean = true;
    Path scratch = Files.createTempDirectory("troupe-fuzz");
    Map<Target, Process> running = new EnumMap<>(Target.class);
    try (var network = LocalCluster.openIsolated(scratch)) {
      for (Target target : targets) {
        List<String> command =
            jazzer(target, Files.createDirectory(scratch.resolve(target.name())));
        running.put(
            target,
            new ProcessBuilder(network.inNetwork(command))
                .redirectErrorStream(true)
                .redirectOutput(file(target, "log").toFile())
                .start());
      }
      for (var each : running.entrySet()) {
        boolean ended = each.getValue().waitFor(seconds + SECONDS_TO_END, TimeUnit.SECONDS);
        clean &= report(each.getKey(), ended && each.getValue().exitValue() == 0);
      }
    } finally {
      running.values().forEach(Process::destroyForcibly);
      try (var files = Files.walk(scratch)) {
        files.toList().reversed().forEach(file -> file.toFile().delete());
      }
    }
    return clean ? 0 : 1;
  }

  private List<String> jazzer(Target target, Path forTheNode) throws IOException {
    Path corpus = Files.createDirectories(file(target, "corpus"));
    List<String> arguments =
        List.of(
            "--target_class=" + Harness.class.getName(),
            "--target_args=%s %s %s".formatted(target, forTheNode, corpus),
            "--instrumentation_includes=" + String.join(".**:", target.packages) + ".**",
            "--custom_hook_includes=" + String.join(".**:", target.packages) + ".**",
            // That detector would report the harness's own connections to the node.
            "--disabled_hooks=com.code_intelligence.jazzer.sanitizers.ServerSideRequestForgery",
            "--keep_going=10",
            "--reproducer_path=" + forTheNode,
            "-artifact_prefix=" + file(target, "failing-"),
            "-max_total_time=" + seconds,
            "-max_len=40000",
            "-timeout=90",
            "-rss_limit_mb=4096",
            corpus.toString());
    var options = new ArrayList<>(JavaCommand.of(Harness.class).jvmOptions());
    options.addAll(List.of("-Xmx1g", "-XX:+EnableDynamicAgentLoading", "-Dlog.level=WARN"));
    options.addAll(
        List.of("-Dlogback.configurationFile=logback-node.xml", "-Djava.io.tmpdir=" + forTheNode));
    return new JavaCommand(
            "com.code_intelligence.jazzer.Jazzer", arguments, options, Map.of(), "", 0)
        .words();
  }

  /** Jazzer goes on after the first failures, so they are counted in its log. */
  private boolean report(Target target, boolean ended) throws IOException {
    String log = Files.readString(file(target, "log"), StandardCharsets.ISO_8859_1);
    Matcher done = DONE.matcher(log);
    if (!ended || log.contains("== Java Exception") || !done.find()) {
      IO.println(
          "%s FAILED: see %s. Once it is mended, add the input to verify/src/test/resources/fuzz/%s"
              .formatted(target, file(target, "log"), target));
      return false;
    }
    IO.println(
        "%s: no harm from %s inputs, which reached %s edges of the code"
            .formatted(target, done.group(1), done.group(2)));
    return true;
  }

  private Path file(Target target, String name) {
    return folder.toAbsolutePath().resolve(target.name()).resolve(name);
  }
}
