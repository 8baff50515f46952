package dev.troupe.cluster.view;

import static java.util.Objects.requireNonNull;

import dev.troupe.process.NodeId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * What the cluster has agreed on. No two different views have the same number.
 *
 * @param number grows with every change, not always by one
 * @param members the newest incarnation of each node, in order of name; a silent node stays until
 *     its seats have moved
 * @param leaving members that are giving up their seats. One that goes from here has been drained
 * @param declared members that an operator says are gone for good, so that nothing waits for them
 * @param unconfirmed members that have replaced a node of the same name which may still be running,
 *     each with the number of the view in which it did. They count towards no majority of a group
 * @param groups one for each shard; their number never changes
 * @param admitted for each member, the number of the view that admitted this start, or admitted it
 *     again after it had lost a store
 * @param horizon which disks may still be merged
 * @param loss what may be lost of shared state
 * @param logs whether durable logs are in use, and what may be lost of them
 * @param version the wire version that the cluster speaks; see {@link Versions}
 */
public record View(
    long number,
    Map<String, Member> members,
    Set<String> leaving,
    Set<String> declared,
    Map<String, Long> unconfirmed,
    List<Group> groups,
    Map<String, Long> admitted,
    Horizon horizon,
    Loss loss,
    Logs logs,
    int version) {
  /** Every view's number fits in so many bits. */
  public static final int NUMBER_BITS = 33;

  /** Makes the collections immutable, in an order that is the same on every node. */
  public View {
    members = Collections.unmodifiableMap(new LinkedHashMap<>(new TreeMap<>(members)));
    leaving = Collections.unmodifiableSet(new TreeSet<>(leaving));
    declared = Collections.unmodifiableSet(new TreeSet<>(declared));
    unconfirmed = Collections.unmodifiableMap(new TreeMap<>(unconfirmed));
    groups = List.copyOf(groups);
    admitted = Collections.unmodifiableMap(new TreeMap<>(admitted));
  }

  /** A view without a past, which admits all its members. */
  public View(
      long number,
      Map<String, Member> members,
      Set<String> leaving,
      Set<String> declared,
      Map<String, Long> unconfirmed,
      List<Group> groups) {
    this(
        number,
        members,
        leaving,
        declared,
        unconfirmed,
        groups,
        members.keySet().stream().collect(Collectors.toMap(name -> name, _ -> number)),
        Horizon.NONE,
        Loss.NONE,
        Logs.NONE.needingThreeDisks(hasFullGroups(members.size() - leaving.size(), groups)),
        Versions.NEWEST);
  }

  /** A view in which nobody is declared gone or unconfirmed. */
  public View(long number, Map<String, Member> members, Set<String> leaving, List<Group> groups) {
    this(number, members, leaving, Set.of(), Map.of(), groups);
  }

  /** The view that follows this one. It admits the starts that are new. */
  public View followedBy(
      long next,
      Map<String, Member> members,
      Set<String> leaving,
      Set<String> declared,
      Map<String, Long> unconfirmed,
      List<Group> groups) {
    var since = new HashMap<String, Long>();
    members.forEach(
        (name, member) -> since.put(name, holds(member.id()) ? admittedIn(name) : next));
    int kept = members.size() - leaving.size();
    long drained = this.leaving.stream().filter(name -> !members.containsKey(name)).count();
    boolean isScaledDown =
        (drained > 0 && Math.max(members.size(), this.members.size() - drained) < Group.SEATS)
            || members.size() - declared.size() < Group.HOMES;
    Logs nextLogs =
        logs.needingThreeDisks(
            !isScaledDown && (logs.needThreeDisks() || hasFullGroups(kept, groups)));
    return new View(
            next,
            members,
            leaving,
            declared,
            unconfirmed,
            groups,
            admitted,
            horizon,
            loss,
            nextLogs,
            version)
        .admitting(since);
  }

  private static boolean hasFullGroups(int keptMembers, List<Group> groups) {
    return keptMembers >= Group.SEATS
        && groups.stream().allMatch(group -> group.places().size() >= Group.SEATS);
  }

  /** The same, with nobody declared gone or unconfirmed. */
  public View followedBy(
      long next, Map<String, Member> members, Set<String> leaving, List<Group> groups) {
    return followedBy(next, members, leaving, Set.of(), Map.of(), groups);
  }

  /** A copy that admits a member again, unless a later view than {@code after} has done so. */
  public View readmitting(NodeId member, long after) {
    if (!holds(member) || admittedIn(member.name()) > after) {
      return this;
    }
    var since = new HashMap<>(admitted);
    since.put(member.name(), number);
    return admitting(since);
  }

  private View admitting(Map<String, Long> since) {
    Horizon due =
        since.equals(admitted)
            ? horizon
            : new Horizon(horizon.passed(), horizon.earlier(), number, false, horizon.givenUp());
    return with(since, due, loss, logs);
  }

  /** A copy with that horizon. */
  public View with(Horizon other) {
    return with(admitted, other, loss, logs);
  }

  /** A copy with that record of loss. */
  public View with(Loss other) {
    return with(admitted, horizon, other, logs);
  }

  /** A copy with that record of the logs. */
  public View with(Logs other) {
    return with(admitted, horizon, loss, other);
  }

  private View with(Map<String, Long> admitted, Horizon horizon, Loss loss, Logs logs) {
    return new View(
        number,
        members,
        leaving,
        declared,
        unconfirmed,
        groups,
        admitted,
        horizon,
        loss,
        logs,
        version);
  }

  /** A copy with that wire version. */
  public View speaking(int other) {
    return new View(
        number,
        members,
        leaving,
        declared,
        unconfirmed,
        groups,
        admitted,
        horizon,
        loss,
        logs,
        other);
  }

  /** Which starts answer for a shard, and since when. It is worked out at each call. */
  public Roster roster(int shard) {
    Group group = group(shard);
    var seats = new ArrayList<Roster.Seat>();
    long newest = Math.max(group.placedIn(), logs.lostIn(shard));
    for (String name : group.places()) {
      long since = Math.max(admittedIn(name), group.taken().get(seats.size()));
      Member member = requireNonNull(members.get(name));
      seats.add(
          new Roster.Seat(
              member.id(),
              member.zone(),
              since,
              declared.contains(name),
              unconfirmed.containsKey(name)));
      newest = Math.max(newest, since);
    }
    int voting = seats.size() - (group.vacancy().isPresent() ? 1 : 0);
    return new Roster(
        newest,
        seats,
        voting,
        group.formerSize(),
        logs.lostIn(shard),
        logs.needThreeDisks() ? Group.HOMES : 1,
        voting - (group.dismissesLast() ? 1 : 0));
  }

  /** How many shards wait for an operator to accept a loss, of shared state or of logs. */
  public int stoppedShards() {
    var stopped = new TreeSet<>(loss.shards().keySet());
    stopped.addAll(logs.unaccepted());
    return stopped.size();
  }

  private long admittedIn(String name) {
    return requireNonNull(admitted.get(name));
  }

  /** The shard of a key: the same on every node, in every view and in every release. */
  public int shardOf(String key) {
    return Shards.of(key, groups.size());
  }

  /** The nodes that answer for a shard. */
  public Group group(int shard) {
    return groups.get(shard);
  }

  /** Whether this very start of a node is a member. */
  public boolean holds(NodeId node) {
    Member member = members.get(node.name());
    return member != null && member.id().equals(node);
  }
}
