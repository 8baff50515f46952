package dev.troupe.log.seat;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.log.store.CommitEncoder;
import dev.troupe.log.store.Heads;
import dev.troupe.log.store.OpenStore;
import dev.troupe.log.wire.Ballot;
import dev.troupe.log.wire.Floor;
import dev.troupe.log.wire.Head;
import dev.troupe.log.wire.LogOperation;
import dev.troupe.log.wire.SeatEntry;
import dev.troupe.log.wire.Verdict;
import dev.troupe.log.wire.Version;
import dev.troupe.process.Bytes;
import dev.troupe.state.disk.MemoryStorage;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** What one seat does with requests in any order. */
class AcceptorTest {
  private static final Bytes NAME = Bytes.copyOf(new byte[] {1});
  private static final Ballot LOW = new Ballot(1, 9);
  private static final Ballot HIGH = new Ballot(2, -9);

  private final MemoryStorage disk = new MemoryStorage();
  private OpenStore store = new OpenStore(disk, 1, 0, 0);
  private Heads heads = store.heads();

  @Test
  void aCommitThatArrivesLateLeavesTheHigherHead() {
    commit(LOW, 2);
    commit(LOW, 1);

    assertThat(promise(HIGH)).isEqualTo(new Verdict.Promised(head(LOW, 2)));
  }

  @Test
  void aPromiseFencesOffLowerBallots() {
    promise(HIGH);

    assertThat(commit(LOW, 1)).isEqualTo(new Verdict.Outbid(HIGH));
    assertThat(promise(LOW)).isEqualTo(new Verdict.Outbid(HIGH));
    assertThat(promise(HIGH)).isEqualTo(new Verdict.Promised(Head.NONE));
  }

  @Test
  void aPromiseWithoutAHeadIsMergedToo() {
    commit(LOW, 1);
    var promised = new SeatEntry(NAME, HIGH, head(LOW, 1));
    assertThat(promised.digest().addsTo(heads.get(0, NAME).digest())).isTrue();

    heads.put(0, heads.get(0, NAME).merge(promised));

    assertThat(commit(LOW, 2)).isEqualTo(new Verdict.Outbid(HIGH));
  }

  /** Rivals' promises, floors and late commits, between seals and restarts. */
  @Test
  void itAnswersAsItsRulesSayHoweverItStores() {
    var random = new SplittableRandom(1);
    Ballot promised = Ballot.NONE;
    Ballot floor = Ballot.NONE;
    Head highest = Head.NONE;
    Set<Class<?>> kinds = new HashSet<>();
    for (int step = 0; step < 5_000; step++) {
      var ballot = new Ballot(1 + step / 20 + random.nextInt(2), random.nextInt(2));
      Ballot fence = promised.isAbove(ballot) ? promised : floor;
      Verdict refusal = fence.isAbove(ballot) ? new Verdict.Outbid(fence) : null;
      switch (random.nextInt(20)) {
        case 0 -> {
          heads.raiseFloor(0, new Floor(ballot, Ballot.NONE));
          floor = floor.max(ballot);
        }
        case 1, 2, 3 -> {
          Verdict verdict = promise(ballot);
          assertThat(verdict).isEqualTo(refusal != null ? refusal : new Verdict.Promised(highest));
          promised = refusal != null ? promised : ballot;
          kinds.add(verdict.getClass());
        }
        case 4 -> store.sealAll();
        case 5 -> {
          store = new OpenStore(disk, 1, random.nextInt(2) << 20, 0);
          heads = store.heads();
        }
        default -> {
          int number = random.nextInt(10);
          Verdict verdict = commit(ballot, number);
          assertThat(verdict).isEqualTo(refusal != null ? refusal : new Verdict.Stored());
          promised = refusal != null ? promised : ballot;
          highest = refusal != null ? highest : highest.max(head(ballot, number));
          kinds.add(verdict.getClass());
        }
      }
      heads.commit();
      assertThat(heads.get(0, NAME)).isEqualTo(new SeatEntry(NAME, promised, highest));
    }
    assertThat(kinds).hasSize(3);
  }

  private Verdict promise(Ballot ballot) {
    return Acceptor.apply(heads, 0, new LogOperation.Promise(NAME, ballot));
  }

  private Verdict commit(Ballot ballot, long number) {
    return Acceptor.apply(heads, 0, new CommitEncoder().pack(NAME, head(ballot, number)));
  }

  private static Head head(Ballot ballot, long number) {
    return new Head(new Version(ballot, number), Bytes.copyOf(new byte[] {(byte) number}));
  }
}
