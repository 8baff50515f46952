package dev.troupe.process.spi;

import org.jspecify.annotations.Nullable;

/** A behaviour or an attachment by whose name an operator knows a process. */
public interface Labelled {
  /** Called from any thread. */
  String label();

  /** The kind of entity that the process is, if this says so. Called from any thread. */
  default @Nullable String kindName() {
    return null;
  }
}
