package dev.troupe.tidewire.stays;

/**
 * A request for a change.
 *
 * @param base a version that was committed before the sender last showed that it was waiting, and
 *     before the effect's head was read. That of a join must be {@link Version#NONE} or come from a
 *     {@link Verdict}, since only then have all nodes heard of the last stay's end
 * @param isOwn whether it comes from a client of the user, and not from the deployment
 */
public record Intent(Effect effect, Version base, boolean isOwn) {}
