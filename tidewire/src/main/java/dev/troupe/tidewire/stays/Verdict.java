package dev.troupe.tidewire.stays;

/** The answer to an {@link Intent}. */
public sealed interface Verdict {
  /**
   * It is on three disks, the room's list says so, and no node goes by a stay that has ended. Other
   * nodes may have yet to hear of a join.
   */
  record Done(Revision revision) implements Verdict {
    /** The room's last change, which is this one. */
    public Version touched() {
      return new Version(revision.era(), revision.version());
    }
  }

  /**
   * It has had no effect, since it would undo a change from after its base. If it is still wanted,
   * read the room's head again and repeat it.
   *
   * @param touched the room's last change, and so the base for the next try
   * @param isRemoved whether the user is out of the room by a removal
   * @param unopposedFor for how many nanoseconds there has surely been no opposite change
   */
  record Stale(Version touched, boolean isRemoved, long unopposedFor) implements Verdict {}

  /** It has had no effect. */
  enum Denied implements Verdict {
    TOO_MANY_ROOMS,
    OVERLOADED,
    /** The record is out of reach, or a removal from that room is under way. */
    UNAVAILABLE
  }
}
