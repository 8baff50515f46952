package dev.troupe.log.store;

import dev.troupe.log.wire.Ballot;
import dev.troupe.log.wire.EntryDigest;
import dev.troupe.log.wire.Version;
import dev.troupe.process.Bytes;
import java.util.ArrayList;
import java.util.List;

/**
 * A merge's digests as they travel. The stripes pack and unpack them, so the protocol's thread only
 * copies an array.
 *
 * <pre>each: its name, its version, and whether a promise follows that is not the version's ballot
 * </pre>
 */
public final class PackedDigests {
  private static final int MOST_BYTES_BESIDE_A_NAME =
      1 + 4 * Long.BYTES + 2 * PackedOutput.MOST_BYTES_A_NUMBER;

  private PackedDigests() {}

  public static Bytes pack(List<EntryDigest> digests) {
    int names = digests.stream().mapToInt(it -> it.name().length()).sum();
    var out = new PackedOutput().begin(names + digests.size() * MOST_BYTES_BESIDE_A_NAME);
    for (EntryDigest digest : digests) {
      Ballot ballot = digest.version().ballot();
      out.putBytes(digest.name()).putLong(ballot.round()).putLong(ballot.proposer());
      out.putPacked(digest.version().number()).put(digest.promise().equals(ballot) ? 0 : 1);
      if (!digest.promise().equals(ballot)) {
        out.putLong(digest.promise().round()).putLong(digest.promise().proposer());
      }
    }
    return out.toBytes();
  }

  public static List<EntryDigest> unpack(Bytes packed) {
    List<EntryDigest> digests = new ArrayList<>();
    for (var in = new PackedInput(packed.toArray(), 0); in.remaining() > 0; ) {
      Bytes name = in.getBytes();
      var version = new Version(new Ballot(in.getLong(), in.getLong()), in.getPacked());
      Ballot promise = in.get() == 0 ? version.ballot() : new Ballot(in.getLong(), in.getLong());
      digests.add(new EntryDigest(name, promise, version));
    }
    return digests;
  }
}
