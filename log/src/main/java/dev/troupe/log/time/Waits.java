package dev.troupe.log.time;

import java.time.Duration;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What a merge or a repair of one shard has waited for, so that the log can say why it was slow.
 */
public final class Waits {
  private static final Duration SLOW = Duration.ofSeconds(3);

  /** What a step waits for. */
  public enum For {
    HEADS("its journal"),
    ROWS("its rows"),
    TURN("a turn on the network"),
    SEATS("other seats");

    private final String words;

    For(String words) {
      this.words = words;
    }
  }

  private final Map<For, LongSummaryStatistics> nanos = new TreeMap<>();
  private final LongSupplier nanoTime;
  private final long began;

  public Waits(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
    began = nanoTime.getAsLong();
  }

  /** Counts the time from now until {@code then} runs. */
  public <T> Consumer<T> until(For what, Consumer<T> then) {
    long from = nanoTime.getAsLong();
    return result -> {
      nanos
          .computeIfAbsent(what, _ -> new LongSummaryStatistics())
          .accept(nanoTime.getAsLong() - from);
      then.accept(result);
    };
  }

  /** Picks those that are worth a line: slow ones, and one in as long, since hundreds may end. */
  public static final class Picker {
    private @Nullable Waits sinceTheLast;

    public boolean picks(Waits ended) {
      boolean picks = ended.isSlow() && (sinceTheLast == null || sinceTheLast.isSlow());
      sinceTheLast = picks ? new Waits(ended.nanoTime) : sinceTheLast;
      return picks;
    }
  }

  private boolean isSlow() {
    return elapsed().compareTo(SLOW) > 0;
  }

  private Duration elapsed() {
    return Duration.ofNanos(nanoTime.getAsLong() - began);
  }

  @Override
  public String toString() {
    return nanos.entrySet().stream()
        .map(it -> inWords(it.getKey(), it.getValue()))
        .collect(Collectors.joining(", ", elapsed().toMillis() + " ms, and waited ", ""));
  }

  private static String inWords(For what, LongSummaryStatistics nanos) {
    return "%d times %d ms for %s"
        .formatted(nanos.getCount(), Math.round(nanos.getAverage() / 1e6), what.words);
  }
}
