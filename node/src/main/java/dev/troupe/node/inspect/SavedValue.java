package dev.troupe.node.inspect;

import dev.troupe.cluster.codec.PlainForm;
import dev.troupe.log.runtime.StoredKind;
import dev.troupe.process.Bytes;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The saved state of one entity or record.
 *
 * @param value in its {@link PlainForm}, or null if nothing is saved
 * @param exact the same as its very bytes
 * @param digest tells it from other states
 * @param flaw why this node cannot read it, if it cannot
 * @param settled if not, it may be from a save that is under way or has failed
 */
public record SavedValue(
    String name,
    @Nullable Object value,
    @Nullable Object exact,
    String digest,
    @Nullable String flaw,
    int reminders,
    boolean settled) {
  /**
   * What a write has replaced.
   *
   * @param silent the nodes that did not answer, on one of which the entity may still run on that
   */
  public record Replaced(SavedValue before, List<String> silent) {}

  /** As this node's classes show it. */
  public static SavedValue of(StoredKind kind, String id, StoredKind.Value stored) {
    Bytes state = stored.state();
    boolean isEmpty = state.length() == 0;
    return new SavedValue(
        kind.kind() + "/" + id,
        isEmpty ? null : new PlainForm(kind.codec()).show(state, kind.type()),
        isEmpty ? null : PlainForm.raw(state),
        digestOf(state),
        kind.flawOf(state).orElse(null),
        stored.reminders(),
        stored.isSettled());
  }

  /** See {@link #digest}. */
  public static String digestOf(Bytes state) {
    return "%016x".formatted(UUID.nameUUIDFromBytes(state.toArray()).getLeastSignificantBits());
  }
}
