package dev.troupe.cluster.membership;

/**
 * Where one start of a node runs, as fingerprints of things that two running nodes cannot share. A
 * name, an address and the content of a disk are not among them, since all three can be copied to
 * another machine. A fingerprint that cannot be taken must be a random number.
 *
 * @param boot the running operating system; it changes when the machine reboots
 * @param port the port that the node listens on, within that boot
 * @param folder the data folder that the node has locked, within that boot
 * @param hardware the machine together with that folder; it outlives a reboot
 * @param lineage that of the folder's content, which changes if it is found to be rolled back
 */
public record NodeLocation(long boot, long port, long folder, long hardware, long lineage) {
  /** As the machine shows it, which knows nothing of the folder's content. */
  public NodeLocation(long boot, long port, long folder, long hardware) {
    this(boot, port, folder, hardware, FolderPulse.NONE.lineage());
  }

  NodeLocation with(long otherLineage) {
    return new NodeLocation(boot, port, folder, hardware, otherLineage);
  }

  /**
   * Whether the data folder here is the very one that was there, and no copy or older state of it.
   */
  boolean hasFolderOf(NodeLocation there) {
    return lineage == there.lineage
        && (boot == there.boot ? folder == there.folder : hardware == there.hardware);
  }

  /** Whether a node that runs here proves, by running, that the node which ran there has ended. */
  public boolean excludes(NodeLocation there) {
    return boot == there.boot
        ? port == there.port || folder == there.folder
        : hardware == there.hardware;
  }
}
