package dev.troupe.tidewire.workload;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Which node each user's sessions are on. When a node is killed, drained or degraded its clients
 * connect to the survivors, evenly, and stay there unless those send them away.
 */
public final class Hosting {
  /**
   * Some nodes go.
   *
   * @param survivors empty if no node is left, and then clients wait for their own to return
   */
  public record Move(Event.Fault fault, List<Integer> survivors) {}

  private static final double NEVER = Double.POSITIVE_INFINITY;

  private final World world;
  private final List<Move> moves = new ArrayList<>();

  /** Follows the events of {@code world}'s workload. */
  public Hosting(World world) {
    this.world = world;
    double[] presentFrom = new double[world.workload().nodesEver()];
    Arrays.fill(presentFrom, world.workload().nodes(), presentFrom.length, NEVER);
    for (Event event : world.workload().events()) {
      switch (event) {
        case Event.Join join ->
            Arrays.fill(presentFrom, join.firstNode(), join.firstNode() + join.count(), join.at());
        case Event.Kill kill ->
            move(kill, kill.at() + kill.restartAfter().orElse(NEVER), presentFrom);
        case Event.Drain drain ->
            move(drain, drain.at() + drain.restartAfter().orElse(NEVER), presentFrom);
        case Event.Degrade degrade when degrade.movesClients() -> move(degrade, NEVER, presentFrom);
        default -> {}
      }
    }
  }

  /** The moves in order of time. */
  public List<Move> moves() {
    return moves;
  }

  /** How many moves have happened by {@code time}. */
  public int movesBy(double time) {
    return (int) moves.stream().filter(move -> move.fault().at() <= time).count();
  }

  /** The node of a user's sessions after the first {@code count} moves. */
  public int host(int user, int count) {
    int host = world.home(user);
    for (int i = 0; i < count; i++) {
      List<Integer> survivors = moves.get(i).survivors();
      if (moves.get(i).fault().nodes().contains(host) && !survivors.isEmpty()) {
        host = survivors.get(Draw.HOST.below(survivors.size(), world.workload().seed() + i, user));
      }
    }
    return host;
  }

  /** The nodes that have been given clients by that time, and do not go for so many seconds. */
  public List<Integer> hosts(double time, double seconds) {
    int past = movesBy(time);
    List<Integer> hosts =
        new ArrayList<>(
            past == 0
                ? IntStream.range(0, world.workload().nodes()).boxed().toList()
                : moves.get(past - 1).survivors());
    moves.subList(past, movesBy(time + seconds)).forEach(it -> hosts.removeAll(it.fault().nodes()));
    return hosts;
  }

  /** Whether a move takes away the node that a user's clients are on. */
  public boolean displaces(int user, int move) {
    return moves.get(move).fault().nodes().contains(host(user, move));
  }

  private void move(Event.Fault event, double back, double[] presentFrom) {
    List<Integer> gone = event.nodes();
    gone.forEach(node -> presentFrom[node] = back);
    List<Integer> survivors =
        IntStream.range(0, presentFrom.length)
            .filter(node -> presentFrom[node] <= event.at() && !gone.contains(node))
            .boxed()
            .toList();
    moves.add(new Move(event, survivors));
  }
}
