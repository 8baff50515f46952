package dev.troupe.log.wire;

/**
 * What a seat has of all names of a shard at once, so that it need not keep the empty ones.
 *
 * <p>A <em>sweep</em> is an opening of the whole shard. Every seat promises its ballot, and the
 * sweeping seat merges from all of them. It then commits, to itself, an empty head of that ballot
 * for each name that is empty or unknown, by raising {@code swept} and deleting those entries.
 *
 * <p><b>Invariant:</b> a seat takes over another's {@code swept} only with all its entries.
 *
 * @param promise holds for every name
 * @param swept a name without a head has an empty one of this ballot
 */
public record Floor(Ballot promise, Ballot swept) {
  public static final Floor NONE = new Floor(Ballot.NONE, Ballot.NONE);

  /** The head that a stored one stands for. */
  public Head complete(Head stored) {
    return stored.version().equals(Version.NONE) ? stored.with(new Version(swept, 0)) : stored;
  }

  public Floor max(Floor other) {
    return new Floor(promise.max(other.promise), swept.max(other.swept));
  }
}
