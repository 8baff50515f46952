package dev.troupe.names.lock;

import dev.troupe.names.lock.GrantedLease.Standing;
import dev.troupe.names.wire.Signature;
import dev.troupe.process.NodeId;
import org.jspecify.annotations.Nullable;

/**
 * What a replica's table says of a name. The names that are alike share one.
 *
 * @param before what remains if the claim is withdrawn
 * @param standing what remains if the lease runs out
 * @param signature of the last holder that this replica knows of
 * @param inherited whether the signature is older than the granted lease's claim. That claim may
 *     have won, so the signature then remains only if the claim is withdrawn.
 */
record Grant(
    GrantedLease grantedLease,
    Standing before,
    Standing standing,
    @Nullable Signature signature,
    boolean inherited) {

  Grant with(Standing newBefore, Standing newStanding) {
    return signature == null
        ? grantedLease.grant(newBefore, newStanding)
        : new Grant(grantedLease, newBefore, newStanding, signature, inherited);
  }

  Grant with(@Nullable Signature newSignature, boolean isInherited) {
    return newSignature == null
        ? unsigned()
        : new Grant(grantedLease, before, standing, newSignature, isInherited);
  }

  /** The node to which the signer has handed the name over, if any. */
  @Nullable NodeId nextOwner() {
    return signature == null ? null : signature.nextOwner();
  }

  /** The one object that stands for all grants that differ from this only in their signature. */
  Grant unsigned() {
    return signature == null ? this : grantedLease.grant(before, standing);
  }

  /** The signature that remains after this grant; {@code unused} if its claim has not won. */
  @Nullable Signature signatureLeft(boolean unused) {
    return unused || !inherited ? signature : null;
  }
}
