package dev.troupe.names.keeping;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import dev.troupe.names.directory.LookupResult;
import dev.troupe.names.wire.NamesQuestion;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Hands kept processes to other nodes, a few at a time: all in a drain, the busy ones in a {@link
 * Yield}, and a share to a node that has joined, has restarted or hosts again.
 *
 * <p>A drain stops processes no faster than their next owners start them, since what waits for a
 * process that runs nowhere expires in the end. See {@link DrainWindow}.
 *
 * <p>A share is never urgent, and its next owner's code is cold. So it goes only as fast as the
 * next owner gets the processes running, and not at all while the cluster recovers from a loss.
 */
final class Rebalancer {
  private static final int MOVES_AT_ONCE = 256;

  /** The same in a hurry, and how many may then be on their way. */
  private static final int HURRIED_MOVES_AT_ONCE = 4096;

  private static final int HURRIED_WINDOW = 32_768;

  /** So many processes of its share are on their way to a new node, from all others together. */
  private static final int ARRIVING_AT_ONCE = 128;

  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(40);

  /** A node without cores cannot spare several looks for each move. */
  private static final Duration BETWEEN_LOOKS_IN_A_YIELD = Duration.ofMillis(160);

  private static final long TO_ARRIVE = Duration.ofSeconds(5).toNanos();
  private static final long AFTER_A_LOSS = Duration.ofSeconds(15).toNanos();

  /**
   * A node that has had to give its processes up may soon have to again, most of all after a loss.
   */
  private static final long BEFORE_GIVING_BACK = Duration.ofSeconds(60).toNanos();

  /** Moves can be called off, and a new node so slow that some of its share starts elsewhere. */
  private static final int ROUNDS_PER_SHARE = 8;

  /** Time for the moves to end, and for the new member to say what it has. */
  private static final long BETWEEN_ROUNDS = Duration.ofSeconds(5).toNanos();

  /**
   * With no {@code nextOwner} it is part of a drain, and any node will do. Otherwise it may fail.
   */
  private record Move(Activation activation, @Nullable NodeId nextOwner) {}

  /**
   * What a new member gets, once it has declared the kind.
   *
   * @param ours the part of what it lacks that this node gives
   * @param rest for how long after a loss it waits
   * @param tried the names that its rounds have picked so far
   */
  private record Share(
      NodeId member,
      EntityKind kind,
      double ours,
      long rest,
      int round,
      long due,
      Set<String> tried) {
    Share(NodeId member, EntityKind kind, double ours, long rest, long due) {
      this(member, kind, ours, rest, 1, due, new HashSet<>());
    }

    Share afterALossAt(long time) {
      return new Share(member, kind, ours, rest, time + rest);
    }

    Share inRound(int next, long later) {
      return new Share(member, kind, ours, rest, next, later, tried);
    }
  }

  /**
   * One of the {@link #MOVES_AT_ONCE}. A process that only waits for its callbacks costs nothing,
   * and frees its slot, or a few slow ones would hold up a whole drain.
   */
  private final class Slot {
    private boolean freed;

    Slot() {
      moving++;
    }

    void free() {
      if (!freed) {
        freed = true;
        onMoved();
      }
    }
  }

  private final EntityHost entityHost;
  private final ArrayDeque<Move> planned = new ArrayDeque<>();
  private final List<Share> owed = new ArrayList<>();
  private final List<Consumer<Optional<String>>> awaitingDrain = new ArrayList<>();

  private Set<NodeId> members = Set.of();
  private int moving;

  /** Those that a drain has handed over, and that have not been seen on another node yet. */
  private int arriving;

  private DrainWindow window = new DrainWindow(0, 0);
  private long restUntil;
  private boolean stepDue;
  private boolean isHurried;

  private @Nullable Yield yielding;

  /** Whether the node has enough cores for what it has left. */
  private boolean isYieldHeld;

  Rebalancer(EntityHost entityHost) {
    this.entityHost = entityHost;
  }

  void drain(Consumer<Optional<String>> then) {
    awaitingDrain.add(then);
    planned.removeIf(move -> move.nextOwner() != null);
  }

  /** A drain goes first, if there is one. */
  void beginYielding() {
    yielding = new Yield(() -> activationsOf(hostedKinds()), entityHost.rpc.now());
    isYieldHeld = false;
    planned.removeIf(move -> move.nextOwner() != null);
  }

  void holdYielding(boolean isHeld) {
    isYieldHeld = isHeld;
  }

  void hurryDrain() {
    isHurried = true;
  }

  /** Those that are on their way still go. */
  void callOffDrain() {
    isHurried = false;
    yielding = null;
    awaitingDrain.clear();
    planned.removeIf(move -> move.nextOwner() == null);
  }

  /** What is left of a share is planned anew after the rest. */
  void onPeerDown() {
    restUntil = entityHost.rpc.now() + AFTER_A_LOSS;
    planned.removeIf(move -> move.nextOwner() != null);
    owed.replaceAll(share -> share.afterALossAt(entityHost.rpc.now()));
  }

  /**
   * A node that has restarted is as empty as a new one. In a rolling restart each stop puts the
   * shares off, so they mostly move once, at its end.
   */
  void onView(View view) {
    Set<NodeId> next = view.members().values().stream().map(Member::id).collect(toSet());
    owed.removeIf(share -> !next.contains(share.member()));
    for (Member each : view.members().values()) {
      NodeId member = each.id();
      for (EntityKind kind : entityHost.kinds()) {
        if (!members.contains(member)) {
          owe(member, kind, AFTER_A_LOSS, restUntil);
        }
      }
    }
    members = next;
  }

  /** That node had yielded, rested or drained. */
  void onHostingAgain(NodeId member) {
    owed.removeIf(share -> share.member().equals(member));
    long due = entityHost.rpc.now() + BEFORE_GIVING_BACK;
    entityHost.kinds().forEach(kind -> owe(member, kind, BEFORE_GIVING_BACK, due));
  }

  private void owe(NodeId member, EntityKind kind, long rest, long due) {
    if (kind.options.rebalance() && kind.running() > 0) {
      owed.add(new Share(member, kind, kind.running() / runningAnywhere(kind), rest, due));
    }
  }

  void tick() {
    if (yielding != null) {
      yielding.tick(entityHost.rpc.now());
    }
    if (planned.isEmpty() && moving == 0 && arriving == 0) {
      if (!awaitingDrain.isEmpty()) {
        planDrain();
      } else if (yielding == null) {
        owed.stream().filter(this::isReady).findFirst().ifPresent(this::planShare);
      }
    } else {
      long later = Math.max(restUntil, entityHost.rpc.now() + BETWEEN_ROUNDS);
      owed.replaceAll(share -> share.round() > 1 ? share.inRound(share.round(), later) : share);
    }
    step();
  }

  private double runningAnywhere(EntityKind kind) {
    return kind.running()
        + entityHost.hostSelector.load(kind.name, node -> !node.equals(entityHost.rpc.self()));
  }

  private boolean isReady(Share share) {
    return entityHost.rpc.now() >= share.due()
        && entityHost.hostSelector.hosts(share.member(), share.kind().name);
  }

  private void planShare(Share share) {
    owed.remove(share);
    NodeId nextOwner = share.member();
    long hosts =
        members.stream().filter(it -> entityHost.hostSelector.hosts(it, share.kind().name)).count();
    double missing =
        runningAnywhere(share.kind()) / hosts
            - entityHost.hostSelector.load(share.kind().name, node -> node.equals(nextOwner));
    // Rounded at random, so that many nodes with few processes each still give their part.
    long count =
        (long) (Math.max(0, missing) * share.ours() + entityHost.rpc.random().nextDouble());
    if (share.round() < ROUNDS_PER_SHARE && missing >= 1) {
      owed.add(share.inRound(share.round() + 1, entityHost.rpc.now() + BETWEEN_ROUNDS));
    }
    // One that was picked before and is still here may well stay again, so it comes last.
    for (Activation activation :
        Stream.concat(movable(share, false), movable(share, true)).limit(count).toList()) {
      share.tried().add(activation.name());
      planned.add(new Move(activation, nextOwner));
    }
  }

  private Stream<Activation> movable(Share share, boolean tried) {
    return entityHost
        .activations(share.kind())
        .filter(activation -> activation.isRunning() && activation.mayMove())
        .filter(activation -> share.tried().contains(activation.name()) == tried);
  }

  /**
   * A process that no other node offers to host stays, and ends with this node. One whose hosts are
   * only out of touch waits for them, and if they stay away, the drain says so.
   */
  private void planDrain() {
    List<EntityKind> hosted = hostedKinds();
    List<EntityKind> offered = kindsThatAre(entityHost.hostSelector::isOffered);
    if (!hosted.isEmpty()) {
      activationsOf(hosted)
          .collect(groupingBy(Rebalancer::quietness, TreeMap::new, toList()))
          .values()
          .forEach(alike -> alike.forEach(activation -> planned.add(new Move(activation, null))));
      window = new DrainWindow(planned.size(), entityHost.rpc.now());
    }
    if (entityHost.activations().noneMatch(activation -> offered.contains(activation.kind))
        && !entityHost.successions.isHandingOver()
        && entityHost.kinds().stream().allMatch(EntityKind::isDrained)) {
      Optional<String> problem = whyAnyIsStranded();
      awaitingDrain.forEach(then -> then.accept(problem));
      awaitingDrain.clear();
    }
  }

  /** A few processes have most of the work, so a node that cannot keep up sheds those first. */
  private static int quietness(Activation activation) {
    return Integer.numberOfLeadingZeros(activation.handled());
  }

  private List<EntityKind> hostedKinds() {
    return kindsThatAre(entityHost.hostSelector::isHosted);
  }

  private Stream<Activation> activationsOf(List<EntityKind> kinds) {
    return entityHost.activations().filter(activation -> kinds.contains(activation.kind));
  }

  private Optional<String> whyAnyIsStranded() {
    return kindsThatAre(kind -> !entityHost.hostSelector.absentHosts(kind).isEmpty()).stream()
        .filter(kind -> entityHost.activations(kind).anyMatch(Activation::isKept))
        .findFirst()
        .map(
            kind ->
                "Processes of the kind '%s' are still here, since its other hosts are out of reach: %s"
                    .formatted(
                        kind.name,
                        String.join(", ", entityHost.hostSelector.absentHosts(kind.name))));
  }

  private List<EntityKind> kindsThatAre(Predicate<String> which) {
    return entityHost.kinds().stream().filter(kind -> which.test(kind.name)).toList();
  }

  private void step() {
    stepDue = false;
    while (!planned.isEmpty() && moving < mostAtOnce(planned.element())) {
      begin(planned.remove());
    }
    while (isYielding()
        && requireNonNull(yielding).next(entityHost.rpc.now(), moving + arriving)
            instanceof Activation next) {
      begin(new Move(next, null));
    }
  }

  private boolean isYielding() {
    return yielding != null && !isYieldHeld && awaitingDrain.isEmpty();
  }

  private void begin(Move move) {
    Activation activation = move.activation();
    if (!activation.mayMove()) {
      return;
    }
    NodeId nextOwner =
        move.nextOwner() != null
            ? move.nextOwner()
            : entityHost.hostSelector.byLoad(activation.name());
    if (nextOwner == null || !entityHost.hostSelector.hosts(nextOwner, activation.kind.name)) {
      return;
    }
    var slot = new Slot();
    if (move.nextOwner() != null && activation.isRunning()) {
      activation.moveIfAble(
          nextOwner,
          slot::free,
          _ -> escort(activation, nextOwner, entityHost.rpc.now() + TO_ARRIVE, slot::free));
    } else if (isYielding() && activation.isRunning()) { // No lack is worth cutting work off.
      activation.moveIfAble(nextOwner, slot::free, _ -> onLeft(activation, nextOwner, slot));
    } else {
      activation.moveTo(nextOwner, slot::free, _ -> onLeft(activation, nextOwner, slot));
    }
  }

  private int mostAtOnce(Move move) {
    if (move.nextOwner() != null) {
      return Math.max(1, ARRIVING_AT_ONCE / members.size());
    }
    return isHurried
        ? Math.min(HURRIED_MOVES_AT_ONCE, HURRIED_WINDOW - arriving)
        : Math.min(MOVES_AT_ONCE, window.size() - arriving);
  }

  private void onLeft(Activation activation, NodeId nextOwner, Slot slot) {
    arriving++;
    slot.free();
    long leftAt = entityHost.rpc.now();
    escort(
        activation,
        nextOwner,
        leftAt + TO_ARRIVE,
        () -> {
          window.onArrival(activation.kind.name, leftAt, entityHost.rpc.now());
          arriving--;
          stepSoon();
        });
  }

  /**
   * Awaits the arrival, and summons another host if the next owner drains, dies or falls behind
   * before it has the name. The failovers would leave a dormant name until the cluster is calm, and
   * by then this node has gone, with what the name's resource had.
   */
  private void escort(Activation activation, NodeId nextOwner, long deadline, Runnable then) {
    Consumer<LookupResult> onLookupResult =
        lookupResult -> {
          if (!isOnItsWay(lookupResult)
              || !entityHost.hostSelector.isOffered(activation.kind.name)) {
            then.run();
            return;
          }
          NodeId next =
              lookupResult instanceof LookupResult.Vacant
                  ? replaceIfLost(nextOwner, activation)
                  : nextOwner;
          if (entityHost.rpc.now() <= deadline) {
            escort(activation, next, deadline, then);
          } else {
            then.run();
          }
        };
    entityHost.rpc.after(
        isYielding() ? BETWEEN_LOOKS_IN_A_YIELD : BETWEEN_LOOKS,
        () -> entityHost.directory.lookUp(activation.name(), false, onLookupResult));
  }

  /**
   * Returns the next owner from now on. A new one is the failovers' choice too, so that none races
   * it.
   */
  private NodeId replaceIfLost(NodeId nextOwner, Activation activation) {
    if (!entityHost.hostSelector.hosts(nextOwner, activation.kind.name)
        && entityHost.hostSelector.nextOwner(activation.name()) instanceof NodeId next) {
      entityHost.rpc.tell(
          next, new NamesQuestion.Summon(activation.name(), NamesQuestion.Purpose.REVIVE, true));
      return next;
    }
    return nextOwner;
  }

  /** A name that is vacant and no orphan is not expected anywhere: its process has ended. */
  private static boolean isOnItsWay(LookupResult lookupResult) {
    return switch (lookupResult) {
      case LookupResult.Vacant vacant -> vacant.orphan();
      case LookupResult.Busy _, LookupResult.Reported _, LookupResult.Unsure _ -> true;
      case LookupResult.Found _,
          LookupResult.Leaving _,
          LookupResult.Dormant _,
          LookupResult.GivenUp _ ->
          false;
    };
  }

  private void onMoved() {
    moving--;
    stepSoon();
  }

  private void stepSoon() {
    if (!stepDue) {
      stepDue = true;
      entityHost.rpc.soon(this::step);
    }
  }
}
