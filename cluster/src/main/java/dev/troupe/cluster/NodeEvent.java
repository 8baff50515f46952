package dev.troupe.cluster;

import dev.troupe.cluster.view.Member;

/** Another node has come within this node's reach, or gone out of it. The two take turns. */
public sealed interface NodeEvent {
  /** The other node. */
  Member node();

  /** Comes before any message or signal from the node. */
  record Up(Member node) implements NodeEvent {}

  /**
   * Comes after the signals of all links and monitors to the node, which may well be alive.
   *
   * @param why for a log, not for a program to act on
   * @param hasEnded whether it has said that it stops, or nothing listens at its address any more.
   *     That is noticed at once, whereas a node that has fallen silent may have been gone for 3 s.
   */
  record Down(Member node, String why, boolean hasEnded) implements NodeEvent {}
}
