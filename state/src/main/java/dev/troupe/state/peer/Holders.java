package dev.troupe.state.peer;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.Lane;
import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.Horizon;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import dev.troupe.process.Bytes;
import dev.troupe.process.NodeId;
import dev.troupe.state.crdt.DotAllocator;
import dev.troupe.state.message.StateMessage;
import dev.troupe.state.message.StateMessage.Cleared;
import dev.troupe.state.message.StateMessage.Present;
import dev.troupe.state.message.StateMessage.RollCall;
import dev.troupe.state.time.StateTiming;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Knows who may hold an acknowledged write that is on no home. Whoever must not overlook such a
 * write asks these <em>holders</em> as well as the homes. In a calm cluster there are none.
 *
 * <p>Invariant: a node has <em>cleared</em> a shard only if some home has each acknowledged write
 * that it holds of it. It takes that back when it stores a write in place of all homes, and when a
 * home changes or restarts. It clears the shard again once it has handed all of it over.
 *
 * <p>Nodes trade what they have cleared in roll calls. One that has not said, on its present stream
 * and since the shard got its present homes, counts as a holder of everything. One that becomes a
 * holder calls the roll before it confirms the write.
 *
 * <p>Former members cannot be asked. They count against a roll call until they have handed over, or
 * the {@link Horizon} has passed them.
 *
 * <p>A start after a crash cannot know that its disk has all that it once confirmed, since a folder
 * that was rolled back in place looks the same. So it counts as a missing disk, until it can
 * <em>vouch</em> for a shard: a conclusive roll call of its own has found no holder of that. If it
 * goes before that, it counts among those {@linkplain Horizon#givenUp given up}.
 */
public final class Holders {
  /** Whoever has not answered a reader's call by then counts as a holder. */
  private static final Duration PATIENCE = Duration.ofMillis(100);

  private static final long BETWEEN_CALLS = Duration.ofMillis(20).toNanos();

  /** To ask a node that is no holder any more only costs a query. */
  private static final long BETWEEN_REFRESHES = Duration.ofSeconds(1).toNanos();

  /**
   * What a roll call has shown for one shard.
   *
   * @param holders the members in reach that may have more than the homes
   * @param unasked how many nodes may have more and cannot be asked: members that are out of reach,
   *     and former ones that have not handed over
   * @param copies an acknowledged write is on so many nodes, less those whose disks are missing or
   *     in doubt
   */
  public record Roll(List<NodeId> holders, int unasked, int copies) {
    /** Whether no write can lie only with those that were not asked and so many silent holders. */
    public boolean isConclusive(int silent) {
      return unasked + silent < Math.max(1, copies);
    }
  }

  /** Its callers bound what waits for it. */
  private record Call(long number, List<Runnable> waiting) {}

  private final Host<StateMessage> host;
  private final StatePeers peers;
  private final int copies;
  private final BitSet cleared = new BitSet();
  private final BitSet vouched = new BitSet();
  private final Map<NodeId, RollCallReply> words = new HashMap<>();
  private final Map<Integer, List<NodeId>> byShard = new HashMap<>();
  private final Deque<Call> open = new ArrayDeque<>();
  private final Deque<Call> announcements = new ArrayDeque<>();
  private final OnDemandTimer nextInquiry;

  /** By shard, the view in which this node learnt of its present homes. */
  private long[] homesSince = {};

  private long lastMade;
  private long lastMadeAt;
  private long announcedBy;
  private long heardByAll;

  /** The names of the former members. The copies of a write are under distinct names. */
  private volatile Set<String> former = Set.of();

  private List<NodeId> formerStarts = List.of();
  private List<NodeId> formerRunning = List.of();
  private long formerSince;
  private List<Long> ownWriters = List.of();
  private boolean startedWhole;
  private boolean wasSetAside;
  private volatile boolean vouchesForAll;

  /** A write is acknowledged when it is on {@code copies} disks. */
  public Holders(Host<StateMessage> host, StatePeers peers, int copies) {
    this.host = host;
    this.peers = peers;
    this.copies = copies;
    lastMadeAt = host.nanoTime() - BETWEEN_REFRESHES;
    nextInquiry = new OnDemandTimer(host, Duration.ofNanos(BETWEEN_REFRESHES), this::inquire);
  }

  /** The members in reach that are a shard's holders, as far as they have told. */
  public List<NodeId> of(int shard) {
    List<NodeId> holders = byShard.computeIfAbsent(shard, _ -> holders(shard, 0));
    if (!holders.isEmpty()) {
      refresh();
    }
    return holders;
  }

  /**
   * Asks all members afresh, so it misses no write that has been acknowledged by now, unless one of
   * the former members in {@code without} had a copy.
   */
  public void callRoll(String key, Set<NodeId> without, Consumer<Roll> done) {
    Call call = nextCall();
    call.waiting.add(
        () ->
            done.accept(
                peers.hasJoined()
                    ? roll(peers.view().shardOf(key), call, without)
                    : new Roll(List.of(), copies, copies)));
  }

  /** See {@link dev.troupe.state.State#disksInTheWay}. */
  public void findDisksInTheWay(Consumer<Set<NodeId>> done) {
    Call call = nextCall();
    call.waiting.add(
        () -> {
          boolean areInTheWay =
              doAllKnowTheFormer(call)
                  && IntStream.range(0, homesSince.length)
                      .anyMatch(shard -> !roll(shard, call, Set.of()).isConclusive(0));
          done.accept(areInTheWay ? Set.copyOf(formerStarts) : Set.of());
        });
  }

  /** From then on no write counts a copy on a former member. */
  private boolean doAllKnowTheFormer(Call call) {
    long since = Math.max(formerSince, peers.view().number());
    return peers.view().members().values().stream()
        .map(Member::id)
        .filter(member -> !member.equals(peers.self()))
        .map(words::get)
        .allMatch(word -> word != null && word.answeredCall >= call.number && word.view >= since);
  }

  private Roll roll(int shard, Call call, Set<NodeId> without) {
    int away = peers.view().members().size() - peers.membersInReach().size();
    Set<String> missing = namesOf(formerStarts, without);
    int counted = missing.size();
    int inDoubt = disksInDoubt(shard, missing);
    // So many may have had a write among themselves, even if only their disks are missing.
    int unasked = counted + inDoubt >= copies ? counted : namesOf(formerRunning, without).size();
    int missingDisks = counted - unasked + inDoubt;
    return new Roll(holders(shard, call.number), away + unasked, copies - missingDisks);
  }

  /**
   * Whether a removal may have been acknowledged of which no node in reach has heard. That takes
   * three disks and the answer of a home, which may have been replaced since.
   */
  public boolean mayHideARemoval(int shard) {
    Group group = peers.view().group(shard);
    int away = peers.view().members().size() - peers.membersInReach().size();
    boolean hasAllHomes =
        peers.homesInReach(shard).size() == group.homes().size() && group.formerHomes().isEmpty();
    return away + former.size() >= copies && !(hasAllHomes && former.isEmpty());
  }

  /** The copies of a write are under distinct names, so none is counted twice. */
  private int disksInDoubt(int shard, Set<String> missing) {
    var doubted = new HashSet<String>();
    peers.view().horizon().givenUp().forEach(node -> doubted.add(node.name()));
    for (Member member : peers.membersInReach()) {
      if (!vouches(member.id(), shard)) {
        doubted.add(member.name());
      }
    }
    doubted.removeAll(missing);
    doubted.removeIf(peers::isAway);
    return doubted.size();
  }

  private boolean vouches(NodeId node, int shard) {
    if (node.equals(peers.self())) {
      return vouched.get(shard);
    }
    RollCallReply word = words.get(node);
    return word != null && word.vouched.get(shard);
  }

  /** Whether this node is in no doubt about any shard. Thread-safe. */
  public boolean vouchesForAll() {
    return vouchesForAll;
  }

  /**
   * This node has had no earlier start, or the last one left this disk in order and in no doubt.
   */
  public void onWholeDisk() {
    startedWhole = true;
  }

  /** The store was damaged or stale, and begins anew. */
  public void onSetAside() {
    wasSetAside = true;
    vouched.clear();
    vouchesForAll = false;
    if (peers.hasJoined()) {
      inquire();
    }
  }

  private void planInquiry() {
    vouchesForAll = vouched.cardinality() == homesSince.length;
    if (!vouchesForAll) {
      nextInquiry.set();
    }
  }

  private void inquire() {
    Call call = nextCall();
    call.waiting.add(
        () -> {
          // A removed node is not told who else has been removed, so it can conclude nothing.
          if (!peers.isRemoved()) {
            endDoubts(call);
          }
          planInquiry();
        });
  }

  private void endDoubts(Call call) {
    for (int shard = 0; shard < homesSince.length; shard++) {
      Roll roll = roll(shard, call, Set.of());
      if (roll.holders().isEmpty() && roll.isConclusive(0)) {
        vouched.set(shard);
      }
    }
  }

  /**
   * This node has stored writes to some shards that may be on no home. Runs {@code then} once the
   * members in reach know that, or have been silent for too long.
   */
  public void announce(BitSet shards, Runnable then) {
    if (cleared.intersects(shards)) {
      cleared.andNot(shards);
      byShard.clear();
      announcedBy = nextCall().number;
    }
    if (announcedBy <= heardByAll) {
      then.run();
      return;
    }
    if (announcements.isEmpty() || announcements.getLast().number < announcedBy) {
      var call = new Call(announcedBy, new ArrayList<>());
      announcements.add(call);
      host.schedule(StateTiming.ANNOUNCE, () -> endAnnouncementsUpTo(call.number));
    }
    announcements.getLast().waiting.add(then);
  }

  /** Of how many shards this node is a holder. */
  public int ownCount() {
    int count = 0;
    for (int shard = 0; shard < peers.view().groups().size(); shard++) {
      count += cleared.get(shard) || peers.isHome(shard) ? 0 : 1;
    }
    return count;
  }

  /** The store has facts of these shards and of no others, after all writes that it has synced. */
  public void onStock(Set<Integer> held) {
    for (int shard = 0; shard < peers.view().groups().size(); shard++) {
      if (!cleared.get(shard) && !held.contains(shard) && !peers.isHome(shard)) {
        cleared.set(shard);
        byShard.remove(shard);
      }
    }
  }

  /** These former members have not handed over, and some of them may still run. */
  public void onFormerMembers(List<NodeId> all, List<NodeId> running) {
    if (!all.equals(formerStarts)) {
      formerSince = peers.view().number() + 1; // The view that lists them comes next.
    }
    former = namesOf(all, Set.of());
    formerStarts = all;
    formerRunning = running;
  }

  private static Set<String> namesOf(List<NodeId> starts, Set<NodeId> without) {
    return starts.isEmpty()
        ? Set.of()
        : starts.stream()
            .filter(start -> !without.contains(start))
            .map(NodeId::name)
            .collect(Collectors.toUnmodifiableSet());
  }

  /** The names of the former members that have not handed over. Thread-safe. */
  public Set<String> former() {
    return former;
  }

  /** Whether a member has a copy of each acknowledged write that a former member has. */
  public boolean areFewMissing() {
    boolean areFew =
        former.isEmpty()
            || (peers.membersInReach().size() == peers.view().members().size()
                && IntStream.range(0, homesSince.length)
                    .allMatch(shard -> former.size() + disksInDoubt(shard, former) < copies));
    if (!areFew && former.size() < copies) {
      refresh();
    }
    return areFew;
  }

  /** This node's writers have these first ids. */
  public void onWriters(List<Long> firstIds) {
    ownWriters = firstIds;
  }

  /** Tells the writers of the members from all others, unless one of them has not said. */
  public Optional<LongPredicate> runningWriters() {
    var firstIds = new ArrayList<>(ownWriters);
    for (Member member : peers.view().members().values()) {
      if (words.get(member.id()) instanceof RollCallReply word) {
        firstIds.addAll(word.writers);
      } else if (!member.id().equals(peers.self())) {
        return Optional.empty();
      }
    }
    long[] ids = firstIds.stream().mapToLong(id -> id).toArray();
    return Optional.of(
        writer -> Arrays.stream(ids).anyMatch(first -> DotAllocator.isOf(first, writer)));
  }

  private void refresh() {
    if (host.nanoTime() - lastMadeAt > BETWEEN_REFRESHES) {
      nextCall();
    }
  }

  /** The view has changed from {@code last}. A new start of a home may have lost its disk. */
  public void onView(View last) {
    View view = peers.view();
    homesSince = Arrays.copyOf(homesSince, view.groups().size());
    for (int shard = 0; shard < homesSince.length; shard++) {
      if (last.groups().isEmpty() || !homes(last, shard).equals(homes(view, shard))) {
        cleared.clear(shard);
        homesSince[shard] = view.number();
      }
    }
    if (last.groups().isEmpty()) {
      vouched.set(0, homesSince.length, startedWhole && !wasSetAside);
    }
    planInquiry();
    byShard.clear();
    announcedBy = nextCall().number;
  }

  /** It may have stored anything while it was out of reach, or have started afresh. */
  public void onPeerUp() {
    byShard.clear();
    announcedBy = nextCall().number;
  }

  /** What it has said no longer holds, and it will not answer. */
  public void onPeerDown(NodeId peer) {
    words.remove(peer);
    byShard.clear();
    endAnsweredCalls();
  }

  /** Another node calls the roll. */
  public void onRollCall(NodeId from, RollCall call) {
    hear(from, call.cleared());
    host.send(from, Lane.LIVE, new Present(call.call(), ownWord()));
  }

  /** A node answers this one's call. */
  public void onPresent(NodeId from, Present answer) {
    hear(from, answer.cleared()).answeredCall = answer.call();
    endAnsweredCalls();
  }

  private RollCallReply hear(NodeId from, Cleared told) {
    RollCallReply word = words.computeIfAbsent(from, _ -> new RollCallReply());
    if (word.update(told)) {
      byShard.clear();
    }
    return word;
  }

  private Cleared ownWord() {
    return new Cleared(
        peers.view().number(),
        Bytes.copyOf(cleared.toByteArray()),
        Bytes.copyOf(vouched.toByteArray()),
        ownWriters);
  }

  private List<NodeId> holders(int shard, long sinceCall) {
    return peers.membersInReach().stream()
        .map(Member::id)
        .filter(node -> !peers.isHome(node.name(), shard) && !hasCleared(node, shard, sinceCall))
        .toList();
  }

  private boolean hasCleared(NodeId node, int shard, long sinceCall) {
    if (node.equals(peers.self())) {
      return cleared.get(shard);
    }
    RollCallReply word = words.get(node);
    return word != null
        && word.answeredCall >= sinceCall
        && word.view >= homesSince[shard]
        && word.cleared.get(shard);
  }

  private static List<Member> homes(View view, int shard) {
    return view.group(shard).homes().stream().map(view.members()::get).toList();
  }

  /** The call that has yet to be made. All who ask until then share it. */
  private Call nextCall() {
    if (open.isEmpty() || open.getLast().number <= lastMade) {
      var call = new Call(lastMade + 1, new ArrayList<>());
      open.add(call);
      long pause = Math.max(0, lastMadeAt + BETWEEN_CALLS - host.nanoTime());
      host.schedule(Duration.ofNanos(pause), () -> make(call));
    }
    return open.getLast();
  }

  private void make(Call call) {
    lastMade = call.number;
    lastMadeAt = host.nanoTime();
    var message = new RollCall(call.number, ownWord());
    peers.othersInReach().forEach(member -> host.send(member, Lane.LIVE, message));
    host.schedule(PATIENCE, () -> endUpTo(open, call.number));
    endAnsweredCalls();
  }

  private void endAnsweredCalls() {
    long answered = lastMade;
    for (Member member : peers.membersInReach()) {
      if (!member.id().equals(peers.self())) {
        RollCallReply word = words.get(member.id());
        answered = Math.min(answered, word == null ? 0 : word.answeredCall);
      }
    }
    endUpTo(open, answered);
    endAnnouncementsUpTo(answered);
  }

  private void endAnnouncementsUpTo(long number) {
    heardByAll = Math.max(heardByAll, number);
    endUpTo(announcements, number);
  }

  private static void endUpTo(Deque<Call> calls, long number) {
    while (!calls.isEmpty() && calls.getFirst().number <= number) {
      calls.remove().waiting.forEach(Runnable::run);
    }
  }
}
