package dev.troupe.process.runtime;

/** A behaviour or an attachment by whose name an operator knows a process. */
public interface Labelled {
  /** Called from any thread. */
  String label();
}
