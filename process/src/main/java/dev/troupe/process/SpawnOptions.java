package dev.troupe.process;

import org.jspecify.annotations.Nullable;

/**
 * How to spawn. Links, monitors and the name are in place before the new process runs. Share one
 * instance among like processes.
 *
 * @param linked link the new process to the spawning one, which crash reports name as its parent
 * @param monitored have the spawning process monitor the new one
 * @param name a name local to the node; spawning throws {@link IllegalStateException} if it is
 *     taken
 * @param mailbox null for the node's default
 */
public record SpawnOptions(
    boolean linked,
    boolean monitored,
    @Nullable LocalName<?> name,
    @Nullable MailboxLimit mailbox) {
  /** On its own, without a name. */
  public static final SpawnOptions DEFAULT = new SpawnOptions(false, false, null, null);

  /** Linked to the spawning process. */
  public static final SpawnOptions LINKED = DEFAULT.withLink();

  /** Monitored by the spawning process. */
  public static final SpawnOptions MONITORED = DEFAULT.withMonitor();

  /** These options, and a link. */
  public SpawnOptions withLink() {
    return new SpawnOptions(true, monitored, name, mailbox);
  }

  /** These options, and a monitor. */
  public SpawnOptions withMonitor() {
    return new SpawnOptions(linked, true, name, mailbox);
  }

  /** These options, and a local name. */
  public SpawnOptions withName(LocalName<?> name) {
    return new SpawnOptions(linked, monitored, name, mailbox);
  }

  /** These options, and a mailbox limit. */
  public SpawnOptions withMailbox(MailboxLimit mailbox) {
    return new SpawnOptions(linked, monitored, name, mailbox);
  }
}
