package dev.troupe.node.inspect;

import java.util.List;
import java.util.OptionalLong;

/**
 * Who spawned whom with a link, on one node.
 *
 * @param more whether it was too large or too deep to be shown whole
 */
public record ProcessTree(String node, List<Branch> roots, boolean more) {
  /**
   * A process with its children; or many like siblings, of which {@code process} is one.
   *
   * @param mailbox of all {@code count} together
   */
  public record Branch(int count, long mailbox, ProcessSummary process, List<Branch> children) {}

  /** Of the whole node, or of one process and those below it. */
  public static ProcessTree of(ProcessCensus census, OptionalLong root) {
    return census.alone(() -> new TreeBuilder(census).trace(root));
  }
}
