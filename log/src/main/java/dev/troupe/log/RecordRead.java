package dev.troupe.log;

/**
 * What a {@linkplain RecordStore#read read} has found.
 *
 * @param <S> the type of the record
 */
public sealed interface RecordRead<S> {
  /**
   * The value is committed, and no older than any that was acknowledged or read before this read
   * began.
   *
   * @param value the store's initial one if the id has no record
   * @param era changes when the record may have gone back: at a restore, or a recorded loss of
   *     disks. It is the same for all ids of a shard. A loss raises it, by less than 2<sup>33</sup>
   *     in all, and a restore draws it anew
   * @param <S> the type of the record
   */
  record Settled<S>(S value, long era) implements RecordRead<S> {}

  /**
   * The replicas differ, or a write has begun and not ended. That may last until the next commit,
   * so ask the record's writer, which can settle it by committing what its promise finds.
   *
   * @param <S> the type of the record
   */
  record Unsettled<S>() implements RecordRead<S> {}
}
