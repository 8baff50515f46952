package dev.troupe.tidewire.bench.command;

import dev.troupe.tidewire.workload.Workload;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import picocli.CommandLine.Option;

/**
 * Has a large workload run on warm nodes, as a release does. A checkout has no cache after a build,
 * so its launcher says who makes one, and where.
 */
final class CacheOption {
  /** A workload with more takes minutes, and so one more is a fair price. */
  private static final long MOST_USERS_RUN_COLD = 200_000;

  // This saves a minute after each build. It is off because cold nodes recover a third slower than
  // a release's. Use it while changing code (journal/a-recovery-that-does-less.md).
  @Option(
      names = "--no-training",
      description = "Run cold if this build has no cache. By default a large workload makes one.")
  boolean skips;

  /** Returns the options with which nodes use the new cache. Without one they are only slower. */
  List<String> trainFor(Workload workload, Consumer<String> progress)
      throws IOException, InterruptedException {
    if (skips
        || (long) workload.nodes() * workload.usersPerNode() <= MOST_USERS_RUN_COLD
        || !(System.getProperty("tidewire.launcher") instanceof String launcher)
        || !(System.getProperty("tidewire.cache") instanceof String cache)) {
      return List.of();
    }
    progress.accept("Training this build's cache, which takes about a minute ...");
    Process training =
        new ProcessBuilder(launcher, "train")
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    var atExit = new Thread(training::destroy);
    Runtime.getRuntime().addShutdownHook(atExit);
    if (training.waitFor() != 0) {
      progress.accept("The training has failed, so the nodes run cold.");
      return List.of();
    }
    return List.of("-XX:AOTCache=" + cache);
  }
}
