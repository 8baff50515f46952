package dev.troupe.tidewire.bench.command;

import dev.troupe.tidewire.command.Subcommands;
import java.util.List;

/** Adds the benchmark's commands to {@code bin/tidewire}. */
public final class BenchCommands implements Subcommands {
  @Override
  public List<Class<?>> commands() {
    return List.of(
        BenchCommand.class,
        CertificatesCommand.class,
        NodeCommand.class,
        ClientsCommand.class,
        MergeCommand.class);
  }
}
