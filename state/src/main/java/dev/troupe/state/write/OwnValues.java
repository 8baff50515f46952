package dev.troupe.state.write;

import dev.troupe.process.Bytes;
import dev.troupe.state.crdt.Dots;
import dev.troupe.state.crdt.Row;
import dev.troupe.state.crdt.Stamp;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * This node's rows in the registers that it has set last, so that its next {@code set} can name
 * them while they are out of reach. To displace them is not enough: another node may replace the
 * later row before the two have met.
 */
final class OwnValues {
  private static final int REMEMBERED = 100_000;

  private record Standing(
      int shard, Dots dots, Bytes at, @Nullable Row carrying, @Nullable Stamp by) {}

  private final LinkedHashMap<Spot, Standing> registers = new LinkedHashMap<>();
  private final BitSet shardsWithForgotten = new BitSet();

  /** Those that are not known to be removed on three disks; unless they may have been forgotten. */
  Optional<Dots> at(int shard, Spot register) {
    Standing standing = registers.get(register);
    if (standing != null) {
      return Optional.of(standing.dots);
    }
    return shardsWithForgotten.get(shard) ? Optional.empty() : Optional.of(new Dots());
  }

  /** The latest, if it has fields that only another version knows. See {@link CarriedValue}. */
  @Nullable Row carrying(Spot register) {
    Standing standing = registers.get(register);
    return standing == null ? null : standing.carrying;
  }

  /** Whether this node's latest write there was made by this run of an entity. */
  boolean isLastSetBy(Spot register, Stamp run) {
    return registers.get(register) instanceof Standing standing && run.equals(standing.by);
  }

  /** Where the latest was written, which may be under another spelling of the register's key. */
  Bytes lastPlace(Spot register) {
    return registers.get(register) instanceof Standing standing ? standing.at : register.place();
  }

  /** An entity removes a row. If it had set that, its next {@code set} replaces nothing. */
  void onFenced(Row row) {
    registers.computeIfPresent(
        new Spot(row.key(), row.place()),
        (_, last) ->
            row.isStamped()
                    && Stamp.of(row).equals(last.by)
                    && last.dots.contains(row.writer(), row.counter())
                ? new Standing(
                    last.shard, last.dots.without(Dots.of(List.of(row))), last.at, null, last.by)
                : last);
  }

  /** {@code carries} tells whether the first row has fields that only another version knows. */
  void put(int shard, Spot register, Dots dots, List<Row> values, boolean carries) {
    Row row = values.getFirst();
    // A second value is not remembered, so the next set has to find it at a home.
    Stamp by = row.isStamped() && values.size() == 1 ? Stamp.of(row) : null;
    Bytes at = row.place().equals(register.place()) ? register.place() : row.place();
    registers.putLast(register, new Standing(shard, dots, at, carries ? row : null, by));
    if (registers.size() > REMEMBERED) {
      shardsWithForgotten.set(registers.pollFirstEntry().getValue().shard);
    }
  }
}
