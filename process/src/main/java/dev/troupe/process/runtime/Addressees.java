package dev.troupe.process.runtime;

import java.util.List;

/**
 * Whom some sends are for, as far as one node is concerned.
 *
 * @param names cluster-wide names, whoever holds them
 * @param pids the numbers of that node's processes and calls
 */
public record Addressees(List<String> names, List<Long> pids) {
  /** Whether they are for nobody. */
  public boolean isEmpty() {
    return names.isEmpty() && pids.isEmpty();
  }
}
