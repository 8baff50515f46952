package dev.troupe.names.lock;

import dev.troupe.names.wire.Signature;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The signatures that came with the grants of one claim, and what they prove.
 *
 * <p>Invariant: a node is named as the previous holder only if no other node has had a signing hold
 * of the name since that node's last.
 *
 * <p>A replica passes on a signature only if no claim that may have won has had its grant since
 * ({@link Grant}). So it is enough that the seats with the signature overlap the majority of every
 * holder that could have come in between. A majority of one group overlaps every majority of the
 * groups one change before and after it. A holder in between used a group from one change before
 * the signer's to one change after the winner's. So the seats must be a majority of both the
 * signer's and the winner's group, and those may be at most three changes apart.
 */
final class Signatures {
  /** A view changes a group at most once, so this also bounds the changes. */
  private static final int MOST_VIEWS_APART = 3;

  private final Map<Seat, Signature> bySeat = new LinkedHashMap<>();

  void add(Seat seat, Signature signature) {
    bySeat.put(seat, signature);
  }

  /** The signature of the node that held the name last, if that is certain. */
  @Nullable Signature previous(Hold hold, ReplicaSet replicaSet, long now) {
    for (Signature signature : bySeat.values()) {
      int needed = Math.max(signature.majority(), replicaSet.majority());
      if (replicaSet.since() - signature.view() <= MOST_VIEWS_APART
          && countSeats(signature, hold, now) >= needed) {
        return signature;
      }
    }
    return null;
  }

  /** A seat whose lease has run out may have granted the name to another since it answered. */
  private int countSeats(Signature wanted, Hold hold, long now) {
    int count = 0;
    for (Seat seat : hold.backing.seats) {
      Signature signature = bySeat.get(seat);
      if (signature != null
          && signature.holder().equals(wanted.holder())
          && Objects.equals(signature.nextOwner(), wanted.nextOwner())
          && signature.group() == wanted.group()
          && seat.votes()
          && now < seat.lease.until()) {
        count++;
      }
    }
    return count;
  }
}
