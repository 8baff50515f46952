package dev.troupe.log.wire;

import dev.troupe.process.Bytes;
import java.util.List;

/** What a reader, or a seat that repairs, asks one seat. See {@link LogReply}. */
public sealed interface LogQuestion {
  /**
   * Return consecutive blocks with records above {@code after} and up to {@code through}, from the
   * first that you have.
   *
   * @param known is acknowledged in {@code epoch}, and not below {@code through}
   * @param amended return none below this offset, unless you have applied the {@link Amendment}s up
   *     to it
   * @param hiding pass over the blocks of this {@linkplain Hiding#packed packed} one, as if they
   *     were gone
   * @param weighs tell {@link LogReply.Fetched#goneBytes} too
   */
  record Fetch(
      Bytes name,
      Epoch epoch,
      Mark known,
      long after,
      long through,
      int enoughBytes,
      Detail detail,
      long amended,
      List<Long> hiding,
      boolean weighs)
      implements LogQuestion {
    /** For one who applies the amendments itself. */
    public Fetch(
        Bytes name,
        Epoch epoch,
        Mark known,
        long after,
        long through,
        int enoughBytes,
        boolean keysOnly) {
      this(
          name,
          epoch,
          known,
          after,
          through,
          enoughBytes,
          keysOnly ? Detail.OUTLINES : Detail.WHOLE,
          0,
          List.of(),
          false);
    }

    public Fetch above(long offset) {
      return new Fetch(
          name, epoch, known, offset, through, enoughBytes, detail, amended, hiding, weighs);
    }

    public Fetch weighing() {
      return new Fetch(
          name, epoch, known, after, through, enoughBytes, detail, amended, hiding, true);
    }

    public boolean keysOnly() {
      return detail != Detail.WHOLE;
    }
  }

  /** Return the lowest blocks that you have within a gap, though nobody vouches for them. */
  record Strays(Fetch gap) implements LogQuestion {}

  /** From a spare to a home: merge these, and fetch what you then lack. */
  record Offer(List<SeatEntry> entries) implements LogQuestion {}

  /** Take each as an {@link Offer}, if you have nothing to learn from its entry. */
  record Mentions(List<Mention> all) implements LogQuestion {}

  /** An entry in brief. The chain is without its records. */
  record Mention(EntryDigest digest, Chain chain) {}

  /**
   * From a former seat, while a loss is on record and not accepted: merge these. A home tells how
   * {@linkplain LogReply.Whole whole} each is then.
   *
   * @param blocks filed ones of the only entry, for a home to take
   * @param isLast whether no more of those follow, so that it should fetch the rest
   */
  record Returned(List<SeatEntry> entries, List<Block> blocks, boolean isLast)
      implements LogQuestion {}

  /** Return your entry, if its head is above this version. */
  record Newer(Bytes name, Version than) implements LogQuestion {}

  /**
   * Return the next names that have this prefix. Only a seat that votes answers.
   *
   * @param withState whether they must have a state, or else a chain
   */
  record Names(Bytes prefix, Bytes after, boolean withState) implements LogQuestion {}

  /** Return the entries of these names, as for {@link Names}. Only a seat that votes answers. */
  record Ends(List<Bytes> names) implements LogQuestion {}
}
