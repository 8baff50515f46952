package dev.troupe.node.inspect;

import dev.troupe.cluster.membership.MembershipStatus;
import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import dev.troupe.names.runtime.NamesService.GivenUp;
import dev.troupe.node.health.Ailment;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Judges a cluster by its view, and by what those of its nodes say that answer. */
public final class ClusterSurvey {
  private static final Duration RENEW_WITHIN = Duration.ofDays(30);
  private static final int SEATS_IN_A_ZONE = Group.SEATS / 2;
  private static final View NO_VIEW = new View(0, Map.of(), Set.of(), List.of());

  private final String self;
  private final View view;
  private final MembershipStatus membership;
  private final Map<String, Ailment> patients;
  private final Collection<Member> nodes;
  private final Map<String, Vitals> answers;
  private final LossSurvey losses;
  private final BackupCheck backupCheck;

  /** The answers are by the name of the node. */
  public ClusterSurvey(
      InspectedNode subject, Collection<Member> nodes, Map<String, Vitals> answers) {
    self = subject.name();
    view = subject.cluster().view().orElse(NO_VIEW);
    membership = subject.membership().status();
    patients = subject.health().patients();
    backupCheck = subject.backupCheck();
    this.nodes = nodes;
    this.answers = new TreeMap<>(answers);
    losses = new LossSurvey(view, membership, nodes, this.answers);
  }

  /** What is left for an operator to settle. */
  public LooseEnds looseEnds() {
    return losses.looseEnds();
  }

  /** The durable messages of which some node has found no sound copy, in words. */
  public List<String> lostRecords() {
    return losses.lostRecords();
  }

  /** The nodes that are giving shards with a loss on record what their disks have of them. */
  public List<String> returning() {
    return losses.returning();
  }

  /** Whom to ask, by name: the members, and whoever is in reach without being one yet. */
  public static Collection<Member> nodesKnownTo(InspectedNode subject) {
    var nodes = new TreeMap<>(subject.cluster().view().orElse(NO_VIEW).members());
    subject.cluster().reachable().forEach(member -> nodes.put(member.name(), member));
    nodes.put(subject.name(), subject.cluster().self());
    return nodes.values();
  }

  /** The members that are not known to run a release that is newer than the cluster speaks. */
  public List<String> notUpgraded() {
    return view.members().keySet().stream()
        .filter(
            name ->
                !(answers.get(name) instanceof Vitals it && it.newestVersion() > view.version()))
        .toList();
  }

  /** How things stand. */
  public Status status() {
    List<Status.Row> rows = nodes.stream().map(this::row).toList();
    var unreachable = new ArrayList<Status.Pair>();
    answers.forEach(
        (name, vitals) ->
            nodes.stream()
                .map(Member::name)
                .filter(other -> !other.equals(name) && !vitals.reaches().contains(other))
                .forEach(other -> unreachable.add(new Status.Pair(name, other))));
    var shards =
        new Status.Shards(
            view.groups().size(),
            countShards(shard -> copies(shard) < Group.HOMES),
            countShards(shard -> homes(shard).noneMatch(home -> home.answersFor(shard))),
            count(this::lacksMajority));
    String leader = membership.leader().map(NodeId::name).orElse(null);
    List<String> problems = problems(rows, unreachable, shards);
    return new Status(
        self,
        view.number(),
        view.version(),
        leader,
        rows,
        unreachable,
        membership.removed().stream().map(NodeId::toString).toList(),
        shards,
        problems,
        warnings(),
        losses.advice(),
        problems.isEmpty() ? backupCheck.unsettledMillis() : 0);
  }

  /** Refuses outright if any node that answers has a stream to one of them. */
  public Risk riskOfDeclaring(List<String> names) {
    names.forEach(this::requireSilentMember);
    var warnings = new ArrayList<String>();
    warnings.add(
        "If one of them is in fact running behind a cut, there may be two clusters, and two"
            + " holders of one name.");
    if (view.number() == 0) {
      warnings.add(
          "This node has no view yet, so it cannot tell what data only they have: SUCH DATA MAY BE LOST.");
      return new Risk(names, warnings);
    }
    Predicate<Group> theirs = group -> !Collections.disjoint(group.homes(), names);
    int last = countShards(shard -> theirs.test(view.group(shard)) && copies(shard) == 0);
    warnings.add(
        "They store the shared state of %d of the %d shards. %s"
            .formatted(
                count(theirs),
                view.groups().size(),
                last == 0
                    ? "Each of those has another home in reach, which has caught up."
                    : last + " of those have no current copy in reach: THEIR DATA MAY BE LOST."));
    int unsaved =
        countShards(
            shard ->
                !Collections.disjoint(view.group(shard).places(), names)
                    && mayHaveLostSaves(shard));
    if (view.logs().since() > 0 && unsaved > 0) {
      warnings.add(
          unsaved
              + " shards have too many seats away or catching up: SAVED STATE AND DURABLE POSTS MAY BE LOST.");
    }
    List<NodeId> earlier =
        membership.removed().stream()
            .filter(node -> names.contains(node.name()) && view.members().containsKey(node.name()))
            .toList();
    if (!earlier.isEmpty()) {
      warnings.add(
          "This also gives up the earlier starts %s, which have not handed over."
              .formatted(earlier));
    }
    List<String> away = disksOutOfReach();
    List<String> inDoubt = disksInDoubt();
    if (away.size() >= Group.HOMES) {
      warnings.add(
          ("Any three of %s may have acknowledged writes beyond a cut, in place of their homes:"
                  + " SUCH WRITES MAY BE LOST. Keep their disks, and start them on those if you can.")
              .formatted(away));
    } else if (away.size() + inDoubt.size() >= Group.HOMES) {
      warnings.add(
          ("%s may lack writes after a crash, damage or an earlier 'down', and the other copies"
                  + " may be on %s: SUCH WRITES MAY BE LOST. Keep those disks, and start them if you can.")
              .formatted(inDoubt, away));
    }
    if (2 * answers.size() <= view.members().size()) {
      warnings.add(
          "Only %d of %d members answer. It may be this side that is cut off."
              .formatted(answers.size(), view.members().size()));
    }
    return new Risk(names, warnings);
  }

  /** The members that are silent, and the former ones that have not handed over. */
  private List<String> disksOutOfReach() {
    return Stream.concat(
            view.members().keySet().stream().filter(name -> !answers.containsKey(name)),
            membership.removed().stream().map(NodeId::toString))
        .toList();
  }

  /**
   * The members that cannot vouch for their disks and those given up, unless they count already.
   */
  private List<String> disksInDoubt() {
    return Stream.concat(
            view.members().keySet().stream()
                .filter(name -> answers.get(name) instanceof Vitals it && it.diskInDoubt()),
            view.horizon().givenUp().stream().map(NodeId::name))
        .distinct()
        .filter(name -> !isRemoved(name))
        .toList();
  }

  private void requireSilentMember(String name) {
    boolean isKnown =
        view.members().containsKey(name)
            || isRemoved(name)
            || view.logs().limits().containsKey(name);
    if (view.number() > 0 && !isKnown) {
      throw Refusal.unknown("'" + name + "' is not a member");
    }
    answers.forEach(
        (witness, vitals) -> {
          if (witness.equals(name) || vitals.reaches().contains(name)) {
            throw Refusal.unavailable(
                "%s is running: %s reaches it. Drain it; or stop it, and wait 3 s"
                    .formatted(name, witness));
          }
        });
  }

  private boolean isRemoved(String nameOrId) {
    return membership.removed().stream()
        .anyMatch(node -> node.name().equals(nameOrId) || node.toString().equals(nameOrId));
  }

  private Status.Row row(Member member) {
    String name = member.name();
    Vitals vitals = answers.get(name);
    String silent = view.declared().contains(name) ? "down" : "unreachable";
    return new Status.Row(
        name,
        member.address().toString(),
        member.zone(),
        vitals == null ? silent : vitals.phase().name().toLowerCase(Locale.ROOT),
        membership.voters().contains(member.id()),
        count(group -> group.homes().contains(name)),
        vitals);
  }

  private List<String> problems(
      List<Status.Row> rows, List<Status.Pair> unreachable, Status.Shards shards) {
    var problems = new ArrayList<String>();
    for (Status.Row row : rows) {
      if (!row.state().equals("up")) {
        problems.add(row.name() + " is " + row.state());
      }
      if (row.vitals() == null && patients.get(row.name()) instanceof Ailment ailment) {
        problems.add(row.name() + " has " + ailment.inWords());
      }
    }
    problems.addAll(losses.problems());
    answers.forEach(
        (name, vitals) ->
            ailments(vitals, losses::adviceFor).forEach(it -> problems.add(name + it)));
    if (unreachable.stream().anyMatch(pair -> answers.containsKey(pair.to()))) {
      problems.add("Some running nodes cannot reach each other");
    }
    if (shards.shortOfCopies() > 0) {
      problems.add(shards.shortOfCopies() + " shards are short of copies");
    }
    if (shards.withoutCopy() > 0) {
      problems.add(shards.withoutCopy() + " shards cannot be read from here");
    }
    if (shards.withoutMajority() > 0) {
      problems.add(
          "%d shards have no majority for their names here, and wait for %s. %s"
              .formatted(
                  shards.withoutMajority(), awaitedSeats(), losses.adviceFor(awaitedSeats())));
    }
    int shortOfSeats = shortOfSeats();
    if (shortOfSeats > 0) {
      problems.add(shortOfSeats + " shards are still gaining seats, and bear only one failure");
    }
    int crowded = crowdedInZones();
    if (crowded > 0) {
      problems.add(
          crowded
              + " shards are still being spread over the zones, and may not bear the loss of one");
    }
    if (view.logs().since() > 0
        && view.logs().needThreeDisks()
        && view.members().size() <= Group.HOMES) {
      problems.add(
          "Only three nodes are left of five or more, and every durable post needs all three. Add a"
              + " node before you restart one. To stay at three, drain it again");
    }
    int listed = membership.removed().size();
    if (listed > 0 && listed < Group.HOMES && listed + disksInDoubt().size() >= Group.HOMES) {
      problems.add(
          ("Agreed reads are not byAllHomes, since %s cannot vouch for their disks while %s are"
                  + " missing. %s")
              .formatted(
                  disksInDoubt(), membership.removed(), losses.adviceFor(membership.removed())));
    }
    return problems;
  }

  /**
   * Five members suggest that two may fail, but seats reach the fifth only some seconds after it
   * has joined. This counts only members that the leader can give seats to, so the problem ends by
   * itself.
   */
  private int shortOfSeats() {
    return staying().count() < Group.SEATS
        ? 0
        : count(group -> group.places().size() < Group.SEATS);
  }

  /** Likewise, the groups that the members' zones would allow to be spread better. */
  private int crowdedInZones() {
    Collection<Long> zones = sizesOfZones(staying());
    boolean maySpreadSeats =
        zones.stream().mapToLong(size -> Math.min(size, SEATS_IN_A_ZONE)).sum() >= Group.SEATS;
    int zonesOfHomes = Math.min(Group.HOMES, zones.size());
    return count(
        group ->
            sizesOfZones(group.homes().stream()).size() < zonesOfHomes
                || (maySpreadSeats
                    && sizesOfZones(group.places().stream()).stream()
                        .anyMatch(size -> size > SEATS_IN_A_ZONE)));
  }

  private Collection<Long> sizesOfZones(Stream<String> names) {
    return names
        .flatMap(name -> Stream.ofNullable(view.members().get(name)))
        .collect(Collectors.groupingBy(Member::zone, Collectors.counting()))
        .values();
  }

  private Stream<String> staying() {
    return view.members().keySet().stream()
        .filter(answers::containsKey)
        .filter(name -> !view.leaving().contains(name) && !view.declared().contains(name))
        .filter(name -> !view.unconfirmed().containsKey(name));
  }

  /** A commit is on any quorum of seats, and one that has yet to merge may have an old disk. */
  private boolean mayHaveLostSaves(int shard) {
    long unsure =
        view.group(shard).places().stream()
            .filter(seat -> !(answers.get(seat) instanceof Vitals it && it.savedMerging() == 0))
            .count();
    return view.roster(shard).mayBeAllCopies((int) unsure);
  }

  static List<String> ailments(Vitals vitals, Function<List<?>, String> advice) {
    var ailments = new ArrayList<String>();
    if (vitals.waitingFor() != null) {
      ailments.add(" is waiting for " + vitals.waitingFor());
    }
    if (vitals.ailment() instanceof Ailment ailment) {
      ailments.add(" has " + ailment.inWords());
    }
    if (!vitals.frozen().isEmpty()) {
      ailments.add(" has run nothing in " + vitals.frozen() + " for seconds");
    }
    if (!vitals.detoured().isEmpty()) {
      ailments.add(" reaches " + vitals.detoured() + " only through other nodes");
    }
    if (!vitals.diskHealthy()) {
      ailments.add(" cannot use its disk");
    } else if (vitals.logsFull()) {
      ailments.add(" has no room for posts; give it more disk or log-disk-mb, or add nodes");
    }
    if (vitals.stuckExports() > 0) {
      ailments.add(
          " cannot export %d topics, which keep their messages meanwhile: %s"
              .formatted(vitals.stuckExports(), String.join("; ", vitals.longestStuck())));
    }
    if (vitals.certificateExpiry() instanceof Instant end && end.isBefore(Instant.now())) {
      ailments.add(" can neither reconnect nor restart, as its certificate ended at " + end);
    }
    if (!vitals.awaited().isEmpty()) {
      ailments.add(
          " answers no reads of "
              + vitals.catchingUp()
              + " shards"
              + until(vitals.awaited(), advice));
    } else if (vitals.catchingUp() > 0) {
      ailments.add(" is catching up on " + vitals.catchingUp() + " shards");
    }
    if (!vitals.savedAwaited().isEmpty()) {
      ailments.add(" cannot catch up with saved state" + until(vitals.savedAwaited(), advice));
    } else if (vitals.savedMerging() > 0) {
      ailments.add(" is catching up on the saved state of " + vitals.savedMerging() + " shards");
    }
    if (!vitals.lagging().isEmpty()) {
      ailments.add(
          " is still fetching what it has missed of " + vitals.lagging().size() + " shards");
    }
    return ailments;
  }

  private static String until(List<String> absent, Function<List<?>, String> advice) {
    return " until %s are back, which may have the only copy of a write. %s"
        .formatted(absent, advice.apply(absent));
  }

  private List<String> warnings() {
    var warnings = new ArrayList<>(losses.warnings());
    if (answers.values().stream().anyMatch(it -> it.newestVersion() > view.version())) {
      List<String> behind = notUpgraded();
      warnings.add(
          "An upgrade is under way, and any node may still go back. "
              + (behind.isEmpty()
                  ? "To end it, run 'bin/troupe finalize'"
                  : behind + " have yet to run the new release"));
    }
    answers.forEach(
        (name, vitals) -> {
          Instant expiry = vitals.certificateExpiry();
          if (expiry != null && expiry.isBefore(Instant.now().plus(RENEW_WITHIN))) {
            warnings.add("The certificate of " + name + " ends at " + expiry);
          }
          if (vitals.logBlocked()) {
            warnings.add("Nobody reads the log of " + name + ", so its lines will be dropped");
          }
          if (vitals.staleStore() && !losses.areBackupsSound()) {
            warnings.add(
                ("%s has set aside a store that was too old to be merged, as 'state.stale-TIME' in"
                        + " its data folder. Unless a loss is reported, it may be deleted")
                    .formatted(name));
          }
          vitals.givenUp().forEach(kind -> warnings.add(describe(name, kind)));
        });
    return warnings;
  }

  private static String describe(String node, GivenUp down) {
    return ("%s has given up %d of the kind '%s' after too many restarts, such as '%s', which died of %s."
            + " Each starts again when it is used after its rest, or now with 'revive %s'")
        .formatted(node, down.count(), down.kind(), down.example(), down.reason(), down.kind());
  }

  private long copies(int shard) {
    return homes(shard).filter(home -> home.hasCurrentCopy(shard)).count();
  }

  /** Those of a shard's homes that have answered. */
  private Stream<Vitals> homes(int shard) {
    return view.group(shard).homes().stream()
        .flatMap(home -> Optional.ofNullable(answers.get(home)).stream());
  }

  /** The silent nodes of the groups that have no majority. */
  private List<String> awaitedSeats() {
    return view.groups().stream()
        .filter(this::lacksMajority)
        .flatMap(group -> group.places().stream())
        .filter(name -> !answers.containsKey(name))
        .distinct()
        .sorted()
        .toList();
  }

  private boolean lacksMajority(Group group) {
    return group.seats().stream().filter(answers::containsKey).count() < group.majority();
  }

  private int countShards(IntPredicate condition) {
    return (int) IntStream.range(0, view.groups().size()).filter(condition).count();
  }

  private int count(Predicate<Group> condition) {
    return (int) view.groups().stream().filter(condition).count();
  }
}
