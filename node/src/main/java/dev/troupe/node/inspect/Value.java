package dev.troupe.node.inspect;

import dev.troupe.state.service.ValuePreview;
import java.time.Duration;
import java.util.List;

/**
 * What a key of shared state holds, as one of its homes has it.
 *
 * @param more whether entries were left out
 */
public record Value(String key, List<String> homes, List<Entry> entries, boolean more) {
  private static final Duration PATIENCE = Duration.ofSeconds(15);

  /** See {@link ValuePreview.Entry}. */
  public record Entry(String type, List<String> path, List<String> values) {}

  /** Reads its first entries. */
  public static Value of(InspectedNode subject, String key, int limit) {
    ValuePreview preview =
        Refusal.await(
            subject.state().preview(key, limit), PATIENCE, "No home of '" + key + "' answered");
    return new Value(
        key,
        subject.state().state().homes(key),
        preview.entries().stream().map(it -> new Entry(it.type(), it.path(), it.values())).toList(),
        preview.more());
  }
}
