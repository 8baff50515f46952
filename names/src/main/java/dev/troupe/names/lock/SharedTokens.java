package dev.troupe.names.lock;

import dev.troupe.names.rpc.NamesRpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The latest fencing token that this node has drawn in each shard. One draw serves every name of
 * the shard that was won before the draw began, so a node draws far less often than it writes.
 *
 * <p>Invariant: the token given for a hold comes from a draw that began after {@link #mark} was
 * taken for it, and the tokens given for one shard never fall.
 */
public final class SharedTokens {
  private static final Duration AFTER_A_FAILURE = Duration.ofMillis(50);

  private record Drawn(long token, long draw) {}

  private record Waiter(Hold hold, long mark, Runnable then) {}

  private final NamesRpc rpc;
  private final Map<ShardHolds, Drawn> latest = new ConcurrentHashMap<>();

  /** A shard is here while a draw is under way, with those who wait for the next one. */
  private final Map<ShardHolds, List<Waiter>> drawing = new HashMap<>();

  private long draws;

  public SharedTokens(NamesRpc rpc) {
    this.rpc = rpc;
  }

  /** Stands for the present moment. Take it once a name has been won. */
  public long mark() {
    return draws;
  }

  /**
   * A token drawn since {@code mark}, or 0. Use it only if the hold is valid after. Thread-safe.
   */
  public long tokenFor(Hold hold, long mark) {
    Drawn drawn = latest.get(hold.shard);
    return drawn != null && drawn.draw > mark ? drawn.token : 0;
  }

  /**
   * Runs {@code then} once {@link #tokenFor} has a token, or a try has failed. Callers bound this.
   */
  public void draw(Hold hold, long mark, Runnable then) {
    if (tokenFor(hold, mark) != 0) {
      then.run();
      return;
    }
    var waiter = new Waiter(hold, mark, then);
    List<Waiter> next = drawing.get(hold.shard);
    if (next != null) {
      next.add(waiter);
      return;
    }
    drawing.put(hold.shard, new ArrayList<>());
    long draw = ++draws;
    Fencing.draw(
        rpc,
        hold,
        token -> {
          if (token.isPresent()) {
            latest.merge(hold.shard, new Drawn(token.getAsLong(), draw), SharedTokens::newer);
            rpc.soon(() -> onEnded(waiter, true));
          } else {
            rpc.after(AFTER_A_FAILURE, () -> onEnded(waiter, false));
          }
        });
  }

  private static Drawn newer(Drawn last, Drawn next) {
    return new Drawn(Math.max(last.token, next.token), next.draw);
  }

  private void onEnded(Waiter first, boolean worked) {
    List<Waiter> next = Objects.requireNonNull(drawing.remove(first.hold.shard));
    first.then.run();
    for (Waiter waiter : next) {
      if (worked) {
        draw(waiter.hold, waiter.mark, waiter.then);
      } else {
        waiter.then.run();
      }
    }
  }
}
