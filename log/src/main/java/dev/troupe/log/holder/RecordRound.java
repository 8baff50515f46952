package dev.troupe.log.holder;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.troupe.log.time.LogTiming;
import dev.troupe.log.wire.Ballot;
import dev.troupe.log.wire.Head;
import dev.troupe.log.wire.LogOperation;
import dev.troupe.log.wire.Version;
import dev.troupe.process.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * One read, promise or commit of a head that no process holds. Any thread may make one, and its
 * methods are steps of the protocol.
 *
 * <p><b>Invariant: a read gives only a head that is committed, and the latest such.</b> A quorum
 * must hold that very head and have promised no higher ballot. Equal heads alone would not do: a
 * merge can bring a failed commit to a seat that has promised the writer who will replace it.
 *
 * <p>A commit goes to all seats, so that those who outlive a zone already agree.
 */
public final class RecordRound extends RoundOwner {
  /** It is told of exactly one end, in a step of the protocol. */
  public interface Asker {
    boolean isWaiting();

    /**
     * A quorum has agreed.
     *
     * @param head after a promise, it has the version with which to commit
     * @param copies how many seats have answered so
     */
    void onAgreed(Head head, long era, int copies);

    /** A read has found no settled head, or a commit has met a higher promise. */
    void onContested();

    /** It has taken too long, or the asker no longer waits. */
    void onGivenUp(String why);
  }

  private enum Purpose {
    READ,
    PROMISE,
    COMMIT
  }

  private final LogHolder holder;
  private final String name;
  private final Bytes key;
  private final Purpose purpose;
  private final Head proposed;
  private final Asker asker;
  private @Nullable QuorumRound round;
  private Ballot ballot = Ballot.NONE;
  private int shard = -1;
  private long deadline;
  private boolean hasTurn;

  private RecordRound(LogHolder holder, String name, Purpose purpose, Head proposed, Asker asker) {
    key = Bytes.copyOf(name.getBytes(UTF_8));
    this.holder = holder;
    this.name = name;
    this.purpose = purpose;
    this.proposed = proposed;
    this.asker = asker;
  }

  public static RecordRound toRead(LogHolder holder, String name, Asker asker) {
    return new RecordRound(holder, name, Purpose.READ, Head.NONE, asker);
  }

  public static RecordRound toPromise(LogHolder holder, String name, Asker asker) {
    return new RecordRound(holder, name, Purpose.PROMISE, Head.NONE, asker);
  }

  /** {@code head} has the version that its promise gave, or the next after its last commit. */
  public static RecordRound toCommit(LogHolder holder, String name, Head head, Asker asker) {
    return new RecordRound(holder, name, Purpose.COMMIT, head, asker);
  }

  /** It begins when its turn has come. */
  public void enqueue() {
    deadline = holder.now() + LogTiming.READ.toNanos();
    line().add(this);
  }

  int sentBytes() {
    return proposed.weight();
  }

  /** Returns whether it has taken the turn. */
  boolean begin() {
    if (isOverdue(holder.now())) {
      asker.onGivenUp(holder.whyUnanswered(shard()));
      return false;
    }
    hasTurn = true;
    deadline = holder.now() + LogTiming.COMMIT.toNanos();
    ask();
    return true;
  }

  @Override
  int shard() {
    if (shard < 0) {
      shard = holder.shardOf(name);
    }
    return shard;
  }

  @Override
  boolean isOpening() {
    return purpose != Purpose.COMMIT;
  }

  @Override
  boolean commitsToAllSeats() {
    return true;
  }

  @Override
  void onAgreed(LogOperation operation, Head highest, boolean headsDiffer) {
    endTurn();
    if (purpose == Purpose.READ && headsDiffer) {
      asker.onContested();
      return;
    }
    Head head =
        switch (purpose) {
          case READ -> highest;
          case PROMISE -> highest.with(new Version(ballot, 0));
          case COMMIT -> proposed;
        };
    asker.onAgreed(head, holder.eraOf(shard()), round == null ? 0 : round.copies());
  }

  @Override
  void onOutbid(LogOperation operation, boolean hasRival) {
    if (purpose != Purpose.PROMISE) {
      endTurn();
      asker.onContested();
    } else if (isOverdue(holder.now())) {
      endTurn();
      asker.onGivenUp(holder.whyUnanswered(shard()));
    } else {
      ask();
    }
  }

  @Override
  void giveUpIfOverdue(QuorumRound late, long now) {
    if (isOverdue(now)) {
      late.cancel();
      endTurn();
      asker.onGivenUp(holder.whyUnanswered(shard()));
    } else if (!late.isWorkedOn(now)) {
      endTurn(); // A group that is down must not hold up the others.
    }
  }

  private boolean isOverdue(long now) {
    return !asker.isWaiting() || now - deadline >= 0;
  }

  private void ask() {
    LogOperation operation =
        switch (purpose) {
          case READ -> new LogOperation.Read(key);
          case PROMISE -> {
            ballot = holder.nextBallot();
            yield new LogOperation.Promise(key, ballot);
          }
          case COMMIT -> holder.encoder.pack(key, proposed);
        };
    int disks = purpose == Purpose.COMMIT ? holder.copiesOfRecords() : 1;
    round = new QuorumRound(holder, this, operation, disks);
    holder.start(round);
  }

  private void endTurn() {
    if (hasTurn) {
      hasTurn = false;
      line().onTurnOver(this);
    }
  }

  private RecordLine line() {
    return purpose == Purpose.READ ? holder.recordReads : holder.recordWrites;
  }
}
