package dev.troupe.state.protocol;

import dev.troupe.cluster.protocol.Custody;
import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.Protocol;
import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;
import dev.troupe.state.crdt.Row;
import dev.troupe.state.disk.Storage;
import dev.troupe.state.message.StateMessage;
import dev.troupe.state.message.StateMessage.Answers;
import dev.troupe.state.message.StateMessage.Ask;
import dev.troupe.state.message.StateMessage.Census;
import dev.troupe.state.message.StateMessage.CloseShares;
import dev.troupe.state.message.StateMessage.Covered;
import dev.troupe.state.message.StateMessage.Follow;
import dev.troupe.state.message.StateMessage.Holdings;
import dev.troupe.state.message.StateMessage.Keys;
import dev.troupe.state.message.StateMessage.ListKeys;
import dev.troupe.state.message.StateMessage.NotStored;
import dev.troupe.state.message.StateMessage.Offers;
import dev.troupe.state.message.StateMessage.Present;
import dev.troupe.state.message.StateMessage.Pull;
import dev.troupe.state.message.StateMessage.Put;
import dev.troupe.state.message.StateMessage.RollCall;
import dev.troupe.state.message.StateMessage.Seen;
import dev.troupe.state.message.StateMessage.SharesClosed;
import dev.troupe.state.message.StateMessage.Stored;
import dev.troupe.state.message.StateMessage.Supplies;
import dev.troupe.state.message.StateMessage.Survey;
import dev.troupe.state.message.StateMessage.Surveyed;
import dev.troupe.state.message.StateMessage.Updates;
import dev.troupe.state.peer.Holders;
import dev.troupe.state.peer.OnDemandTimer;
import dev.troupe.state.peer.Reach;
import dev.troupe.state.peer.StatePeers;
import dev.troupe.state.read.Lister;
import dev.troupe.state.read.Mirrors;
import dev.troupe.state.read.ReadCoordinator;
import dev.troupe.state.repair.AntiEntropyClient;
import dev.troupe.state.repair.AntiEntropyServer;
import dev.troupe.state.repair.CatchUp;
import dev.troupe.state.repair.FenceCollector;
import dev.troupe.state.repair.HintedHandoff;
import dev.troupe.state.repair.HorizonReporter;
import dev.troupe.state.repair.OrphanedIntents;
import dev.troupe.state.repair.RepairTraffic;
import dev.troupe.state.repair.Retirements;
import dev.troupe.state.repair.Salvage;
import dev.troupe.state.repair.SurveyResponder;
import dev.troupe.state.replica.Baselines;
import dev.troupe.state.replica.ChangeFeeds;
import dev.troupe.state.replica.PresenceSweeper;
import dev.troupe.state.replica.Settler;
import dev.troupe.state.replica.StateReplica;
import dev.troupe.state.replica.StoreQueue;
import dev.troupe.state.store.KeyChange;
import dev.troupe.state.store.StoreStamp.Content;
import dev.troupe.state.write.LocalPresence;
import dev.troupe.state.write.Mutator;
import dev.troupe.state.write.Notes;
import dev.troupe.state.write.WriteAdmission;
import dev.troupe.state.write.WriteCoordinator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * One node's part in shared state. It only routes events to the state machines, each of which opens
 * with its own invariant. Together they give this one: an acknowledged fact stays on three nodes,
 * and reaches every home that can be reached.
 */
public final class StateProtocol implements Protocol<StateMessage> {
  /** The name under which it is installed. */
  public static final String NAME = "state";

  private static final Duration BETWEEN_REVIEWS = Duration.ofMillis(100);

  /** A member that is not in reach after so many reviews is not waited for. */
  private static final int REVIEWS_TO_CONNECT = 30;

  private final StatePeers peers;
  private final Reach reach;
  private final Holders holders;
  private final Storage storage;
  private final StoreQueue queue;
  private final StateReplica replica;
  private final ChangeFeeds feeds;
  private final Baselines baselines;
  private final PresenceSweeper sweeper;
  private final Settler settler;
  private final OrphanedIntents orphans;
  private final FenceCollector fenceCollector;
  private final SurveyResponder surveys;
  private final RepairTraffic traffic;
  private final CatchUp catchUp;
  private final HintedHandoff hintedHandoff;
  private final AntiEntropyClient antiEntropyClient;
  private final AntiEntropyServer antiEntropyServer;
  private final HorizonReporter horizonReporter;
  private final Retirements retirements;

  private final ReadCoordinator reader;
  private final Lister lister;
  private final Mirrors mirrors;
  private final WriteCoordinator writer;
  private final LocalPresence localPresence;
  private final Notes notes;
  private final Mutator mutator;
  private final WriteAdmission admission;
  private final OnDemandTimer review;
  private final CompletableFuture<Boolean> ready = new CompletableFuture<>();
  private int reviewsAsMember;
  private volatile boolean hasStaleStore;
  private volatile boolean hasLostStore;
  private volatile Custody custody = Custody.NONE;
  private volatile long settledView;
  private volatile boolean handedOver;
  private volatile List<Integer> shardsBehind = List.of();
  private volatile List<Integer> shardsLagging = List.of();
  private volatile long hintsHomeAsOf;
  private volatile Condition condition = new Condition(0, 0, 0, 0, 0, 0, true, List.of());

  /** See {@link dev.troupe.state.StateMetrics} and {@link CatchUp#awaited}. */
  public record Condition(
      long writtenBytes,
      long rows,
      int shardsCatchingUp,
      int shardsShortOfCopies,
      int shardsToHandOver,
      int subscribedValues,
      boolean diskHealthy,
      List<String> awaited) {}

  /**
   * Makes the protocol.
   *
   * @param copies how many disks a write must be on before it is acknowledged
   * @param watch must lead to {@link #onDeath} for the process that it is given
   */
  public StateProtocol(
      Host<StateMessage> host, Storage storage, int copies, Consumer<Pid<?>> watch) {
    peers = new StatePeers(host.self());
    reach = new Reach(host);
    holders = new Holders(host, peers, copies);
    this.storage = storage;
    queue = new StoreQueue(host, storage, copies > 1, new StoreListener());
    traffic = new RepairTraffic(host);
    catchUp = new CatchUp(host, peers, traffic, queue, new Salvage(host, storage, queue));
    replica = new StateReplica(host, peers, holders, queue, catchUp::isCaughtUp);
    feeds = new ChangeFeeds(host, peers, queue, catchUp::isCaughtUp);
    baselines = new Baselines(host, peers, queue);
    sweeper = new PresenceSweeper(host, peers, queue);
    hintedHandoff = new HintedHandoff(host, peers, holders, queue, traffic, copies);
    antiEntropyClient = new AntiEntropyClient(host, peers, reach, queue, traffic, catchUp);
    settler = new Settler(host, queue, antiEntropyClient::isRepairing);
    antiEntropyServer = new AntiEntropyServer(peers, queue, traffic, catchUp::isCaughtUp);
    reader = new ReadCoordinator(host, peers, holders);
    orphans = new OrphanedIntents(host, peers, queue, reader, copies);
    lister = new Lister(host, peers);
    mirrors = new Mirrors(host, peers);
    writer = new WriteCoordinator(host, peers, copies);
    fenceCollector = new FenceCollector(host, peers, queue);
    horizonReporter = new HorizonReporter(peers, holders, queue, writer, hintedHandoff, catchUp);
    retirements = new Retirements(host, peers, holders, queue);
    surveys = new SurveyResponder(host, peers, queue, writer, horizonReporter);
    localPresence = new LocalPresence(host, peers, writer, watch);
    notes = new Notes(host, peers, reader);
    mutator =
        new Mutator(
            host, peers, holders, reader, writer, localPresence, notes, queue.clients(), copies);
    holders.onWriters(List.of(mutator.firstWriter(), localPresence.firstWriter()));
    admission = new WriteAdmission(host, mutator);
    review = new OnDemandTimer(host, BETWEEN_REVIEWS, this::review);
  }

  private final class StoreListener implements StoreQueue.Listener {
    @Override
    public void onOpened() {
      settledView = 0;
      hasStaleStore |= queue.content() == Content.AFTER_STALE;
      hasLostStore |= queue.content() == Content.OLD;
      catchUp.onStore(true);
    }

    @Override
    public void onLost() {
      settledView = 0;
      catchUp.onStore(false);
      feeds.endUnserved();
    }

    @Override
    public void onSetAside(boolean isDamaged) {
      holders.onSetAside();
      storage.vouch(0);
      if (isDamaged) {
        hasLostStore = true;
        horizonReporter.onDamage();
      }
    }

    @Override
    public void onCommitted(List<KeyChange> changes) {
      feeds.onCommitted(changes);
      baselines.onCommitted(changes);
    }
  }

  /** Where writes go in. Use it only in a step. */
  public WriteAdmission admission() {
    return admission;
  }

  /** Where reads go in. Use it only in a step. */
  public ReadCoordinator reader() {
    return reader;
  }

  /** Who may have more than the homes. Use it only in a step. */
  public Holders holders() {
    return holders;
  }

  /** Where listings go in. Use it only in a step. */
  public Lister lister() {
    return lister;
  }

  /** Where subscriptions go in. Use it only in a step. */
  public Mirrors mirrors() {
    return mirrors;
  }

  /** Those of some rows of one type that readers here see. Use it only in a step. */
  public List<Row> shown(List<Row> rows) {
    boolean mayHide = !rows.isEmpty() && Row.isEphemeral(rows.getFirst().writer());
    return mayHide ? rows.stream().filter(peers::shows).toList() : rows;
  }

  /** The notes of entities' writes. */
  public Notes notes() {
    return notes;
  }

  /** A watched process has died. */
  public void onDeath(Pid<?> process) {
    localPresence.onDeath(process);
  }

  /** These former members have yet to hand over, and some of them may still run. */
  public void onAwaited(List<NodeId> removed, List<NodeId> running) {
    holders.onFormerMembers(removed, running);
  }

  /** Before the first view: the store may lack writes that an earlier start has confirmed. */
  public void onOldFolder() {
    if (queue.content() == Content.WHOLE) {
      queue.restamp(Content.OLD);
    }
  }

  /** As of a moment ago. Thread-safe. */
  public Custody custody() {
    return custody;
  }

  /** Whether this start has set a stale store aside, or has found that done. Thread-safe. */
  public boolean hasStaleStore() {
    return hasStaleStore;
  }

  /** Whether this start has found its store damaged, or yet to be filled again. Thread-safe. */
  public boolean hasLostStore() {
    return hasLostStore;
  }

  /** The newest view. Thread-safe. */
  public View view() {
    return peers.view();
  }

  /** What repair has cost. Thread-safe. */
  public RepairTraffic traffic() {
    return traffic;
  }

  /** As of a moment ago. Thread-safe. */
  public Condition condition() {
    return condition;
  }

  /**
   * The newest view in which this node had caught up on all its shards and, if it was leaving and
   * had no seats left, handed over all that it held. Groups wait for this before they change again,
   * so that they never leave their data behind. It is 0 while the disk fails: two such homes would
   * otherwise let a group move away from the third, which has the only copy. Thread-safe.
   */
  public long settledView() {
    return settledView;
  }

  /** Whether this node was removed, and the homes now have all that it held. Thread-safe. */
  public boolean hasHandedOver() {
    return handedOver;
  }

  /**
   * Completes, in a step, once this node has reached the other members and has copied what they
   * hold of its shards. To replace the next disk any sooner could lose data. Thread-safe.
   */
  public CompletableFuture<Boolean> whenReady() {
    return ready.copy();
  }

  @Override
  public boolean mayNap() {
    return true;
  }

  @Override
  public void onStart() {
    queue.open();
    hintedHandoff.round();
    sweeper.start();
    settler.start();
    orphans.start();
    fenceCollector.start();
    retirements.start();
    mutator.start();
    review.set();
  }

  @Override
  public void onMessage(NodeId from, StateMessage message) {
    switch (message) {
      case Put put -> replica.onPut(from, put);
      case Stored stored -> writer.onStored(from, stored);
      case NotStored failure -> writer.onNotStored(from, failure);
      case RollCall call -> holders.onRollCall(from, call);
      case Present answer -> holders.onPresent(from, answer);
      case CloseShares request -> mutator.onCloseShares(from, request);
      case SharesClosed answer -> baselines.onClosed(answer);
      case Ask(var queries) -> queries.forEach(query -> replica.onQuery(from, query));
      case Answers(var answers) -> answers.forEach(answer -> reader.onAnswer(from, answer));
      case ListKeys request -> replica.onListKeys(from, request);
      case Keys keys -> lister.onKeys(keys);
      case Follow follow -> feeds.onFollow(from, follow);
      case Updates updates -> mirrors.onUpdates(from, updates);
      case Offers offers -> antiEntropyClient.onOffers(from, offers);
      case Census census -> {
        hintedHandoff.distrust(from);
        antiEntropyServer.onCensus(from, census);
      }
      case Holdings holdings -> antiEntropyClient.onHoldings(from, holdings);
      case Pull pull -> antiEntropyServer.onPull(from, pull);
      case Supplies supplies -> antiEntropyClient.onSupplies(from, supplies);
      case Covered covered -> hintedHandoff.onCovered(from, covered);
      case Survey survey -> surveys.onSurvey(from, survey);
      case Seen seen -> fenceCollector.onSeen(seen);
      case Surveyed answer -> fenceCollector.onSurveyed(from, answer);
    }
  }

  /** See {@link dev.troupe.state.State#isRepairing}. Thread-safe. */
  public boolean isRepairing() {
    return antiEntropyClient.isRepairing();
  }

  /** See {@link dev.troupe.state.State#formerHolders}. Thread-safe. */
  public Set<String> formerHolders() {
    return holders.former();
  }

  /** Thread-safe. */
  public Reach reach() {
    return reach;
  }

  @Override
  public void onPeerUp(Member peer) {
    peers.onUp(peer);
    reach.onUp(peer.id(), peers.view());
    holders.onPeerUp();
    mirrors.onPeerUp();
    baselines.onPeerUp(peer.id());
    hintedHandoff.onPeerUp(peer.id());
  }

  @Override
  public void onPeerDown(NodeId peer) {
    peers.onDown(peer);
    reach.onDown(peer);
    holders.onPeerDown(peer);
    feeds.onPeerDown(peer);
    baselines.onPeerDown(peer);
    catchUp.onPeerDown(peer);
    hintedHandoff.distrust(peer);
    antiEntropyClient.onPeerDown(peer);
    reader.onPeerDown(peer);
    mirrors.onPeerDown(peer);
    writer.onPeerDown(peer);
  }

  @Override
  public void onView(View view) {
    View last = peers.view();
    peers.onView(view);
    queue.onHorizon(view.horizon().passed());
    horizonReporter.onView();
    holders.onView(last);
    reach.onView(view);
    catchUp.onView();
    feeds.endUnserved();
    hintedHandoff.onView();
    mirrors.onView();
  }

  /** The shards that are homed here but answer no reads yet, as of a moment ago. Thread-safe. */
  public List<Integer> shardsBehind() {
    return shardsBehind;
  }

  /** See {@link AntiEntropyClient#shardsLagging}, as of a moment ago. Thread-safe. */
  public List<Integer> shardsLagging() {
    return shardsLagging;
  }

  /** See {@link HintedHandoff#hintsHomeAsOf}, as of a moment ago. Thread-safe. */
  public long hintsHomeAsOf() {
    return hintsHomeAsOf;
  }

  private void review() {
    View view = peers.view();
    catchUp.review();
    storage.vouch(holders.vouchesForAll() ? peers.self().incarnation() : 0);
    custody = horizonReporter.review(retirements.wantsHorizon());
    if (view.number() > settledView && isSettled()) {
      settledView = view.number();
    }
    handedOver = peers.isRemoved() && isSettled();
    if (!ready.isDone() && peers.hasJoined()) {
      checkReadiness(view);
    }
    var behind = new ArrayList<Integer>();
    int shortOfCopies = 0;
    for (int shard = 0; shard < view.groups().size(); shard++) {
      if (peers.isHome(shard)) {
        boolean isBehind = !catchUp.isCaughtUp(shard);
        if (isBehind) {
          behind.add(shard);
        }
        shortOfCopies += isBehind || peers.homesInReach(shard).size() < Group.HOMES ? 1 : 0;
      }
    }
    shardsBehind = List.copyOf(behind);
    shardsLagging = antiEntropyClient.shardsLagging();
    hintsHomeAsOf = hintedHandoff.hintsHomeAsOf();
    condition =
        new Condition(
            mutator.writtenBytes(),
            hintedHandoff.rows(),
            behind.size(),
            shortOfCopies,
            Math.max(hintedHandoff.shardsToHandOver(), holders.ownCount()),
            mirrors.size(),
            !queue.isFailing(),
            catchUp.awaited());
    review.set();
  }

  private void checkReadiness(View view) {
    boolean reachesAll = peers.membersInReach().size() == view.members().size();
    if ((reachesAll || ++reviewsAsMember > REVIEWS_TO_CONNECT) && catchUp.hasAllThereIs()) {
      ready.complete(true);
    }
  }

  private boolean isSettled() {
    return catchUp.isDone() && (!peers.isAboutToGo() || hintedHandoff.hasHandedOver());
  }
}
