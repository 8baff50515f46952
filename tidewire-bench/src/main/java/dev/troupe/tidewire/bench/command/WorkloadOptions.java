package dev.troupe.tidewire.bench.command;

import dev.troupe.tidewire.workload.WorkloadFile;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A workload file, and the fields that are often changed between runs. */
final class WorkloadOptions {
  @Parameters(paramLabel = "FILE", description = "A workload; see workloads/README.md.")
  Path path = Path.of("");

  @Option(names = "--rate", paramLabel = "N", description = "Replaces messages_per_node_s.")
  @Nullable Double rate;

  @Option(names = "--warmup", paramLabel = "SECONDS", description = "Replaces warmup_s.")
  @Nullable Double warmup;

  @Option(names = "--duration", paramLabel = "SECONDS", description = "Replaces duration_s.")
  @Nullable Double duration;

  // With this no accepted post is lost, as with 'serve', and the audit excuses no gap. It is off
  // because the peers that read the same workloads keep posts in memory. Use it to size a real chat
  // node (journal/durable-topics.md).
  @Option(
      names = "--durable",
      description = "Sets durable_posts: each post is on disk before it is accepted.")
  boolean isDurable;

  WorkloadFile read() {
    WorkloadFile file = WorkloadFile.read(path);
    file = isDurable ? file.withFlag("durable_posts") : file;
    file = rate == null ? file : file.with("messages_per_node_s", rate);
    file = warmup == null ? file : file.with("warmup_s", warmup);
    return duration == null ? file : file.with("duration_s", duration);
  }
}
