package dev.troupe.cluster.protocol;

import dev.troupe.cluster.view.Logs;
import dev.troupe.cluster.view.View;
import java.util.Map;

/** What the durable logs need of membership. Thread-safe, and nothing blocks. */
public interface LogRegistrar {
  /** Asks for durable logs to be {@linkplain Logs#since in use}, for good. */
  void useLogs();

  /** The same, and for this to be one of the {@linkplain Logs#topicKinds durable kinds}. */
  void keepTopicsOf(String kind);

  /**
   * Asks for these to be on record as this node's {@linkplain Logs#limits limits}.
   *
   * @param areAll whether any others that are on record for it end
   */
  void recordLimits(Map<String, Long> limits, boolean areAll);

  /**
   * This start has lost a store. A view after the one that it has now will admit it again, and so
   * renew its seats in every {@linkplain View#roster roster}.
   */
  void renewSeats();

  /**
   * Asks for a {@linkplain Logs#lostIn(int) loss} of these shards' logs to be recorded, in place of
   * any earlier such request. Each comes with the number of the roster under which it was found.
   */
  void recordLostLogs(Map<Integer, Long> shards);

  /**
   * Whether this node's data folder is empty, or older than its last start may have left it, as far
   * as the cluster remembers that start. It is settled when the first view is handed on.
   */
  boolean hasOldFolder();
}
