package dev.troupe.tidewire.workload;

import dev.troupe.tidewire.workload.Event.Fault;
import java.util.List;

/**
 * Whom the events of a workload touch, and for how long. Everyone else is a bystander.
 *
 * <p>For example, a kill of node 2 at 10 s touches, until 20 s, the clients that were on node 2 and
 * the rooms and users that started there. It depends on the workload alone: a room that the system
 * has moved to node 2 is a bystander, whose trouble counts against the system.
 *
 * <p>Times are microseconds from the end of the warm-up.
 */
public final class Impact {
  /** For how many seconds after its end an event is felt. */
  public static final double AFTERMATH = 10;

  /** A node may take this long to send its clients away and stop, whenever it is to restart. */
  private static final double DRAIN_AFTERMATH = 45;

  /**
   * An event and the time in which it is felt.
   *
   * @param move its number among the {@link Hosting#moves}, or -1
   */
  private record Felt(Event event, long from, long until, int move) {
    boolean overlaps(long start, long end) {
      return end >= from && start < until;
    }
  }

  private final World world;
  private final Hosting hosting;
  private final Felt[] all;

  /** Of the events of {@code world}'s workload. */
  public Impact(World world) {
    this.world = world;
    this.hosting = new Hosting(world);
    List<Fault> moves = hosting.moves().stream().map(Hosting.Move::fault).toList();
    all =
        world.workload().events().stream()
            .map(
                event ->
                    new Felt(
                        event, micros(event.at()), micros(feltUntil(event)), moves.indexOf(event)))
            .toArray(Felt[]::new);
  }

  /** When an event stops being felt, in seconds. */
  public static double feltUntil(Event event) {
    return event.until() + (event instanceof Event.Drain ? DRAIN_AFTERMATH : AFTERMATH);
  }

  /** Whether no event at all is felt at any time between the two. */
  public boolean isCalm(long from, long to) {
    for (Felt felt : all) {
      if (felt.overlaps(from, to)) {
        return false;
      }
    }
    return true;
  }

  /** Whether a fault lies on the way from a poster's node, through a room, to a receiver's node. */
  public boolean touchesPath(int poster, int room, int receiver, long from, long to) {
    for (Felt felt : all) {
      if (felt.overlaps(from, to)
          && felt.event instanceof Fault fault
          && (fault.comesBetween(poster, world.home(room))
              || fault.comesBetween(world.home(room), receiver))) {
        return true;
      }
    }
    return false;
  }

  /** Whether a client is slow in that time, or loses its node. */
  public boolean touchesClient(int user, boolean slow, long from, long to) {
    for (Felt felt : all) {
      if (felt.overlaps(from, to) && touchesClient(felt, user, slow)) {
        return true;
      }
    }
    return false;
  }

  /** The same, or a fault comes between the client's node and the one where its user started. */
  public boolean touchesReceiver(int user, boolean slow, int node, long from, long to) {
    for (Felt felt : all) {
      if (felt.overlaps(from, to)
          && (touchesClient(felt, user, slow)
              || felt.event instanceof Fault fault && fault.comesBetween(world.home(user), node))) {
        return true;
      }
    }
    return false;
  }

  private boolean touchesClient(Felt felt, int user, boolean slow) {
    return felt.move >= 0
        ? hosting.displaces(user, felt.move)
        : slow && felt.event instanceof Event.SlowReceivers;
  }

  private static long micros(double seconds) {
    return Math.round(seconds * 1e6);
  }
}
