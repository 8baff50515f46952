package dev.troupe.names.keeping;

import dev.troupe.cluster.view.View;
import dev.troupe.names.directory.Sighting;
import dev.troupe.names.wire.Question;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Hands kept processes to other nodes, a few at a time: all in a drain, a share after a join.
 *
 * <p>A drain stops processes no faster than their heirs start them, since what waits for a process
 * that runs nowhere expires in the end. See {@link DrainWindow}.
 *
 * <p>A share is never urgent, and its heir's code is cold. So it goes only as fast as the heir gets
 * the processes running, and not at all while the cluster recovers from a loss.
 */
final class Mover {
  private static final int MOVES_AT_ONCE = 256;

  /** So many processes of its share are on their way to a new node, from all others together. */
  private static final int ARRIVING_AT_ONCE = 128;

  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(40);
  private static final long TO_ARRIVE = Duration.ofSeconds(5).toNanos();
  private static final long AFTER_A_LOSS = Duration.ofSeconds(15).toNanos();

  /** Moves can be called off, and a new node so slow that some of its share starts elsewhere. */
  private static final int ROUNDS_PER_SHARE = 8;

  /** Time for the moves to end, and for the new member to say what it has. */
  private static final long BETWEEN_ROUNDS = Duration.ofSeconds(5).toNanos();

  /** With no {@code heir} it is part of a drain, and any node will do. Otherwise it may fail. */
  private record Move(Ward ward, @Nullable NodeId heir) {}

  /**
   * What a new member gets, once it has declared the kind.
   *
   * @param fair how many it should have in all
   * @param ours the part of that which this node gives
   * @param tried the names that its rounds have picked so far
   */
  private record Share(
      String member, Kind kind, double fair, double ours, int round, long due, Set<String> tried) {
    Share(String member, Kind kind, double fair, double ours, long due) {
      this(member, kind, fair, ours, 1, due, new HashSet<>());
    }

    Share anew(long later) {
      return new Share(member, kind, fair, ours, later);
    }

    Share inRound(int next, long later) {
      return new Share(member, kind, fair, ours, next, later, tried);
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

  private final Keeper keeper;
  private final ArrayDeque<Move> planned = new ArrayDeque<>();
  private final List<Share> owed = new ArrayList<>();
  private final List<Consumer<Optional<String>>> awaitingDrain = new ArrayList<>();

  private Set<String> members = Set.of();
  private int moving;

  /** Those that a drain has handed over, and that have not been seen on another node yet. */
  private int arriving;

  private DrainWindow window = new DrainWindow(0, 0);
  private long restUntil;
  private boolean stepDue;

  Mover(Keeper keeper) {
    this.keeper = keeper;
  }

  void drain(Consumer<Optional<String>> then) {
    awaitingDrain.add(then);
    planned.removeIf(move -> move.heir() != null);
  }

  /** Those that are on their way still go. */
  void callOffDrain() {
    awaitingDrain.clear();
    planned.removeIf(move -> move.heir() == null);
  }

  /** What is left of a share is planned anew after the rest. */
  void onPeerDown() {
    restUntil = keeper.site.now() + AFTER_A_LOSS;
    planned.removeIf(move -> move.heir() != null);
    owed.replaceAll(share -> share.anew(restUntil));
  }

  /** A node that restarts is not new, and gets back nothing: its processes have a home already. */
  void onView(View view) {
    Set<String> next = view.members().keySet();
    owed.removeIf(share -> !next.contains(share.member()));
    for (String member : next) {
      for (Kind kind : keeper.kinds()) {
        if (!members.contains(member) && kind.options.rebalance() && kind.running() > 0) {
          double own = kind.running();
          double all =
              own + keeper.market.load(kind.name, node -> !node.equals(keeper.site.self()));
          owed.add(new Share(member, kind, all / next.size(), own / all, restUntil));
        }
      }
    }
    members = next;
  }

  void tick() {
    if (planned.isEmpty() && moving == 0 && arriving == 0) {
      if (!awaitingDrain.isEmpty()) {
        planDrain();
      } else {
        owed.stream().filter(this::isReady).findFirst().ifPresent(this::planShare);
      }
      step();
    } else {
      long later = Math.max(restUntil, keeper.site.now() + BETWEEN_ROUNDS);
      owed.replaceAll(share -> share.round() > 1 ? share.inRound(share.round(), later) : share);
    }
  }

  private boolean isReady(Share share) {
    NodeId heir = keeper.site.reachable(share.member());
    return keeper.site.now() >= share.due()
        && heir != null
        && keeper.market.hosts(heir, share.kind().name);
  }

  private void planShare(Share share) {
    owed.remove(share);
    NodeId heir = keeper.site.reachable(share.member());
    double missing =
        share.fair() - keeper.market.load(share.kind().name, node -> node.equals(heir));
    // Rounded at random, so that many nodes with few processes each still give their part.
    long count = (long) (Math.max(0, missing) * share.ours() + keeper.site.random().nextDouble());
    if (share.round() < ROUNDS_PER_SHARE && missing >= 1) {
      owed.add(share.inRound(share.round() + 1, keeper.site.now() + BETWEEN_ROUNDS));
    }
    // One that was picked before and is still here may well stay again, so it comes last.
    for (Ward ward :
        Stream.concat(movable(share, false), movable(share, true)).limit(count).toList()) {
      share.tried().add(ward.name());
      planned.add(new Move(ward, heir));
    }
  }

  private Stream<Ward> movable(Share share, boolean tried) {
    return keeper
        .wards(share.kind())
        .filter(ward -> ward.isRunning() && ward.mayMove())
        .filter(ward -> share.tried().contains(ward.name()) == tried);
  }

  /**
   * A process that no other node offers to host stays, and ends with this node. One whose hosts are
   * only out of touch waits for them, and if they stay away, the drain says so.
   */
  private void planDrain() {
    List<Kind> hosted = kindsThatAre(keeper.market::isHosted);
    List<Kind> offered = kindsThatAre(keeper.market::isOffered);
    if (!hosted.isEmpty()) {
      keeper
          .wards()
          .filter(ward -> hosted.contains(ward.kind))
          .forEach(ward -> planned.add(new Move(ward, null)));
      window = new DrainWindow(planned.size(), keeper.site.now());
    }
    if (keeper.wards().noneMatch(ward -> offered.contains(ward.kind))
        && !keeper.successions.isHandingOver()
        && keeper.kinds().stream().allMatch(Kind::isDrained)) {
      Optional<String> problem = whyAnyIsStranded();
      awaitingDrain.forEach(then -> then.accept(problem));
      awaitingDrain.clear();
    }
  }

  private Optional<String> whyAnyIsStranded() {
    return kindsThatAre(kind -> !keeper.market.absentHosts(kind).isEmpty()).stream()
        .filter(kind -> keeper.wards(kind).anyMatch(Ward::isKept))
        .findFirst()
        .map(
            kind ->
                "Processes of the kind '%s' are still here, since its other hosts are out of reach: %s"
                    .formatted(kind.name, String.join(", ", keeper.market.absentHosts(kind.name))));
  }

  private List<Kind> kindsThatAre(Predicate<String> which) {
    return keeper.kinds().stream().filter(kind -> which.test(kind.name)).toList();
  }

  private void step() {
    stepDue = false;
    while (!planned.isEmpty() && moving < mostAtOnce(planned.element())) {
      Move move = planned.remove();
      Ward ward = move.ward();
      if (!ward.mayMove()) {
        continue;
      }
      NodeId heir = move.heir() != null ? move.heir() : keeper.market.byLoad(ward.name());
      if (heir != null && keeper.market.hosts(heir, ward.kind.name)) {
        var slot = new Slot();
        if (move.heir() != null && ward.isRunning()) {
          ward.moveIfAble(
              heir, slot::free, _ -> escort(ward, heir, keeper.site.now() + TO_ARRIVE, slot::free));
        } else {
          ward.moveTo(heir, slot::free, _ -> onLeft(ward, heir, slot));
        }
      }
    }
  }

  private int mostAtOnce(Move move) {
    return move.heir() == null
        ? Math.min(MOVES_AT_ONCE, window.size() - arriving)
        : Math.max(1, ARRIVING_AT_ONCE / members.size());
  }

  private void onLeft(Ward ward, NodeId heir, Slot slot) {
    arriving++;
    slot.free();
    long leftAt = keeper.site.now();
    escort(
        ward,
        heir,
        leftAt + TO_ARRIVE,
        () -> {
          window.onArrival(ward.kind.name, leftAt, keeper.site.now());
          arriving--;
          stepSoon();
        });
  }

  /**
   * Awaits the arrival, and summons another host if the heir drains, dies or falls behind before it
   * has the name. The wardens would leave a dormant name until the cluster is calm, and by then
   * this node has gone, with what the name's resource had.
   */
  private void escort(Ward ward, NodeId heir, long deadline, Runnable then) {
    Consumer<Sighting> onSighting =
        sighting -> {
          if (!isOnItsWay(sighting) || !keeper.market.isOffered(ward.kind.name)) {
            then.run();
            return;
          }
          NodeId next = sighting instanceof Sighting.Vacant ? replaceIfLost(heir, ward) : heir;
          if (keeper.site.now() <= deadline) {
            escort(ward, next, deadline, then);
          } else {
            then.run();
          }
        };
    keeper.site.after(BETWEEN_LOOKS, () -> keeper.directory.lookUp(ward.name(), false, onSighting));
  }

  /** Returns the heir from now on. A new one is the wardens' choice too, so that none races it. */
  private NodeId replaceIfLost(NodeId heir, Ward ward) {
    if (!keeper.market.hosts(heir, ward.kind.name)
        && keeper.market.heir(ward.name()) instanceof NodeId next) {
      keeper.site.tell(next, new Question.Summon(ward.name(), Question.Purpose.REVIVE, true));
      return next;
    }
    return heir;
  }

  /** A name that is vacant and no orphan is not expected anywhere: its process has ended. */
  private static boolean isOnItsWay(Sighting sighting) {
    return switch (sighting) {
      case Sighting.Vacant vacant -> vacant.orphan();
      case Sighting.Busy _, Sighting.Reported _, Sighting.Unsure _ -> true;
      case Sighting.Found _, Sighting.Leaving _, Sighting.Dormant _, Sighting.GivenUp _ -> false;
    };
  }

  private void onMoved() {
    moving--;
    stepSoon();
  }

  private void stepSoon() {
    if (!stepDue) {
      stepDue = true;
      keeper.site.soon(this::step);
    }
  }
}
