package dev.troupe.cluster.membership;

import dev.troupe.cluster.view.Address;
import dev.troupe.cluster.view.Shards;
import dev.troupe.cluster.view.Versions;
import java.time.Duration;
import java.util.List;

/**
 * How a node finds its cluster, and how patient it is.
 *
 * @param seeds where to look for other nodes; this node's own address may be among them
 * @param shards how many a cluster gets that this node founds; an existing one keeps its own
 * @param repairAfter how long a silent node stays a member
 * @param gathering how long to listen for nodes that know better, before founding a cluster or
 *     restarting it; zero only suits a node that no other will ever join
 * @param versions those that it speaks
 */
public record MembershipSettings(
    List<Address> seeds, int shards, Duration repairAfter, Duration gathering, Versions versions) {
  private static final int MOST_SHARDS = 4_096;

  /** Rejects what cannot work. */
  public MembershipSettings {
    seeds = seeds.stream().distinct().toList();
    if (shards < 1 || shards > MOST_SHARDS) {
      throw new IllegalArgumentException("shards must be 1 to " + MOST_SHARDS + ", not " + shards);
    }
    if (repairAfter.compareTo(MembershipTiming.ABSENT_AFTER) < 0) {
      throw new IllegalArgumentException(
          "the time until repair must be at least %d s, or a mere hiccup would remove a node"
              .formatted(MembershipTiming.ABSENT_AFTER.toSeconds()));
    }
    if (gathering.isNegative()) {
      throw new IllegalArgumentException("gathering must not be negative");
    }
  }

  /** The defaults: 512 shards, repair after a minute, and 1.5 s of gathering. */
  public static MembershipSettings of(List<Address> seeds) {
    return new MembershipSettings(
        seeds, Shards.DEFAULT_COUNT, Duration.ofMinutes(1), Duration.ofMillis(1_500), Versions.OWN);
  }

  /** A copy with another number of shards. */
  public MembershipSettings withShards(int count) {
    return new MembershipSettings(seeds, count, repairAfter, gathering, versions);
  }

  /** A copy with another time until repair. */
  public MembershipSettings withRepairAfter(Duration silence) {
    return new MembershipSettings(seeds, shards, silence, gathering, versions);
  }

  /** A copy with another time of gathering. */
  public MembershipSettings withGathering(Duration time) {
    return new MembershipSettings(seeds, shards, repairAfter, time, versions);
  }

  /** A copy for a node of another release, as in a simulation. */
  public MembershipSettings withVersions(Versions others) {
    return new MembershipSettings(seeds, shards, repairAfter, gathering, others);
  }
}
