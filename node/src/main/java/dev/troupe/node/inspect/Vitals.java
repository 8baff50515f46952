package dev.troupe.node.inspect;

import dev.troupe.cluster.membership.MembershipStatus;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.Versions;
import dev.troupe.log.runtime.LogStatus;
import dev.troupe.names.runtime.NamesService;
import dev.troupe.node.health.Ailment;
import dev.troupe.node.stall.Spool;
import dev.troupe.state.StateMetrics;
import dev.troupe.state.service.StateService;
import dev.troupe.topics.owner.StuckExport;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one node says of itself.
 *
 * @param view the number of the newest that it has heard of
 * @param detoured the peers that it reaches only through another node
 * @param ailment what is wrong with its machine, or what it rests from
 * @param waitingFor why it is no member, has no leader, or its application cannot serve
 * @param catchingUp shards that it is a home of, and cannot answer for yet
 * @param behind the numbers of those shards
 * @param lagging shards that it answers for, but of which it is still fetching much that it missed
 * @param awaited nodes that do not answer, and may have the only current copy of such a shard
 * @param handingOver shards of which it has data that their homes may lack
 * @param savedMerging shards in which it does not count for saved state yet
 * @param savedAwaited nodes without which it cannot catch up with saved state
 * @param logsFull whether it has no room for the posts of durable topics
 * @param stuckExports how many of its topics' exports do not get on
 * @param longestStuck the first few of those, in words
 * @param diskHealthy whether it can store shared state, saved state and the view
 * @param diskInDoubt whether a crash or damage may have cost it a write that no home has
 * @param staleStore whether this start has set aside a store from before the horizon, which is
 *     still there
 * @param givenUp its kept processes that are down after too many restarts, by kind
 * @param frozen its queues and event loops that have run nothing for seconds
 * @param logBlocked whether the reader of its console has stopped
 * @param restoring whether it has lately started on a folder from a backup
 * @param soundBackup whether it runs on a backup in which it has found no store missing or damaged
 * @param backupsMembers the names in the view of the backup that it runs on, if it does
 * @param newestVersion the wire version of its release
 * @param lostRecords the durable messages of which it has found no sound copy, in words
 * @param handingOverMillis how old that data is at most. A node of 0.1.0 does not say
 * @param returningLogs whether it is giving shards with a loss on record what its disk has of them
 */
public record Vitals(
    InspectedNode.Phase phase,
    int processes,
    long mailboxBytes,
    long view,
    List<String> reaches,
    List<String> detoured,
    @Nullable Ailment ailment,
    @Nullable String waitingFor,
    int catchingUp,
    Set<Integer> behind,
    Set<Integer> lagging,
    List<String> awaited,
    int handingOver,
    int savedMerging,
    List<String> savedAwaited,
    boolean logsFull,
    int stuckExports,
    List<String> longestStuck,
    boolean diskHealthy,
    boolean diskInDoubt,
    boolean staleStore,
    List<NamesService.GivenUp> givenUp,
    @Nullable Instant certificateExpiry,
    List<String> frozen,
    boolean logBlocked,
    boolean restoring,
    boolean soundBackup,
    Set<String> backupsMembers,
    int newestVersion,
    List<String> lostRecords,
    @Nullable Long handingOverMillis,
    boolean returningLogs) {
  private static final int EXPORTS_NAMED = 5;

  /** A node of an older version says nothing of what it has given up, or is behind on. */
  public Vitals {
    givenUp = Objects.requireNonNullElse(givenUp, List.of());
    frozen = Objects.requireNonNullElse(frozen, List.of());
    detoured = Objects.requireNonNullElse(detoured, List.of());
    behind = Objects.requireNonNullElse(behind, Set.of());
    lagging = Objects.requireNonNullElse(lagging, Set.of());
    backupsMembers = Objects.requireNonNullElse(backupsMembers, Set.of());
    lostRecords = Objects.requireNonNullElse(lostRecords, List.of());
  }

  /** Of this node. It waits for nothing. */
  public static Vitals of(InspectedNode subject) {
    var counts = subject.engine().counts();
    MembershipStatus membership = subject.membership().status();
    StateMetrics state = subject.state().state().metrics();
    LogStatus log = subject.log().status();
    List<StuckExport> stuck = subject.topics().stuckExports();
    return new Vitals(
        subject.phase().get(),
        counts.processes(),
        counts.mailboxBytes(),
        membership.view(),
        subject.cluster().reachable().stream().map(Member::name).toList(),
        subject.streams().map(streams -> streams.get().detoured()).orElse(List.of()),
        subject.health().ailment(),
        Stream.of(membership.waitingFor(), subject.obstacles().first())
            .flatMap(Optional::stream)
            .reduce((own, applications) -> own + ", and for " + applications)
            .orElse(null),
        state.shardsCatchingUp(),
        new TreeSet<>(subject.state().shardsBehind()),
        new TreeSet<>(subject.state().shardsLagging()),
        subject.state().awaited(),
        state.shardsToHandOver(),
        log.seatsMerging(),
        log.awaited(),
        log.diskFull(),
        stuck.size(),
        stuck.stream().limit(EXPORTS_NAMED).map(Vitals::inWords).toList(),
        state.diskHealthy() && !membership.diskFailing() && !log.diskFailing(),
        !subject.state().vouchesForDisk(),
        subject.state().hasStaleStore()
            && StateService.keepsStale(subject.dataFolder().resolve("state")),
        subject.names().givenUp(),
        subject.certificateExpiry().get().orElse(null),
        subject.frozen(),
        Spool.isConsoleBlocked(),
        subject.restoration().isUnderWay(),
        subject.restoration().seemsSound(subject),
        subject.restoration().members(subject),
        Versions.NEWEST,
        subject.log().lostRecords(),
        subject.state().ageOfHints().toMillis(),
        subject.log().isReturningShards());
  }

  private static String inWords(StuckExport export) {
    return "%s at %s for %d s, since %s"
        .formatted(export.topic(), export.next(), export.since().toSeconds(), export.cause());
  }

  /** Of a home of this shard. One that is starting or catching up may have an empty disk. */
  boolean answersFor(int shard) {
    return diskHealthy && phase != InspectedNode.Phase.STARTING && !behind.contains(shard);
  }

  /** One that was only out of reach answers at once, however much it has missed. */
  boolean hasCurrentCopy(int shard) {
    return answersFor(shard) && !lagging.contains(shard);
  }
}
