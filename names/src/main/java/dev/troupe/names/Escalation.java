package dev.troupe.names;

import dev.troupe.process.Reason;
import java.util.List;

/**
 * Kept processes exceeded a restart limit and were given up. Each stays down, and messages to it
 * fail, until somebody calls {@link Kept#start}.
 *
 * @param ids one, or all of the kind on one node if it was the limit for all
 * @param reason the failure that was one too many
 */
public record Escalation(String kind, List<String> ids, Reason reason) {
  /** Makes the ids immutable. */
  public Escalation {
    ids = List.copyOf(ids);
  }
}
