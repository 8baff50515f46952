package dev.troupe.tidewire.stays;

import dev.troupe.process.TypeName;
import org.jspecify.annotations.Nullable;

/**
 * The news that a version of a user's record is committed. It may come twice, and out of order.
 *
 * @param effect what leads to it from the version before. If that is null, any room may have
 *     changed, and a copy of an earlier version must be read again
 */
@TypeName("tidewire.Revision")
public record Revision(String user, long era, long version, @Nullable Effect effect) {}
