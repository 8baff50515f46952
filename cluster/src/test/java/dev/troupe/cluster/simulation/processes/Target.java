package dev.troupe.cluster.simulation.processes;

/** Whom a process sends to or watches. */
public sealed interface Target {
  /** One process, by its pid. */
  record ByPid(Participant process) implements Target {}

  /** Whichever process holds a name. */
  record ByName(String name) implements Target {}
}
