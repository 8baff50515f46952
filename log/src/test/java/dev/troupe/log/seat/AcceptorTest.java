package dev.troupe.log.seat;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.log.store.CommitEncoder;
import dev.troupe.log.store.Heads;
import dev.troupe.log.store.OpenStore;
import dev.troupe.log.wire.Ballot;
import dev.troupe.log.wire.Head;
import dev.troupe.log.wire.LogOperation;
import dev.troupe.log.wire.SeatEntry;
import dev.troupe.log.wire.Verdict;
import dev.troupe.log.wire.Version;
import dev.troupe.process.Bytes;
import dev.troupe.state.disk.MemoryStorage;
import org.junit.jupiter.api.Test;

/** What one seat does with requests in any order. */
class AcceptorTest {
  private static final Bytes NAME = Bytes.copyOf(new byte[] {1});
  private static final Ballot LOW = new Ballot(1, 9);
  private static final Ballot HIGH = new Ballot(2, -9);

  private final Heads heads = new OpenStore(new MemoryStorage(), 1, 0, 0).heads();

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
