package dev.troupe.node.stall;

/** What is told that a node can no longer keep its promises. It must stop the node. */
public interface Breakdown {
  /** One of the node's own threads is dead, or has been stuck for long. */
  void onBroken(String why);

  /** The heap is full, so any thread may have dropped work half done. */
  void onOutOfMemory();
}
