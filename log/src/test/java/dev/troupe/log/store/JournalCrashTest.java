package dev.troupe.log.store;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.log.simulation.SpiedSegments;
import dev.troupe.log.store.JournalRig.Found;
import dev.troupe.log.store.JournalRig.Medium;
import dev.troupe.state.disk.Segments;
import dev.troupe.state.disk.Table;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The power fails at each write of a history in turn, and twice more soon after. */
class JournalCrashTest {
  @Test
  void onTheSimulatorsDiskNoCommitIsLost(@TempDir Path folder) {
    for (long seed = 0; seed < 40; seed++) {
      assertThat(cutEachWrite(Medium.MEMORY, folder, seed, 60)).isGreaterThan(100);
    }
  }

  @Test
  void onRealFilesNoCommitIsLost(@TempDir Path folder) {
    assertThat(cutEachWrite(Medium.FILES, folder, 1, 10)).isGreaterThan(20);
  }

  /** Returns how many writes the history has. */
  private static int cutEachWrite(Medium medium, Path folder, long seed, int commits) {
    for (int write = 0; ; write++) {
      try (var rig = new JournalRig(medium, folder.resolve("logs" + write))) {
        var history = new History(rig, seed, write);
        if (history.runs(commits, write)) {
          return write;
        }
        var _ = history.runs(6, history.chance.nextInt(4));
        var _ = history.runs(6, history.chance.nextInt(16));
        assertThat(history.runs(2, Integer.MAX_VALUE)).isTrue();
      }
    }
  }

  private static final class PowerCut extends RuntimeException {}

  private static final class History {
    private final JournalRig rig;
    private final SplittableRandom steps;
    private final SplittableRandom chance;

    /** By number. Those from {@link #confirmed} on are one page, which may or may not be kept. */
    private final List<Found> added = new ArrayList<>();

    private int confirmed;
    private int dropped;
    private int writesLeft;

    History(JournalRig rig, long seed, int write) {
      this.rig = rig;
      steps = new SplittableRandom(seed);
      chance = new SplittableRandom(seed << 20 | write);
    }

    /** One start. Returns false if the power has failed, as it does after so many writes. */
    boolean runs(int commits, int writes) {
      writesLeft = writes;
      try {
        var journal = new Journal(new CutSegments(rig.files), new CutTable(rig.table));
        check(journal);
        for (int i = 0; i < commits; i++) {
          commit(journal);
          dropped = steps.nextInt(3) == 0 ? steps.nextInt(dropped, confirmed + 1) : dropped;
          journal.dropBelow(dropped);
          rig.runChores(journal, ofSeconds(steps.nextInt(4) == 0 ? steps.nextInt(200) : 0));
        }
        return true;
      } catch (PowerCut _) {
        rig.files.mark(chance.nextBoolean() ? rig.files.marked() : 0);
        return false;
      } finally {
        rig.restart();
      }
    }

    private void check(Journal journal) {
      assertThat(journal.first()).isLessThanOrEqualTo(dropped);
      assertThat((int) journal.next()).isIn(confirmed, added.size());
      confirmed = (int) journal.next();
      added.subList(confirmed, added.size()).clear();
      assertThat(JournalRig.replay(journal))
          .isEqualTo(added.subList((int) journal.first(), confirmed));
    }

    private void commit(Journal journal) {
      for (int left = steps.nextInt(1, 4); left > 0; left--) {
        added.add(rig.change(added.size(), steps.nextDouble(1.8), steps.nextLong()));
        JournalRig.add(journal, added.getLast());
      }
      journal.commit();
      confirmed = added.size();
    }

    /** At the cut, it is left to chance whether the write takes effect. */
    private void wholeOrNot(Runnable write) {
      boolean isCut = writesLeft-- == 0;
      if (!isCut || chance.nextBoolean()) {
        write.run();
      }
      if (isCut) {
        throw new PowerCut();
      }
    }

    private final class CutSegments extends SpiedSegments {
      CutSegments(Segments real) {
        super(real);
      }

      @Override
      public void write(int segment, int offset, ByteBuffer sectors) {
        if (writesLeft-- != 0) {
          super.write(segment, offset, sectors);
        } else {
          tear(segment, offset, sectors);
        }
      }

      @Override
      public void clear(int segment, int dirtyBytes) {
        if (writesLeft-- != 0) {
          super.clear(segment, dirtyBytes);
        } else {
          tear(segment, 0, ByteBuffer.allocate(segmentBytes()));
        }
      }

      /** Any eighth of each sector is written, as a drive's own sectors are smaller. */
      private void tear(int segment, int offset, ByteBuffer sectors) {
        int length = sectors.remaining();
        byte[] old = list().contains(segment) ? read(segment) : new byte[0];
        byte[] torn = Arrays.copyOf(old, offset + length);
        double share = chance.nextDouble(0, 1.5);
        for (int at = 0, piece = sectorBytes() / 8; at < length; at += piece) {
          if (chance.nextDouble() < share) {
            sectors.get(sectors.position() + at, torn, offset + at, piece);
          }
        }
        super.write(segment, offset, ByteBuffer.wrap(torn, offset, length));
        throw new PowerCut();
      }

      @Override
      public void delete(int segment) {
        wholeOrNot(() -> super.delete(segment));
      }

      @Override
      public void mark(long number) {
        wholeOrNot(() -> super.mark(number));
      }
    }

    private final class CutTable implements Table {
      private final Table real;

      CutTable(Table real) {
        this.real = real;
      }

      @Override
      public byte @Nullable [] get(byte[] key) {
        return real.get(key);
      }

      @Override
      public void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
        real.scan(from, to, visitor);
      }

      @Override
      public void check() {
        real.check();
      }

      @Override
      public void commit(SortedMap<byte[], byte @Nullable []> changes) {
        wholeOrNot(() -> real.commit(changes));
      }
    }
  }
}
