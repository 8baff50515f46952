package dev.troupe.state.crdt;

import dev.troupe.cluster.codec.Vocabulary;
import dev.troupe.process.Bytes;

/**
 * Shows a place as one version of the application reads it: without those fields of its elements
 * and keys that the version does not know. A {@link Fence} has the lens of its writer.
 *
 * <p>Invariant: two places look alike only if that version reads them as equal, since its decoder
 * skips just those fields. Its remove would have taken both, had it observed them.
 *
 * @param stemLength how much of the writer's place lies above the first segment that may differ
 */
public record Lens(Vocabulary known, int stemLength) {
  /** It changes no place. */
  public static final Lens NONE = new Lens(Vocabulary.NONE, 0);

  /** Whether it changes no place. */
  public boolean isNone() {
    return known.isEmpty();
  }

  /** The leaf of an entity's row, as the version would spell it if no constructor changed it. */
  public static Bytes leafSeenWith(Vocabulary known, Row row) {
    Bytes leaf = Omissions.leafOf(row.place());
    int end = Places.rootLength(leaf);
    Bytes seen = Bytes.copyOf(leaf.toArray(), 0, end);
    while (end < leaf.length()) {
      Bytes segment = known.withoutUnknownFields(Bytes.copyOf(Places.segment(leaf, end)));
      seen = Places.child(seen, segment.toArray());
      end = Places.childToward(leaf, end).length();
    }
    return seen;
  }
}
