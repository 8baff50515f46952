package dev.troupe.verify.faults.nemesis;

import java.util.EnumSet;
import java.util.List;

/** What can be done to a cluster. */
public enum Fault {
  KILL,
  SILENT_DEATH,
  QUICK_RESTART,
  /** A node is killed again and again while it starts. */
  CRASH_LOOP,
  OLD_DISK,
  EMPTY_DISK,
  /** Two nodes die in the same instant, and come back with empty disks. */
  TWO_DISKS,
  /**
   * Cut-off nodes are started again elsewhere, with empty disks or snapshots, while they run on.
   */
  NAMESAKE,
  KILL_LEADER,
  KILL_TWO_VOTERS,
  KILL_ALL,
  SHORT_PAUSE,
  LONG_PAUSE,
  FULL_DISK,
  /** SIGTERM, and a restart. */
  DRAIN,
  JOIN,
  LEAVE,
  /** F1: a node dies whose 250,000 processes are all monitored, and some of them linked to. */
  BIG_DEATH,
  /** F2: a slow receiver is sent two million messages. */
  FLOOD,
  RESETS,
  PACKET_LOSS,
  /** A cut of about a second, which should end nothing. */
  BLIP,
  EVEN_CUT,
  UNEVEN_CUT,
  THREE_WAY_CUT,
  ONE_WAY_CUT,
  /** Two sides that only one node can both reach. */
  BRIDGED_CUT,
  /** A cut heals, and another falls while the sides are merging. */
  SECOND_CUT,
  /** F3: two sides, for 30 s. */
  LONG_CUT,
  /** The homes of a key are cut off, so that the other side's writes lie only on stand-ins. */
  HOMES_CUT,
  /** As {@link #NAMESAKE}, and the replaced nodes restart before the heal. */
  RESTARTED_NAMESAKE,
  /** Each sync takes up to 200 ms longer, and the node restarts. */
  SLOW_DISK,
  /** No sync returns. */
  HUNG_DISK,
  /** No sync of one node returns until another has restarted, which must become ready meanwhile. */
  RESTART_BESIDE_HUNG_DISK,
  /** Only one node reaches the homes of a key, so each write of the others gets there late. */
  BRIDGED_HOMES_CUT;

  /** What a mild run draws from. A seed keeps its meaning only while this list stays the same. */
  public static List<Fault> mild() {
    return List.copyOf(EnumSet.range(KILL, LONG_CUT));
  }

  /**
   * Other faults know machines by name, so they would miss the second machine of a name. And if
   * they stop most voters, no node becomes ready until a hung one is back.
   */
  boolean comesAlone() {
    return this == NAMESAKE || this == RESTARTED_NAMESAKE || this == RESTART_BESIDE_HUNG_DISK;
  }

  /** The promises cover the loss of two disks at once, and no more. */
  int disksLost() {
    return switch (this) {
      case OLD_DISK, EMPTY_DISK -> 1;
      case TWO_DISKS, NAMESAKE, RESTARTED_NAMESAKE -> 2;
      default -> 0;
    };
  }
}
