package dev.troupe.state.message;

import dev.troupe.process.Bytes;
import dev.troupe.state.crdt.Dots;
import java.util.List;
import java.util.stream.Stream;

/**
 * Which dots of a shard the answer to a search accounts for, so that the next need not look at
 * them. A search that has covered none so far gets the first rows of its scope, and must read the
 * rest itself. Any other gets those rows of its scope whose dots it has not covered.
 *
 * @param covered encoded dots, whose rows are given, lie elsewhere or are removed
 * @param doubtful encoded dots whose removal may be on too few disks to last
 * @param homes the names of those who answered as homes that have caught up
 */
public record Coverage(Bytes covered, Bytes doubtful, List<String> homes) {
  /** That of an answer to anything but a search. */
  public static final Coverage NONE = new Coverage(Bytes.EMPTY, Bytes.EMPTY, List.of());

  /** That of two answers together. */
  Coverage and(Coverage other) {
    return other.equals(NONE)
        ? this
        : new Coverage(
            union(covered, other.covered),
            union(doubtful, other.doubtful),
            Stream.concat(homes.stream(), other.homes.stream()).toList());
  }

  private static Bytes union(Bytes one, Bytes other) {
    Dots both = Dots.decode(one);
    both.addAll(Dots.decode(other));
    return both.encode();
  }
}
