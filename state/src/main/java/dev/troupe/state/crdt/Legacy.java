package dev.troupe.state.crdt;

import dev.troupe.state.crdt.Lineage.Origin;
import java.util.List;

/**
 * What a {@code set} inherits from another entity's row that it replaces. That row stood ready to
 * take in the unknown parts of an earlier run's late row, and its heir now does so in its place.
 *
 * <p>Invariant: a row has a legacy only if its unknown parts are those of that one row, and that
 * row's fence covers all that its entity wrote at this place under a lower token.
 *
 * @param token that of the run which wrote the replaced row
 * @param origin see {@link Lineage}, also for {@code carries}
 */
public record Legacy(long entity, long token, Origin origin, boolean carries) {
  /** The token in the stamp of an heir that no entity has written. No fence covers its row. */
  public static final long NO_TOKEN = 0;

  /** Those that a row has. */
  public static List<Legacy> in(Row row) {
    return Stamp.lineageOf(row) instanceof Lineage lineage ? lineage.legacies() : List.of();
  }

  /** Whether a stamped row is of an earlier run than the one that has left this. */
  public boolean follows(Row row) {
    return Stamp.of(row).entity() == entity && Stamp.of(row).token() < token;
  }

  /** The same under another hash of its entity. */
  Legacy withEntity(long other) {
    return new Legacy(other, token, origin, carries);
  }
}
