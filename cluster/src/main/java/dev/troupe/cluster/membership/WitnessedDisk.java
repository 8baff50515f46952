package dev.troupe.cluster.membership;

import dev.troupe.cluster.protocol.Disk;
import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.Marks;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * The disk of a voter's views and ballots, which notes their hashes in {@link Marks}. So a later
 * start can prove that it has them as the earlier ones left them, and answer in their place.
 *
 * <p><b>Invariant:</b> once both files were read, they have all that the listed starts have saved.
 */
final class WitnessedDisk implements Disk {
  private static final List<String> FILES = List.of(AgreementStore.FILE, Ballots.FILE);

  /** Each file has two marks: for what was last written, and for a write that is under way. */
  private static final int STARTS = 2 * FILES.size();

  private static final int MOST_STARTS = 8;

  private final Disk disk;
  private final Marks marks;
  private final long self;

  WitnessedDisk(Host<?> host, Disk disk) {
    this.disk = disk;
    marks = host.marks(Membership.NAME);
    self = host.self().id().incarnation();
  }

  /** Call it once both files were read. Returns the earlier starts that this one continues. */
  List<Long> begin() {
    List<Long> earlier =
        IntStream.range(STARTS, STARTS + MOST_STARTS)
            .mapToObj(marks::get)
            .filter(start -> start != 0)
            .toList();
    for (int i = 0; i < Math.min(earlier.size(), MOST_STARTS - 1); i++) {
      marks.set(STARTS + 1 + i, earlier.get(i));
    }
    marks.set(STARTS, self);
    return earlier;
  }

  @Override
  public Optional<byte[]> read(String name) throws IOException {
    int written = 2 * FILES.indexOf(name);
    long found = 0;
    try {
      Optional<byte[]> content = disk.read(name);
      found = hashOf(content.orElse(new byte[0]));
      return content;
    } finally {
      if (found == 0 || (found != marks.get(written) && found != marks.get(written + 1))) {
        IntStream.range(STARTS, STARTS + MOST_STARTS).forEach(index -> marks.set(index, 0));
      }
      marks.set(written, found);
      marks.set(written + 1, found);
    }
  }

  @Override
  public void write(String name, byte[] content) throws IOException {
    int written = 2 * FILES.indexOf(name);
    long hash = hashOf(content);
    marks.set(written + 1, hash);
    disk.write(name, content);
    marks.set(written, hash);
  }

  private static long hashOf(byte[] content) {
    return UUID.nameUUIDFromBytes(content).getLeastSignificantBits();
  }
}
