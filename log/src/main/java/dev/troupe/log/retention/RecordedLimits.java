package dev.troupe.log.retention;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.troupe.cluster.view.Logs;
import dev.troupe.cluster.view.View;
import dev.troupe.log.wire.KeptLimits;
import dev.troupe.process.Bytes;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@linkplain Logs#limits limits in the view}, which speak for the nodes that are away. */
final class RecordedLimits {
  private static final Logger LOG = LoggerFactory.getLogger(RecordedLimits.class);

  // Views are stored with these names.
  private static final String MILLIS = "milliseconds of ";
  private static final String BYTES = "bytes of ";
  private static final String UNMARKED = "what is not exported of ";

  private final Map<String, Long> largest = new HashMap<>();
  private Map<String, Map<String, Long>> ofRemoved = Map.of();

  /** A node's limits, as the view has them. */
  static Map<String, Long> named(Map<Bytes, KeptLimits> byPrefix) {
    var named = new HashMap<String, Long>();
    byPrefix.forEach(
        (prefix, kept) -> {
          named.put(nameOf(MILLIS, prefix), kept.millis());
          named.put(nameOf(BYTES, prefix), kept.bytes());
          if (kept.keepsUnmarked()) {
            named.put(nameOf(UNMARKED, prefix), 1L);
          }
        });
    return named;
  }

  void onView(View view) {
    var byNode = new TreeMap<>(view.logs().limits());
    byNode.keySet().removeAll(view.declared());
    largest.clear();
    for (Map<String, Long> asked : byNode.values()) {
      asked.forEach((name, limit) -> largest.merge(name, limit, Math::max));
    }
    byNode.keySet().removeAll(view.members().keySet());
    if (!byNode.isEmpty() && !byNode.equals(ofRemoved)) {
      LOG.warn(
          "These nodes were removed while they asked to keep more than some members do, and that"
              + " still holds: {}. To end it, declare them with 'down'",
          byNode);
    }
    ofRemoved = byNode;
  }

  /** The most that any node is on record for. */
  KeptLimits of(Bytes prefix) {
    var kept =
        new KeptLimits(
            largest.getOrDefault(nameOf(MILLIS, prefix), 0L),
            largest.getOrDefault(nameOf(BYTES, prefix), 0L));
    return largest.containsKey(nameOf(UNMARKED, prefix)) ? kept.keepingUnmarked() : kept;
  }

  private static String nameOf(String unit, Bytes prefix) {
    return unit + new String(prefix.toArray(), UTF_8);
  }
}
