package dev.troupe.cluster.membership;

import dev.troupe.cluster.protocol.Disk;
import dev.troupe.cluster.view.Member;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;

/**
 * The views in data folders of format 2, which have no {@link NodeLocation}s. Those builds left no
 * {@link Evidence} of a stop. None is needed, as a node of theirs that still ran could join no
 * quorum of this version.
 */
public final class EarliestViews {
  private EarliestViews() {}

  /** The incarnation of the node that saved such a view, if a disk has one. It blocks. */
  public static Optional<Long> lastStart(Disk disk, String name) {
    try {
      Agreement saved = AgreementStore.read(disk);
      return Optional.ofNullable(saved.view().members().get(name))
          .filter(_ -> saved.locations().isEmpty())
          .map(Member::id)
          .map(id -> id.incarnation());
    } catch (IOException | UncheckedIOException _) {
      // Membership reports that, when it loads the view.
      return Optional.empty();
    }
  }
}
