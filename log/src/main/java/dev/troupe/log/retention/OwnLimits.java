package dev.troupe.log.retention;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.troupe.log.wire.KeptLimits;
import dev.troupe.process.Bytes;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What this node asks to keep of each kind of log.
 *
 * <p><b>Invariant:</b> a limit that was not stated is at least what any view that this start has
 * seen has on record. So only stated ones lower it.
 */
final class OwnLimits {
  private static final Logger LOG = LoggerFactory.getLogger(OwnLimits.class);

  private final Map<Bytes, KeptLimits> byPrefix = new LinkedHashMap<>();

  /** What was on record at the last look. */
  private final Map<Bytes, KeptLimits> seen = new HashMap<>();

  Map<Bytes, KeptLimits> all() {
    return new LinkedHashMap<>(byPrefix);
  }

  void declare(Bytes prefix, KeptLimits kept) {
    // A node takes back nothing but a hold.
    byPrefix.merge(prefix, kept, (was, now) -> was.keepingMarked(false).max(now));
  }

  /** Returns whether it has inherited a larger limit. */
  boolean onRecord(Function<Bytes, KeptLimits> record) {
    boolean hasInherited = false;
    for (var entry : byPrefix.entrySet()) {
      KeptLimits asked = entry.getValue();
      KeptLimits recorded = record.apply(entry.getKey());
      KeptLimits before = seen.put(entry.getKey(), recorded);
      entry.setValue(asked.inheriting(recorded.millis(), recorded.bytes()));
      hasInherited |= !entry.getValue().equals(asked);
      if (!recorded.equals(before)) {
        String kind = new String(entry.getKey().toArray(), UTF_8).replaceFirst("/$", "");
        KeptLimits earlier = before == null ? KeptLimits.NONE : before;
        new Limit(kind, "age", it -> Duration.ofMillis(it).toSeconds() + " s")
            .tell(asked.millis(), asked.inheritsMillis(), earlier.millis(), recorded.millis());
        new Limit(kind, "size", it -> it + " bytes")
            .tell(asked.bytes(), asked.inheritsBytes(), earlier.bytes(), recorded.bytes());
      }
    }
    return hasInherited;
  }

  private record Limit(String kind, String name, LongFunction<String> words) {
    void tell(long asked, boolean inherits, long recordedBefore, long recorded) {
      if (recorded > 0 && recorded < recordedBefore) {
        LOG.warn(
            "The {} that is kept of kind '{}' has been lowered from {} to {}. What is beyond it is being deleted",
            name,
            kind,
            words.apply(recordedBefore),
            words.apply(recorded));
      } else if (recorded > Math.max(asked, recordedBefore) && inherits) {
        LOG.info(
            "This node states no {} for kind '{}', so it keeps the cluster's {}",
            name,
            kind,
            words.apply(recorded));
      } else if (recorded > Math.max(asked, recordedBefore)) {
        LOG.warn(
            "This node states the {} of kind '{}' as {}, but the cluster has {}. Once no node asks for more, what is beyond it will be deleted",
            name,
            kind,
            words.apply(asked),
            words.apply(recorded));
      }
    }
  }
}
