package dev.troupe.tidewire.membership;

import dev.troupe.log.RecordPromise;
import dev.troupe.log.RecordRead;
import dev.troupe.log.RecordStore;
import dev.troupe.names.KeepAlive;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Kept;
import dev.troupe.node.Node;
import dev.troupe.state.SharedSet;
import dev.troupe.tidewire.lease.Leases;
import dev.troupe.tidewire.stays.Intent;
import dev.troupe.tidewire.stays.Revision;
import dev.troupe.tidewire.stays.Stays;
import dev.troupe.tidewire.stays.Verdict;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** One node's access to the users' records. Nothing here is tried twice. Thread-safe. */
public final class Memberships {
  /** The messages that cross nodes or are stored, for the node to register. */
  public static final List<Class<?>> MESSAGES =
      List.of(
          ClerkMessage.class,
          Verdict.class,
          Stays.class,
          Revision.class,
          ClerkMoves.HowLong.class,
          Leases.MESSAGES);

  /** Makes a room's name the key of its list of members. */
  public static final String MEMBERS_OF = "members/";

  private static final String RECORDS = "stays";

  /** Makes a user's name the key whose shard has the user's record and lease. */
  public static final String STAYS_OF = RECORDS + "/";

  /** Few enough for a crowd to fill their batches. Their notes are stored, so this is fixed. */
  static final int CLERKS = 64;

  private static final Duration TO_ANNOUNCE = Duration.ofSeconds(1);
  private static final Duration TO_SETTLE = Duration.ofSeconds(4);
  private static final Duration TO_REPAIR = Duration.ofSeconds(10);

  private final Node node;
  private final RecordStore<Stays> records;
  private final Leases leases;
  private final Supplier<CompletableFuture<Void>> whenUsable;
  private final KeepAlive<ClerkMessage> clerks;
  private final ClerkMoves moves;
  private final SpareReplay replay;

  /** Each answer is a copy of the record. */
  private final SharedReads<Stays> settled =
      new SharedReads<>(
          user -> clerk(user).ask(reply -> new ClerkMessage.Settle(user, reply), TO_SETTLE));

  /**
   * Holds no lease until {@link #start}.
   *
   * @param listener takes note of a revision before it returns, and says whether a copy on this
   *     node may now be trusted less. It must not block
   * @param whenUsable what a user without a record waits for, since it may have yet to be converted
   */
  public Memberships(
      Node node,
      KeepAliveOptions options,
      Predicate<Revision> listener,
      Supplier<CompletableFuture<Void>> whenUsable) {
    this.node = node;
    this.whenUsable = whenUsable;
    records = node.recordStore(RECORDS, Stays.class, Stays.NONE);
    leases = new Leases(node, STAYS_OF, listener);
    moves = new ClerkMoves(node, records, this::clerk);
    replay = new SpareReplay(node, this::readNow);
    var office = new NodesOffice();
    clerks =
        node.keepWithNotes(
            "stays-clerk",
            Note.class,
            Note.NONE,
            note -> new Clerk(office, note),
            options.withRevival());
  }

  /** See {@link Leases#start}. */
  public void start() {
    leases.start();
    node.spawn(new Spares(node, this));
    node.spawn(replay);
  }

  /**
   * A copy is good only under its user's lease, and only if the listener was there for the read.
   */
  public Leases leases() {
    return leases;
  }

  /**
   * Reads a committed record, which has every change that was committed before this call. That is
   * one read of a majority, unless a write is under way or was cut short, or the era is new.
   *
   * @return fails within 10 s. Cancelling it ends the read
   */
  public CompletableFuture<Stays> read(String user) {
    if (isUsable()) {
      return readNow(user);
    }
    return readNow(user)
        .thenCompose(
            stays ->
                stays.version() > 0
                    ? CompletableFuture.completedFuture(stays)
                    : whenUsable.get().thenCompose(_ -> readNow(user)));
  }

  private CompletableFuture<Stays> readNow(String user) {
    long replayed = replay.doneThrough();
    CompletableFuture<RecordRead<Stays>> read = records.read(user);
    var result = new CompletableFuture<Stays>();
    var _ =
        read.thenCompose(
                found ->
                    found instanceof RecordRead.Settled<Stays>(var stays, long era)
                            && (stays.version() == 0
                                ? lostIn(user) <= replayed
                                : stays.era() == era)
                        ? CompletableFuture.completedFuture(stays.inEra(era))
                        : settled.of(user).orTimeout(TO_SETTLE.toMillis(), TimeUnit.MILLISECONDS))
            .whenComplete(
                (stays, failure) -> {
                  if (failure == null) {
                    result.complete(stays);
                  } else {
                    result.completeExceptionally(failure);
                  }
                });
    var _ = result.whenComplete((_, _) -> read.cancel(false));
    return result;
  }

  /**
   * Says that a change will probably follow within two seconds. The clerk then takes its first
   * steps while the caller finds out what to ask for. It has no other effect.
   */
  public void expect(String user) {
    if (isUsable()) {
      // A plain send would hold its caller back, or throw, while the clerk is out of reach.
      var _ = clerk(user).<Boolean>ask(reply -> new ClerkMessage.Expect(user, reply), TO_ANNOUNCE);
    }
  }

  /**
   * Asks for a change. It may be sent again as it is, at any time.
   *
   * @return fails if the outcome is unknown, after {@code patience} at the latest
   */
  public CompletableFuture<Verdict> change(String user, Intent intent, Duration patience) {
    Supplier<CompletableFuture<Verdict>> ask =
        () ->
            clerk(user)
                .ask(
                    reply -> new ClerkMessage.Amend(user, intent, patience.toNanos(), reply),
                    patience);
    return isUsable() ? ask.get() : read(user).thenCompose(_ -> ask.get());
  }

  /**
   * Makes {@code stays} the record of a user who has none, and lists its rooms.
   *
   * @return completes once the user has a record, this or another. It fails within 10 s
   */
  public CompletableFuture<Boolean> adopt(String user, Stays stays) {
    return clerk(user).ask(reply -> new ClerkMessage.Adopt(user, stays, reply), TO_REPAIR);
  }

  /**
   * Brings what the lists of these rooms say of the user into line with its record.
   *
   * @return fails within 10 s
   */
  public CompletableFuture<Boolean> relist(String user, Set<String> rooms) {
    Set<String> copy = Set.copyOf(rooms);
    return clerk(user).ask(reply -> new ClerkMessage.Relist(user, copy, reply), TO_REPAIR);
  }

  /** The users who may have a record, in one of the {@link RecordStore#SHARDS}. */
  public CompletableFuture<List<String>> usersIn(int shard) {
    return records.ids(shard);
  }

  /** A room's list. Only the clerks may write it. */
  public SharedSet<String> membersOf(String room) {
    return node.state().set(MEMBERS_OF + room, String.class);
  }

  /** The entity that writes the user's record, for placing or inspecting it. */
  public Kept<?> clerkOf(String user) {
    return clerk(user);
  }

  CompletableFuture<Boolean> dropSpares(String user) {
    return clerk(user).ask(reply -> new ClerkMessage.DropSpares(user, reply), TO_REPAIR);
  }

  /** The number of the view that has last recorded a loss of the record's shard, or 0. */
  private long lostIn(String user) {
    return node.cluster()
        .view()
        .map(view -> view.logs().lostIn(view.shardOf(STAYS_OF + user)))
        .orElse(Long.MAX_VALUE);
  }

  private boolean isUsable() {
    return whenUsable.get().state() == Future.State.SUCCESS;
  }

  private Kept<ClerkMessage> clerk(String user) {
    return clerks.get(Integer.toString(clerkNumber(user)));
  }

  private int clerkNumber(String user) {
    return records.shardOf(user) % CLERKS;
  }

  private final class NodesOffice implements Office {
    @Override
    public CompletableFuture<RecordPromise<Stays>> promise(String user) {
      return moves.timing(user, records.promise(user));
    }

    @Override
    public CompletableFuture<Boolean> spread(List<Revision> revisions) {
      return leases.spread(revisions);
    }

    @Override
    public SharedSet<String> membersOf(String room) {
      return Memberships.this.membersOf(room);
    }

    @Override
    public SharedSet<Revision> sparesOf(String user) {
      return Spares.of(node.state(), clerkNumber(user)).at(user);
    }

    @Override
    public boolean awaitsSpares(String user) {
      return lostIn(user) > replay.doneThrough();
    }

    @Override
    public boolean isLeaving(String user) {
      return moves.isLeaving(user);
    }

    @Override
    public boolean reachesThreeDisks() {
      return 1 + node.cluster().reachable().size() >= Math.min(3, members());
    }

    @Override
    public int members() {
      return node.cluster().view().map(view -> view.members().size()).orElse(1);
    }

    @Override
    public long nanoTime() {
      return node.nanoTime();
    }
  }
}
