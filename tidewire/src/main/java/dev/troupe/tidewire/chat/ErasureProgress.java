package dev.troupe.tidewire.chat;

/** The answer to a request for an {@link Erasure}. */
public sealed interface ErasureProgress {
  /**
   * No reader gets any of the posts that were accepted before the tag was given, and the disks wipe
   * them. Nothing that is posted from now on is erased, by this request or an earlier one.
   */
  record Done() implements ErasureProgress {}

  /** Send the same request again. */
  record UnderWay() implements ErasureProgress {}

  /** Nothing has been begun. Send the request again with this tag. */
  record NeedsTag(long tag) implements ErasureProgress {}

  /** A step has failed for too long, and part of it may be done. Send the request again. */
  record Failed() implements ErasureProgress {}
}
