package dev.troupe.tidewire.command;

import java.util.List;

/** A service by which a jar beside the server's adds commands, as the demo and the benchmark do. */
public interface Subcommands {
  /** Returns classes that are marked as picocli's commands. */
  List<Class<?>> commands();
}
