package dev.troupe.state.write;

import dev.troupe.process.Bytes;
import dev.troupe.state.fact.Clearing;
import dev.troupe.state.fact.Dots;
import dev.troupe.state.fact.Lineage.Origin;
import dev.troupe.state.fact.Mint;
import dev.troupe.state.fact.Omissions;
import dev.troupe.state.fact.Row;
import dev.troupe.state.fact.Stamp;
import dev.troupe.state.fact.Trace;
import dev.troupe.state.message.Answer;
import dev.troupe.state.message.Query.Purpose;
import dev.troupe.state.read.Reader;
import dev.troupe.state.read.Scan;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Writes and finds {@linkplain Clearing clearings}, but only while a late row may be on its way.
 *
 * <p>Invariant: no write is refused for them. One that cannot be found counts as none.
 */
record Clearings(Reader reader, Mint mint, BooleanSupplier mayMissRows) {
  /** A store keeps only the latest at each leaf, so this is ample. */
  private static final int MOST = 16;

  /** The rows that go with the removal of others. An entity's own removal has its fence. */
  List<Row> of(int shard, List<Row> removed, Attempt attempt) {
    if (!mayMissRows.getAsBoolean()) {
      return List.of();
    }
    Optional<Long> remover = attempt.stamp().map(Stamp::entity);
    return removed.stream()
        .flatMap(row -> Clearing.of(row).stream())
        .filter(clearing -> !remover.equals(Optional.of(clearing.entity())))
        .distinct()
        .map(clearing -> clearing.toRow(mint, shard))
        .toList();
  }

  /** Passes on the origin that they give a {@code set}, unless the attempt is finished by then. */
  void find(Mutation.Replace replace, Answer seen, Attempt attempt, Consumer<Origin> then) {
    if (replace.codec() == null
        || !seen.caughtUp()
        || !mayMissRows.getAsBoolean()
        || !Dots.of(seen.slice().rows()).without(Dots.decode(seen.removed())).isEmpty()
        || !(attempt.stamp().orElse(null) instanceof Stamp by)) {
      then.accept(Origin.NONE);
      return;
    }
    Bytes leaf = Omissions.leafOf(replace.place());
    // The scope of a question must be a whole place, so this may read on past the leaf.
    new Scan(Clearing.keyFor(by.entity(), replace.key()), Trace.ROOT, Trace.exactly(leaf), MOST)
        .observe(
            reader,
            Purpose.REPLACE,
            Bytes.EMPTY,
            Bytes.EMPTY,
            found -> {
              if (attempt.mayWrite()) {
                then.accept(Clearing.originAfter(leaf, found.slice().rows()));
              }
            });
  }
}
