package dev.troupe.tidewire.lease;

/** Lets a test do to a lease what a long absence of its node does. */
public final class Lapses {
  private Lapses() {}

  /** The user's lease covers no copy from before now. */
  public static void beginAnew(Leases leases, String user) {
    leases.beginAnew(leases.of(user), leases.nanoTime());
  }
}
