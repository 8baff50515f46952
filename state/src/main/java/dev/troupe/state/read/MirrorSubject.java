package dev.troupe.state.read;

import dev.troupe.process.Bytes;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * What is followed: the rows within a place.
 *
 * @param replica the only node to take them from, if any
 */
public record MirrorSubject(String key, Bytes scope, @Nullable String replica)
    implements Comparable<MirrorSubject> {
  private static final Comparator<MirrorSubject> ORDER =
      Comparator.comparing(MirrorSubject::key)
          .thenComparing(MirrorSubject::scope)
          .thenComparing(MirrorSubject::replica, Comparator.nullsFirst(Comparator.naturalOrder()));

  /** Any order would do. It lets hash tables bear keys that were made to collide. */
  @Override
  public int compareTo(MirrorSubject other) {
    return ORDER.compare(this, other);
  }
}
