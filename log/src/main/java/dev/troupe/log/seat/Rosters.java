package dev.troupe.log.seat;

import dev.troupe.cluster.view.Logs;
import dev.troupe.cluster.view.Roster;
import dev.troupe.cluster.view.View;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The roster of each shard in one view. Immutable. */
public final class Rosters {
  /** Until the cluster uses logs. */
  public static final Rosters NONE = new Rosters(List.of(), null);

  private final List<Roster> all;
  private final @Nullable Logs logs;

  private Rosters(List<Roster> all, @Nullable Logs logs) {
    this.all = all;
    this.logs = logs;
  }

  public static Rosters in(View view) {
    return view.logs().since() == 0
        ? NONE
        : new Rosters(
            IntStream.range(0, view.groups().size()).mapToObj(view::roster).toList(), view.logs());
  }

  public int shards() {
    return all.size();
  }

  public Roster of(int shard) {
    return all.get(shard);
  }

  /**
   * Whether a loss is on record that no operator has accepted. None of the shard's logs is opened
   * then, since it might start from less than was acknowledged.
   */
  public boolean hasUnacceptedLoss(int shard) {
    return logs != null && logs.lostIn(shard) > logs.acceptedThrough();
  }
}
