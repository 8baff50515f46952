package dev.troupe.state.write;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.process.Bytes;
import dev.troupe.state.WriteOutcome;
import dev.troupe.state.WrongTypeException;
import dev.troupe.state.crdt.Omissions;
import dev.troupe.state.crdt.Places;
import dev.troupe.state.crdt.Row;
import dev.troupe.state.message.Query.Purpose;
import dev.troupe.state.message.QueryAnswer;
import dev.troupe.state.read.ReadCoordinator;
import dev.troupe.state.read.Scan;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps adds and increments out of a collection whose class has moved. Those look at no other
 * element, so this node's first one looks at the collection's first.
 */
final class ClassChecks {
  private static final int REMEMBERED = 10_000;

  private final ReadCoordinator reader;
  private final SequencedSet<Spot> passed = new LinkedHashSet<>();

  ClassChecks(ReadCoordinator reader) {
    this.reader = reader;
  }

  /** Runs {@code then} if the attempt may write. Without a home in reach it may. */
  void check(Mutation.@Nullable Records records, Attempt attempt, Runnable then) {
    String key = attempt.mutation.key();
    if (records == null || passed.contains(new Spot(key, records.collection()))) {
      then.run();
      return;
    }
    new Scan(key, records.collection(), Bytes.EMPTY, 1)
        .observe(
            reader,
            Purpose.ADD,
            Bytes.EMPTY,
            Bytes.EMPTY,
            seen -> onObserved(records, attempt, seen, then));
  }

  private void onObserved(
      Mutation.Records records, Attempt attempt, QueryAnswer seen, Runnable then) {
    String key = attempt.mutation.key();
    if (seen.slice().rows().stream().anyMatch(row -> hasUnregisteredType(row, records.codec()))) {
      attempt.decline(
          WriteOutcome.Why.WRONG_TYPE,
          String.valueOf(WrongTypeException.unregisteredIn(key).getMessage()));
      return;
    }
    if (seen.caughtUp()
        && passed.add(new Spot(key, records.collection()))
        && passed.size() > REMEMBERED) {
      passed.removeFirst();
    }
    if (attempt.mayWrite()) {
      then.run();
    }
  }

  private static boolean hasUnregisteredType(Row row, Codec codec) {
    Bytes leaf = Omissions.leafOf(row.place());
    return Places.above(leaf).stream()
        .anyMatch(parent -> codec.hasUnregisteredType(Places.segment(leaf, parent.length())));
  }
}
