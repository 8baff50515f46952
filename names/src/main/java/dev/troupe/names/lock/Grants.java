package dev.troupe.names.lock;

import dev.troupe.names.lock.GrantedLease.Standing;
import dev.troupe.names.rpc.NamesRpc;
import dev.troupe.names.wire.Keys;
import dev.troupe.names.wire.NamesAnswer.Plain;
import dev.troupe.names.wire.NamesQuestion.Parting;
import dev.troupe.names.wire.Signature;
import dev.troupe.names.wire.Utf8Name;
import dev.troupe.process.NodeId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * To whom this replica has granted the names of one shard.
 *
 * <p>The name of a kept process stays in the table when its holder is lost, as an <i>orphan</i>.
 * Anyone may claim it, and the replicas thus know what to start again without reading a disk.
 *
 * <p>Invariant: if a majority of a group is {@link Standing#SURE} of a name, no stop of it has been
 * confirmed since it was last asked for. A stop clears a majority; only a valid holder makes a
 * replica sure again, and only under a grant that it has already; and a change of the group, after
 * which those that missed the stop might be a majority, leaves nobody sure.
 */
public final class Grants {
  /**
   * The orphans that one lease left behind.
   *
   * @param origin is the same whenever these are listed
   * @param sample one of them
   * @param doubtful whether only the ledger can tell if they should run
   * @param names lists those that are still orphans
   */
  public record Orphans(
      Object origin, String sample, boolean doubtful, Supplier<List<String>> names) {}

  private static final int MOST_SHARED = 4096;
  private static final int LEAST_SHARED = 16;
  private static final int MOST_LISTED = 64;

  private final NamesRpc rpc;
  private final GrantedLease nobody;
  private final NameTable<Grant> table;

  /**
   * Lets names share their signed grants. To forget one costs only memory, and so does keeping one
   * whose names have gone. So it holds little more than the table does.
   */
  private final Map<Grant, Grant> shared = new HashMap<>();

  /** The newest group that a holder has spoken for. */
  private long since;

  Grants(NamesRpc rpc) {
    this.rpc = rpc;
    nobody = new GrantedLease(rpc.self(), 0, 0);
    table = new NameTable<>(rpc.random().nextLong());
  }

  /** The orphans, by the lease that left them. */
  public List<Orphans> orphans() {
    long now = rpc.now();
    Map<Grant, String> samples = new LinkedHashMap<>();
    table
        .samplesWhere(grant -> isOrphan(grant, now), rpc.random().nextInt())
        .forEach((grant, sample) -> samples.putIfAbsent(grant.unsigned(), sample));
    List<Orphans> orphans = new ArrayList<>();
    samples.forEach(
        (grant, sample) ->
            orphans.add(
                new Orphans(
                    grant,
                    sample,
                    grant.standing() == Standing.DOUBTFUL,
                    () -> table.namesWhere(other -> other.unsigned() == grant))));
    return orphans;
  }

  /**
   * Notes that a kept process is in the ledger.
   *
   * @return the node that has the grant without having said that the process runs, if any
   */
  public @Nullable NodeId remember(String text) {
    Utf8Name name = Utf8Name.of(text);
    Grant grant = table.get(name);
    if (grant == null) {
      leaveAs(Standing.DOUBTFUL, null, name);
      return null;
    }
    if (grant.before() == Standing.NONE) {
      // The claim that has it now may yet be withdrawn.
      put(name, grant.with(Standing.DOUBTFUL, grant.standing()));
    }
    boolean doubtful =
        grant.standing() == Standing.DOUBTFUL && grant.grantedLease().isLive(rpc.now());
    return doubtful ? grant.grantedLease().node : null;
  }

  /** Drops the orphans, which are for the shard's seats to look after. */
  public void forgetOrphans() {
    long now = rpc.now();
    table.removeIf(grant -> isOrphan(grant, now));
  }

  /** The names of processes that are to run again if this lease runs out. */
  List<String> keptBy(GrantedLease grantedLease) {
    return table.namesWhere(
        grant ->
            grant.grantedLease() == grantedLease
                && (grant.standing() == Standing.SURE || grant.standing() == Standing.FADED));
  }

  List<String> namesOf(String kind, String after) {
    String prefix = Keys.kept(kind, "");
    return table.namesWhere(_ -> true).stream()
        .filter(name -> name.startsWith(prefix) && name.compareTo(after) > 0)
        .sorted()
        .limit(MOST_LISTED)
        .toList();
  }

  int size() {
    return table.size();
  }

  /** {@code previous} is given the last holder's signature, if the grant comes with one. */
  Plain claim(
      GrantedLease claimant, long group, Utf8Name name, long now, Consumer<Signature> previous) {
    follow(group);
    Grant grant = table.get(name);
    if (grant != null && isRivals(grant, claimant.node, now)) {
      return Plain.NO;
    }
    Standing before = grant == null ? Standing.NONE : grant.standing();
    boolean isNew = before == Standing.NONE && name.isKept();
    // Under one lease, a release would have come first. So this is the same claim, made again.
    Signature signature =
        grant == null ? null : grant.signatureLeft(grant.grantedLease() == claimant);
    put(name, claimant.grant(before, isNew ? Standing.DOUBTFUL : before).with(signature, true));
    if (signature != null) {
      previous.accept(signature);
    }
    return switch (before) {
      case NONE, DOUBTFUL -> Plain.YES;
      case FADED -> Plain.KNOWN_ONCE;
      case SURE -> group == since ? Plain.KNOWN : Plain.KNOWN_ONCE;
    };
  }

  Plain affirm(GrantedLease holder, long group, Utf8Name name) {
    follow(group);
    return group == since
        ? change(holder, name, grant -> grant.with(Standing.SURE, Standing.SURE))
        : Plain.NO;
  }

  /** Lets the next holder believe the ledger without calm, and makes nobody sure. */
  Plain noteRevival(GrantedLease holder, Utf8Name name) {
    return change(
        holder,
        name,
        grant ->
            grant.standing() == Standing.SURE ? grant : grant.with(Standing.FADED, Standing.FADED));
  }

  /**
   * Leaves the grant as if it had been the first that this replica made of the name. A stop has
   * then come between a hand-over and its next owner, even if this claim is withdrawn.
   */
  Plain disaffirm(GrantedLease holder, Utf8Name name) {
    return change(
        holder,
        name,
        grant ->
            (grant.nextOwner() == null ? grant : grant.unsigned())
                .with(Standing.NONE, Standing.DOUBTFUL));
  }

  Plain sign(GrantedLease holder, Utf8Name name, Signature signature) {
    return change(holder, name, grant -> grant.with(signature, false));
  }

  boolean isGrantedTo(GrantedLease grantedLease, Utf8Name name) {
    Grant grant = table.get(name);
    return grant != null && grant.grantedLease() == grantedLease;
  }

  /**
   * If the holder has signed its grant over to a next owner, grants the name to that node under a
   * lease that is never renewed. Nobody counts on this grant, so all it does is refuse other nodes.
   */
  boolean reserveForNextOwner(GrantedLease holder, Utf8Name name, long now) {
    Grant grant = table.get(name);
    if (grant == null
        || grant.grantedLease() != holder
        || grant.inherited()
        || !(grant.nextOwner() instanceof NodeId nextOwner)) {
      return false;
    }
    var reservation = new GrantedLease(nextOwner, 0, now + LeaseTerms.AT_REPLICA);
    table.put(
        name, reservation.grant(grant.standing(), grant.standing()).with(grant.signature(), false));
    return true;
  }

  /** Returns whether this left an orphan. */
  boolean release(GrantedLease holder, Utf8Name name, Parting parting, long now) {
    Grant grant = table.get(name);
    if (grant == null || isRivals(grant, holder.node, now)) {
      return false;
    }
    Standing left =
        switch (parting) {
          case WITHDRAW -> grant.grantedLease().isLive(now) ? grant.before() : grant.standing();
          case ABANDON -> grant.standing();
          case FORGET -> Standing.NONE;
        };
    // Under an older lease, an earlier claim of the same node may have won.
    boolean unused = parting == Parting.WITHDRAW && grant.grantedLease() == holder;
    Signature signature = parting == Parting.FORGET ? null : grant.signatureLeft(unused);
    // A signature stays only with an orphan, which somebody will claim and in the end forget.
    left = left == Standing.NONE && signature != null ? Standing.DOUBTFUL : left;
    leaveAs(left, signature, name);
    return left != Standing.NONE;
  }

  /** The lease that has the name, or has left it as an orphan. */
  @Nullable GrantedLease grantedLeaseOf(Utf8Name name, long now) {
    Grant grant = table.get(name);
    return grant != null && (grant.grantedLease().isLive(now) || isOrphan(grant, now))
        ? grant.grantedLease()
        : null;
  }

  /** Gives back the memory of registered names whose lease is over. They are free already. */
  void sweep(long now) {
    table.removeIf(grant -> grant.standing() == Standing.NONE && !grant.grantedLease().isLive(now));
  }

  private void follow(long group) {
    if (group > since) {
      since = group;
      table.replaceAll(grant -> share(grant.with(faded(grant.before()), faded(grant.standing()))));
    }
  }

  private static Standing faded(Standing standing) {
    return standing == Standing.SURE ? Standing.FADED : standing;
  }

  private Plain change(GrantedLease holder, Utf8Name name, UnaryOperator<Grant> change) {
    Grant grant = table.get(name);
    if (grant == null || grant.grantedLease() != holder) {
      return Plain.NO;
    }
    put(name, change.apply(grant));
    return Plain.YES;
  }

  private void put(Utf8Name name, Grant grant) {
    table.put(name, share(grant));
  }

  private Grant share(Grant grant) {
    if (grant.signature() == null) {
      return grant;
    }
    if (shared.size() >= Math.min(MOST_SHARED, LEAST_SHARED + table.size())) {
      shared.clear();
    }
    return shared.computeIfAbsent(grant, _ -> grant);
  }

  private void leaveAs(Standing standing, @Nullable Signature signature, Utf8Name name) {
    if (standing == Standing.NONE) {
      table.remove(name);
    } else {
      put(name, nobody.grant(standing, standing).with(signature, false));
    }
  }

  /** A node has one hold of a name at a time, so it may take over from its own older lease. */
  private static boolean isRivals(Grant grant, NodeId node, long now) {
    return grant.grantedLease().isLive(now) && !grant.grantedLease().node.equals(node);
  }

  private static boolean isOrphan(Grant grant, long now) {
    return grant.standing() != Standing.NONE && !grant.grantedLease().isLive(now);
  }
}
