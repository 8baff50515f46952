package dev.troupe.log.store;

import static dev.troupe.log.store.LogLayout.block;
import static dev.troupe.log.store.LogLayout.bytes;

import dev.troupe.log.wire.Ballot;
import dev.troupe.log.wire.Chain;
import dev.troupe.log.wire.Epoch;
import dev.troupe.log.wire.Head;
import dev.troupe.log.wire.Reminder;
import dev.troupe.log.wire.SeatEntry;
import dev.troupe.log.wire.Version;
import dev.troupe.process.Bytes;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/** Reads the entries of the folder formats up to 10, whose numbers all have their full width. */
final class FormerEntries {
  /** A bit beside the number of a chain's epochs: its {@link Chain#datedMillis} ends the entry. */
  private static final int DATED = 0x40;

  private FormerEntries() {}

  static SeatEntry read(Bytes name, ByteBuffer in) {
    var promise = new Ballot(in.getLong(), in.getLong());
    var version = new Version(new Ballot(in.getLong(), in.getLong()), in.getLong());
    Bytes state = bytes(in);
    var reminders = new Reminder[in.getShort()];
    Arrays.setAll(reminders, _ -> new Reminder(bytes(in), in.getLong(), in.getLong(), bytes(in)));
    int shape = in.get();
    Chain chain = shape == 0 ? null : chain(in, shape & ~DATED);
    if (chain != null && (shape & DATED) != 0) {
      chain = chain.dated(in.getLong());
    }
    return new SeatEntry(name, promise, new Head(version, state, chain, List.of(reminders)));
  }

  private static Chain chain(ByteBuffer in, int epochs) {
    var last = new Epoch(in.getLong(), in.getLong(), in.getInt(), in.getLong());
    var chain = new Chain(last, in.getLong(), in.getLong(), in.getLong(), in.getLong(), block(in));
    if (epochs == 1) {
      return chain;
    }
    var earlier = new Epoch.Ended[epochs - 1];
    Arrays.setAll(earlier, _ -> new Epoch.Ended(in.getLong(), in.getLong(), in.getLong()));
    return chain.with(
        new Epoch(
            last.id(), last.era(), last.number(), last.began(), in.getLong(), List.of(earlier)));
  }
}
