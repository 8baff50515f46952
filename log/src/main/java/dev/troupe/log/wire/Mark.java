package dev.troupe.log.wire;

/** The end of a {@link Block}: its last offset and its author. */
public record Mark(long offset, long author) {
  /** If this is acknowledged, so are all earlier blocks of its author. */
  public boolean vouchesFor(Block block) {
    return block.author() == author && block.last() <= offset;
  }
}
