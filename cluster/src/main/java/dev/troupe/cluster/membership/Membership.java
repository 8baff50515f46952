package dev.troupe.cluster.membership;

import dev.troupe.cluster.membership.MembershipMessage.Accepted;
import dev.troupe.cluster.membership.MembershipMessage.Answer;
import dev.troupe.cluster.membership.MembershipMessage.Convene;
import dev.troupe.cluster.membership.MembershipMessage.Fetch;
import dev.troupe.cluster.membership.MembershipMessage.Found;
import dev.troupe.cluster.membership.MembershipMessage.Neighbours;
import dev.troupe.cluster.membership.MembershipMessage.Promised;
import dev.troupe.cluster.membership.MembershipMessage.Propose;
import dev.troupe.cluster.membership.MembershipMessage.Raft;
import dev.troupe.cluster.membership.MembershipMessage.Relay;
import dev.troupe.cluster.membership.MembershipMessage.Released;
import dev.troupe.cluster.membership.MembershipMessage.RolledBack;
import dev.troupe.cluster.membership.MembershipMessage.Tell;
import dev.troupe.cluster.membership.MembershipMessage.WhoIsThere;
import dev.troupe.cluster.membership.Report.Requests;
import dev.troupe.cluster.protocol.Disk;
import dev.troupe.cluster.protocol.Handover;
import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.LogRegistrar;
import dev.troupe.cluster.protocol.Marks;
import dev.troupe.cluster.protocol.Protocol;
import dev.troupe.cluster.protocol.StoreWitness;
import dev.troupe.cluster.view.Address;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One node's part in agreeing on the view.
 *
 * <p><b>Invariant:</b> the views that nodes use form one history, in which no number is used twice.
 * That holds through any crashes, cuts and pauses, as long as fewer than half of the voters lose or
 * roll back their disks before they have caught up.
 *
 * <p>A few members are the voters of an epoch, and commit changes through Raft ({@link Voting}). A
 * committed view is used only once it is on a majority of their disks. To change voters, the leader
 * commits a view that seals the epoch and names the next ones. A vote belongs to one start of a
 * node, so when most voters have stopped their epoch is over, and the next begins with a {@link
 * EpochCall} to a {@link Quorum} of them. So does the first. A node that takes the name of one that
 * may still be running counts towards majorities only by the rules of {@link Replacements} and
 * {@link Quorum}.
 *
 * <p>The methods that it adds to {@link Protocol} are thread-safe.
 */
public final class Membership implements Protocol<MembershipMessage>, LogRegistrar {
  /** The name to install it under. */
  public static final String NAME = "membership";

  private static final Duration CONFIRMED_FOR = Duration.ofMinutes(5);

  /**
   * An order that has come to nothing must not take effect later, when a silent member is removed.
   */
  private static final Duration FINALIZE_WITHIN = Duration.ofSeconds(10);

  private static final int TICKS_BETWEEN_CALLS_ON_SEEDS = 40;

  private final Host<MembershipMessage> host;
  private final MembershipSettings settings;
  private final SettledViews settled;
  private final ConnectedPeers peers;
  private final Agreements agreements;
  private final Heartbeats heartbeats;
  private final RollbackDetector pulses;
  private final Starts starts;
  private final WitnessedDisk witnessed;
  private final Marks admission;
  private final Standing standing;
  private final Declarations declarations;
  private final Gossip gossip;
  private final Voting voting;
  private final Ballots ballots;
  private final EpochAcceptor acceptor;
  private final EpochProposer proposer;
  private final Notices notices;
  private final Platform platform;
  private final Handover handover;
  private long confirmedAt;
  private long finalizeUntil;
  private Optional<NodeId> predecessor = Optional.empty();

  /** The start whose very folder an operator says that this is. */
  private Optional<Long> vouchedFor = Optional.empty();

  private List<Long> continues = List.of();
  private Requests requests = Requests.NONE;
  private volatile boolean hasOldFolder;
  private volatile Set<String> membersOnDisk = Set.of();
  private volatile BooleanSupplier isSick = () -> false;
  private boolean hasWholeDisk = true;
  private Optional<NodeId> lastStart = Optional.empty();
  private boolean loaded;
  private long ticks;

  /** A node that stores nothing, and so has nothing to hand over if it is removed. */
  public Membership(
      Host<MembershipMessage> host,
      Disk disk,
      Platform platform,
      MembershipSettings settings,
      Consumer<View> views,
      SettledViews settled,
      Consumer<String> removed) {
    this(host, disk, platform, settings, views, settled, Handover.none(), removed);
  }

  /**
   * A node that will look for its cluster.
   *
   * @param views gets each view that this node may use
   * @param settled no group takes its next step before those views
   * @param removed is told why, if the cluster has gone on without this node and its {@code
   *     handover} is over. It must then stop
   */
  public Membership(
      Host<MembershipMessage> host,
      Disk disk,
      Platform platform,
      MembershipSettings settings,
      Consumer<View> views,
      SettledViews settled,
      Handover handover,
      Consumer<String> removed) {
    this.host = host;
    this.settings = settings;
    this.settled = settled;
    NodeId self = host.self().id();
    this.platform = platform;
    this.handover = handover;
    confirmedAt = host.nanoTime() - CONFIRMED_FOR.toNanos();
    finalizeUntil = host.nanoTime();
    peers = new ConnectedPeers(host);
    witnessed = new WitnessedDisk(host, disk);
    admission = StoreWitness.admissionOf(host);
    agreements = new Agreements(host, witnessed, settings.versions(), this::onAgreementsChange);
    heartbeats = new Heartbeats(host);
    pulses = new RollbackDetector(host, disk);
    starts = new Starts(host, disk);
    standing = new Standing(host, settings, peers, views, handover, removed);
    declarations = new Declarations(host, peers, agreements);
    gossip = new Gossip(host, peers, agreements, heartbeats, this::report);
    Reconfigurer reconfigurer = new Reconfigurer(self, heartbeats, settings.repairAfter());
    voting = new Voting(host, peers, agreements, heartbeats, gossip, reconfigurer);
    ballots = new Ballots(host, witnessed, this::onAgreementsChange);
    acceptor = new EpochAcceptor(host, peers, agreements, voting, ballots);
    proposer =
        new EpochProposer(
            host, settings, platform.clock(), peers, agreements, heartbeats, gossip, declarations);
    notices = new Notices(host, agreements, heartbeats, proposer);
  }

  /**
   * Founds a cluster once that many nodes are in touch, this one and every seed included, and none
   * of them knows of one. The first view is spread over them all. If any knows of a cluster, this
   * node joins that instead, so the call is harmless as long as one seed has kept its disk.
   */
  public void init(int expectedNodes) {
    if (expectedNodes < 1) {
      throw new IllegalArgumentException("a cluster needs at least 1 node, not " + expectedNodes);
    }
    host.execute(() -> proposer.expect(expectedNodes));
  }

  /**
   * Asks the leader for one of the places among those who leave, before this node does anything
   * that cannot be taken back. Its seats then begin to move, but it stays a member until {@link
   * #leave}.
   *
   * @return completes once a view has it as leaving. Fails, and calls the request off, if fewer
   *     than 3 nodes in reach would stay before that
   */
  public CompletableFuture<Void> prepareToLeave() {
    return asStep(() -> standing.prepareToLeave(agreements.released().view()));
  }

  /** Takes back {@link #prepareToLeave}, unless {@link #leave} has followed it. */
  public void stay() {
    host.execute(standing::stay);
  }

  /**
   * Gives up this node's seats and vote for good. A mere restart needs none of this.
   *
   * @return completes once the node is out of the view, which needs a leader and settled groups;
   *     giving up on it does not call off the leaving. Fails if fewer than 3 nodes would stay, or
   *     if it is put out meanwhile and cannot hand over
   */
  public CompletableFuture<Void> leave() {
    return asStep(() -> standing.leave(agreements.released().view()));
  }

  /**
   * Takes an operator's word that a node is gone for good, so that nothing waits for it any more.
   * If it is in fact running, or held the last copy of something, promises may break. To declare
   * several nodes, tell the same node about all of them. It also takes a node off the {@linkplain
   * MembershipStatus#removed list of removed nodes}; give its id if a member has its name now. The
   * retention that the node has asked for ends, however long ago it was removed.
   *
   * @return completes once the node is out of the view. Fails if it is no member, or stays in reach
   */
  public CompletableFuture<Void> declareDown(String name) {
    return asStep(() -> declarations.declare(name));
  }

  /**
   * Takes an operator's word that no other node of this name is running, so that this one counts
   * towards majorities. If another is in fact running, promises may break. It takes effect after a
   * few seconds, by when the leases of one that has only just stopped have run out, and is good for
   * five minutes.
   */
  public void confirm() {
    host.execute(
        () -> host.schedule(MembershipTiming.ABSENT_AFTER, () -> confirmedAt = host.nanoTime()));
  }

  /**
   * Like {@link #confirm}, and takes the operator's word too that the data folder is the very one
   * that the last start has left on another machine. If it is in fact a snapshot, lost writes go
   * unreported. It has no effect on a start that has been admitted.
   */
  public void confirmMoved() {
    confirm();
    host.execute(() -> host.schedule(MembershipTiming.ABSENT_AFTER, this::adoptLastStart));
  }

  /** A folder that has not run that start, or whose store has changed since, is still another. */
  private void adoptLastStart() {
    Agreement known = agreements.known();
    if (isActive()
        && standing.published() == 0
        && known.view().members().get(host.self().name()) instanceof Member last
        && starts.include(last.id())
        && known.locations().get(last.id()) instanceof NodeLocation there
        && there.lineage() == pulses.own().lineage()) {
      vouchedFor = Optional.of(last.id().incarnation());
      predecessor = Optional.of(last.id());
    }
  }

  @Override
  public boolean hasOldFolder() {
    return hasOldFolder;
  }

  @Override
  public void renewSeats() {
    host.execute(() -> requests = requests.readmittingAfter(standing.published()));
  }

  /** While that holds, other nodes are preferred for a seat. It must be thread-safe and quick. */
  public void reportSickWhile(BooleanSupplier condition) {
    isSick = condition;
  }

  @Override
  public void useLogs() {
    host.execute(() -> requests = requests.usingLogs());
  }

  @Override
  public void keepTopicsOf(String kind) {
    host.execute(() -> requests = requests.keepingTopicsOf(kind));
  }

  @Override
  public void recordLimits(Map<String, Long> limits, boolean areAll) {
    var asked = new Report.Limits(limits, areAll);
    host.execute(() -> requests = requests.keeping(asked));
  }

  @Override
  public void recordLostLogs(Map<Integer, Long> shards) {
    host.execute(() -> requests = requests.recording(shards));
  }

  /**
   * An operator accepts the {@linkplain View#loss loss} that the view of this number records, and
   * that of logs and of the disks which it has given up.
   */
  public void acceptLoss(long view) {
    host.execute(() -> requests = requests.acceptingLossThrough(view));
  }

  /**
   * An operator wants the cluster to speak this node's newest version. It does once every member
   * has been told so within a few seconds, and no node can go back to the release before after
   * that.
   */
  public void finalizeUpgrade() {
    host.execute(() -> finalizeUntil = host.nanoTime() + FINALIZE_WITHIN.toNanos());
  }

  /** A member has refused this node a stream, since {@code holder} has its name and is running. */
  public void onTurnedAway(NodeId holder) {
    host.execute(() -> predecessor.ifPresent(earlier -> standing.onTurnedAway(holder, earlier)));
  }

  /** The names in the view that this start found on its disk. Any thread may ask. */
  public Set<String> membersOnDisk() {
    return membersOnDisk;
  }

  /** How things stood at most a quarter of a second ago. */
  public MembershipStatus status() {
    return notices.status();
  }

  @Override
  public void onStart() {
    peers.dial(settings.seeds());
    starts.load(() -> pulses.load(() -> ballots.load(() -> agreements.load(this::onLoaded))));
  }

  private void onLoaded() {
    loaded = true;
    continues = witnessed.begin();
    membersOnDisk = Set.copyOf(agreements.known().view().members().keySet());
    predecessor = Removals.predecessor(host.self().name(), agreements.known(), evidence());
    peers.others().forEach(gossip::tell);
    tick();
  }

  @Override
  public void onPeerUp(Member peer) {
    peers.add(peer);
    if (isActive()) {
      gossip.tell(peer);
    }
  }

  @Override
  public void onPeerDown(NodeId peer) {
    peers.remove(peer);
  }

  @Override
  public void onMessage(NodeId from, MembershipMessage message) {
    if (!isActive() || !(standing.takesPart() || isGossip(message))) {
      return;
    }
    switch (message) {
      case Tell(Report report) -> hear(from, report, () -> gossip.onTell(from, report));
      case Answer(Report report) -> hear(from, report, () -> gossip.onAnswer(from, report));
      case RolledBack(FolderPulse reported) -> pulses.onRolledBack(reported);
      case Relay relay -> gossip.onRelay(relay);
      case Fetch fetch -> gossip.onFetch(from, fetch);
      case Released(Change change) -> gossip.onReleased(from, change);
      case Found(Change whole) -> agreements.learn(whole.applyTo(Agreement.NONE));
      case Raft raft -> voting.onRaft(from, raft);
      case WhoIsThere() ->
          peers.send(from, new Neighbours(peers.others().stream().map(Member::address).toList()));
      case Neighbours(List<Address> addresses) -> peers.dial(addresses);
      case Convene convene -> onConvene(from, convene);
      case Promised promised -> proposer.onPromised(from, promised);
      case Propose propose -> acceptor.onPropose(from, propose);
      case Accepted(long call) -> proposer.onAccepted(from, call);
    }
    // At once, since the next message may already be from the new epoch.
    followAgreements();
  }

  /** All that a removed node still needs, which is to learn of newer views. */
  private static boolean isGossip(MembershipMessage message) {
    return message instanceof Tell || message instanceof Answer || message instanceof Released;
  }

  /** A node that the base has removed must not promise, or it would be taken back in. */
  private void onConvene(NodeId from, Convene convene) {
    agreements.learn(convene.base().applyTo(Agreement.NONE));
    followAgreements();
    if (standing.takesPart()) {
      acceptor.onConvene(from, convene, evidence());
      proposer.gather();
    }
  }

  private void hear(NodeId from, Report report, Runnable handling) {
    if (agreements.isForeign(report.cluster())) {
      notices.noteForeigner(report.member());
      return;
    }
    if (pulses.showsRollback(report) && report.member().id().equals(from)) {
      // It is not heard, and so not admitted, until it has ceased to pass for its earlier self.
      peers.send(from, new RolledBack(report.pulse()));
      return;
    }
    handling.run();
    voting.releaseIfSaved();
  }

  private void tick() {
    if (!isActive()) {
      return;
    }
    host.schedule(MembershipTiming.TICK, this::tick);
    heartbeats.forgetStaleReports();
    agreements.retrySaving();
    if (standing.published() > 0) {
      pulses.beatIfDue();
    }
    declarations.review();
    standing.reviewRequest(agreements.released().view());
    gossip.report();
    peers.any().ifPresent(gossip::tell);
    if (standing.takesPart()) {
      tickAsParticipant();
    } else {
      followAgreements();
      search();
    }
    notices.update(stage(), isDiskFailing());
  }

  private void tickAsParticipant() {
    if (agreements.released().keepers().contains(host.self().name())) {
      heartbeats.countSilence(agreements.released().view(), MembershipTiming.TICK);
    } else {
      heartbeats.forgetSilence();
    }
    voting.releaseIfSaved();
    voting.propose();
    proposer.tick();
    if (ticks++ % 2 == 0 && (standing.published() == 0 || heartbeats.leader().isEmpty())) {
      search();
    } else if (ticks % TICKS_BETWEEN_CALLS_ON_SEEDS == 1 && voting.isLeader()) {
      // A seed with an empty disk knows nobody if the other seeds have left since it started.
      peers.dial(settings.seeds());
    }
  }

  /** The host keeps streams open only to the members of a view that is in use. */
  private void search() {
    List<Address> addresses = new ArrayList<>(settings.seeds());
    agreements.known().view().members().values().forEach(member -> addresses.add(member.address()));
    peers.dial(addresses);
  }

  private void onAgreementsChange() {
    followAgreements();
    if (isActive() && standing.takesPart()) {
      acceptor.replyIfSaved();
      declarations.review();
      // Somebody waits for these. The other members' news can wait for their next tick.
      if (voting.epoch() != 0 || standing.published() == 0) {
        gossip.report();
        voting.releaseIfSaved();
      }
    }
    notices.update(stage(), isDiskFailing());
  }

  /** Until this start is a member, the member of its name is the last start. */
  private void judgeFolder(Agreement known) {
    if (standing.published() == 0 && !known.view().holds(host.self().id())) {
      Member last = known.view().members().get(host.self().name());
      hasOldFolder =
          last != null
              && !((predecessor.equals(Optional.of(last.id())) || starts.include(last.id()))
                  && evidence().isAsLeftBy(last.id(), known));
      Optional<NodeId> earlier = last != null ? Optional.of(last.id()) : predecessor;
      hasWholeDisk =
          earlier.isEmpty() || earlier.map(NodeId::incarnation).equals(platform.stopped());
      lastStart = earlier;
    } else if (standing.published() == 0) {
      tellOfFolder();
    }
  }

  private void tellOfFolder() {
    StoreWitness.onAdmitted(admission, host.self().id(), lastStart.filter(_ -> !hasOldFolder));
    if (hasOldFolder) {
      handover.onOldFolder();
    } else if (hasWholeDisk) {
      handover.onWholeDisk();
    } else {
      lastStart.ifPresent(handover::onCrashOf);
    }
  }

  private void followAgreements() {
    judgeFolder(agreements.known());
    standing.review(agreements);
    if (isActive() && standing.takesPart()) {
      voting.follow(agreements.released());
    } else {
      voting.quitThrough(Long.MAX_VALUE);
    }
  }

  private boolean isActive() {
    return loaded && standing.stage() != Stage.OUT;
  }

  private boolean isDiskFailing() {
    return agreements.isDiskFailing() || pulses.isDiskFailing();
  }

  private Stage stage() {
    return proposer.isFounding() ? Stage.FOUNDING : standing.stage();
  }

  private Report report() {
    return new Report(
        host.self(),
        stage(),
        agreements.cluster(),
        agreements.savedNumber(),
        agreements.released().number(),
        Math.min(settled.ofAll(), standing.published()),
        Math.min(settled.ofLeases(), standing.published()),
        voting.epoch(),
        voting.isLeader(),
        isDiskFailing(),
        isSick.getAsBoolean(),
        declarations.names(),
        evidence(),
        predecessor,
        pulses.own(),
        handover.custody(),
        requests,
        host.nanoTime() - finalizeUntil < 0 ? settings.versions().newest() : 0,
        isDiskFailing() ? agreements.known().number() : 0);
  }

  private Evidence evidence() {
    boolean confirmed = host.nanoTime() - confirmedAt < CONFIRMED_FOR.toNanos();
    return new Evidence(
        platform.location().with(pulses.own().lineage()),
        vouchedFor.or(platform::stopped),
        confirmed,
        continues);
  }

  private CompletableFuture<Void> asStep(Supplier<CompletableFuture<Void>> request) {
    CompletableFuture<CompletableFuture<Void>> started = new CompletableFuture<>();
    host.execute(() -> started.complete(request.get()));
    return started.thenCompose(outcome -> outcome);
  }
}
