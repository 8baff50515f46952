package dev.troupe.names.lock;

import dev.troupe.names.lock.Tenant.Grant;
import dev.troupe.names.site.Site;
import dev.troupe.names.wire.Answer;
import dev.troupe.names.wire.Answer.Plain;
import dev.troupe.names.wire.Keys;
import dev.troupe.names.wire.Question.Parting;
import dev.troupe.process.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * To whom this replica has granted the names of one shard.
 *
 * <p>The name of a kept process stays in the table when its holder is lost, as an <i>orphan</i>.
 * Anyone may claim it, and the replicas thus know what to start again without reading a disk.
 */
public final class Grants {
  /**
   * The orphans that one lease left behind.
   *
   * @param sample one of them
   * @param names lists those that are still orphans
   */
  public record Orphans(String sample, Supplier<List<String>> names) {}

  private final Site site;
  private final Grant orphan;
  private final NameTable<Grant> table = new NameTable<>();

  Grants(Site site) {
    this.site = site;
    orphan = new Tenant(site.self(), 0, 0).grant(true, true);
  }

  /** The orphans, by the lease that left them. */
  public List<Orphans> orphans() {
    long now = site.now();
    List<Orphans> orphans = new ArrayList<>();
    table
        .samplesWhere(grant -> isOrphan(grant, now), site.random().nextInt())
        .forEach(
            (grant, sample) ->
                orphans.add(new Orphans(sample, () -> table.namesWhere(other -> other == grant))));
    return orphans;
  }

  /** Notes that a kept process should be running, unless the table knows of it already. */
  public void remember(String name) {
    if (table.get(name) == null) {
      table.put(name, orphan);
    }
  }

  /** Drops the orphans, which are for the shard's seats to look after. */
  public void forgetOrphans() {
    long now = site.now();
    table.removeIf(grant -> isOrphan(grant, now));
  }

  int size() {
    return table.size();
  }

  Answer claim(Tenant claimant, String name, long now) {
    Grant grant = table.get(name);
    if (grant != null && isRivals(grant, claimant.node, now)) {
      return Plain.NO;
    }
    boolean known = grant != null && grant.kept();
    table.put(name, claimant.grant(Keys.isKept(name), known));
    return known ? Plain.KNOWN : Plain.YES;
  }

  /** Returns whether this left an orphan. */
  boolean release(NodeId holder, String name, Parting parting, long now) {
    Grant grant = table.get(name);
    if (grant == null || isRivals(grant, holder, now)) {
      return false;
    }
    boolean remembered =
        switch (parting) {
          case WITHDRAW -> grant.known() || isOrphan(grant, now);
          case ABANDON -> grant.kept();
          case FORGET -> false;
        };
    if (remembered) {
      table.put(name, orphan);
    } else {
      table.remove(name);
    }
    return remembered;
  }

  Answer find(String name, long now, long view) {
    Grant grant = table.get(name);
    return grant != null && grant.tenant().isLive(now)
        ? new Answer.GrantedTo(grant.tenant().node)
        : new Answer.Free(grant != null && grant.kept(), view);
  }

  /** Gives back the memory of registered names whose lease is over. They are free already. */
  void sweep(long now) {
    table.removeIf(grant -> !grant.kept() && !grant.tenant().isLive(now));
  }

  /** A node has one hold of a name at a time, so it may take over from its own older lease. */
  private static boolean isRivals(Grant grant, NodeId node, long now) {
    return grant.tenant().isLive(now) && !grant.tenant().node.equals(node);
  }

  private static boolean isOrphan(Grant grant, long now) {
    return grant.kept() && !grant.tenant().isLive(now);
  }
}
