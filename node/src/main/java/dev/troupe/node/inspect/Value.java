package dev.troupe.node.inspect;

import dev.troupe.state.service.Glimpse;
import java.time.Duration;
import java.util.List;

/**
 * What a key of shared state holds, as one of its homes has it.
 *
 * @param more whether entries were left out
 */
public record Value(String key, List<String> homes, List<Entry> entries, boolean more) {
  private static final Duration PATIENCE = Duration.ofSeconds(15);

  /** See {@link Glimpse.Entry}. */
  public record Entry(String type, List<String> path, List<String> values) {}

  /** Reads its first entries. */
  public static Value of(Subject subject, String key, int limit) {
    Glimpse glimpse =
        Refusal.await(
            subject.state().glimpse(key, limit), PATIENCE, "No home of '" + key + "' answered");
    return new Value(
        key,
        subject.state().state().homes(key),
        glimpse.entries().stream().map(it -> new Entry(it.type(), it.path(), it.values())).toList(),
        glimpse.more());
  }
}
