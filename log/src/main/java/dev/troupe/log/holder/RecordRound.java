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

    /** The seats are about to be asked for the first time. */
    void onTurn();

    /**
     * A quorum has agreed.
     *
     * @param head after a promise, it has the version with which to commit
     * @param copies how many seats have answered so
     * @param credit to be given back once the head has been passed on
     */
    void onAgreed(Head head, long era, int copies, RecordLine.Credit credit);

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

  /** The allowance of a round that has no turn, and so no credit. It learns only the size. */
  private static final int SIZE_ONLY = 1;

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
  private boolean hasBegun;

  /** 0 while the record's size is unknown. */
  private int expectedBytes;

  private int allowance;

  /** Null unless it has a turn. */
  private RecordLine.@Nullable Credit credit;

  private RecordRound(LogHolder holder, String name, Purpose purpose, Head proposed, Asker asker) {
    key = Bytes.copyOf(name.getBytes(UTF_8));
    this.holder = holder;
    this.name = name;
    this.purpose = purpose;
    this.proposed = proposed;
    this.asker = asker;
  }

  /** {@code expectedBytes} is the size that the record last had, or 0. */
  public static RecordRound toRead(LogHolder holder, String name, int expectedBytes, Asker asker) {
    var read = new RecordRound(holder, name, Purpose.READ, Head.NONE, asker);
    read.expectedBytes = expectedBytes;
    return read;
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
    if (!hasBegun) {
      asker.onTurn();
    }
    if (isOverdue(holder.now())) {
      asker.onGivenUp(holder.whyUnanswered(shard()));
      return false;
    }
    if (!hasBegun) {
      hasBegun = true;
      deadline = holder.now() + LogTiming.COMMIT.toNanos();
    }
    allowance =
        purpose == Purpose.COMMIT
            ? 0
            : Math.max(line().allowance(), expectedBytes + expectedBytes / 8); // It may grow.
    credit = line().hold(allowance);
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
    if (purpose == Purpose.READ && headsDiffer) {
      endTurn();
      asker.onContested();
      return;
    }
    RecordLine.Credit forResult = line().hold(highest.state().length());
    if (purpose != Purpose.COMMIT) {
      line().onFound(highest.state().length());
    }
    endTurn();
    Head head =
        switch (purpose) {
          case READ -> highest;
          case PROMISE -> highest.with(new Version(ballot, 0));
          case COMMIT -> proposed;
        };
    asker.onAgreed(head, holder.eraOf(shard()), round == null ? 0 : round.copies(), forResult);
  }

  @Override
  void onTooLarge(int stateBytes) {
    endTurn();
    expectedBytes = stateBytes;
    if (line() == holder.largeRecords) {
      line().add(this);
    } else {
      line().addAhead(this);
    }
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
    } else if (credit != null && !late.isWorkedOn(now)) {
      endTurn(); // A group that is down must not hold up the others.
      if (purpose != Purpose.COMMIT) {
        late.cancel();
        allowance = SIZE_ONLY;
        ask();
      }
    }
  }

  private boolean isOverdue(long now) {
    return !asker.isWaiting() || now - deadline >= 0;
  }

  private void ask() {
    LogOperation operation =
        switch (purpose) {
          case READ -> new LogOperation.Read(key, allowance);
          case PROMISE -> {
            ballot = holder.nextBallot();
            yield new LogOperation.Promise(key, ballot, allowance);
          }
          case COMMIT -> holder.encoder.pack(key, proposed);
        };
    int disks = purpose == Purpose.COMMIT ? holder.copiesOfRecords() : 1;
    round = new QuorumRound(holder, this, operation, disks);
    holder.start(round);
  }

  private void endTurn() {
    if (credit instanceof RecordLine.Credit held) {
      credit = null;
      held.giveBack(Runnable::run);
      line().onTurnOver(this);
    }
  }

  private RecordLine line() {
    if (expectedBytes > RecordLine.LARGEST_SMALL) {
      return holder.largeRecords;
    }
    return purpose == Purpose.READ ? holder.recordReads : holder.recordWrites;
  }
}
