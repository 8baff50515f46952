package dev.troupe.node.inspect;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cluster, as far as one node can see.
 *
 * @param view 0 until that node has been admitted
 * @param version the wire version that the cluster speaks
 * @param unreachable what each node that answered cannot reach
 * @param removed the ids of nodes that were removed while silent, or replaced, and have not handed
 *     over
 * @param problems in words; none if any one node may be restarted now
 * @param warnings what needs attention, but must not hold up the restarts that mend it
 * @param advice how to go on, if the cluster waits for nodes or disks
 * @param unsettledMillis see {@link BackupCheck#unsettledMillis}. It is not looked into while there
 *     are problems
 */
public record Status(
    String node,
    long view,
    int version,
    @Nullable String leader,
    List<Row> members,
    List<Pair> unreachable,
    List<String> removed,
    Shards shards,
    List<String> problems,
    List<String> warnings,
    @Nullable String advice,
    long unsettledMillis) {
  /**
   * A member, or a node in reach that is none yet.
   *
   * @param state {@code starting}, {@code up}, {@code resting}, {@code leaving}, {@code
   *     unreachable} or {@code down}
   * @param homes how many shards it stores
   * @param vitals null if it did not answer
   */
  public record Row(
      String name,
      String address,
      String zone,
      String state,
      boolean voter,
      int homes,
      @Nullable Vitals vitals) {}

  /** One node has no stream to another. */
  public record Pair(String from, String to) {}

  /**
   * Counts of shards.
   *
   * @param shortOfCopies with fewer than 3 homes that answer, have a working disk and have caught
   *     up
   * @param withoutCopy with no home that answers reads, so they cannot be read from here
   * @param withoutMajority whose names cannot be held from here
   */
  public record Shards(int total, int shortOfCopies, int withoutCopy, int withoutMajority) {}
}
