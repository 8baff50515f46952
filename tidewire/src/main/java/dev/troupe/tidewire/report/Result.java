package dev.troupe.tidewire.report;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.troupe.tidewire.witness.Breaks;
import dev.troupe.tidewire.witness.Latencies;
import dev.troupe.tidewire.witness.Latencies.Series;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;
import tools.jackson.databind.json.JsonMapper;

/** One line of a node's result file. Each is written at once, so a kill loses at most a second. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "line")
public sealed interface Result {
  /** How the name of a result file ends. The ledger beside it has the same stem. */
  String SUFFIX = ".results";

  /** How the name of a ledger ends. */
  String LEDGER_SUFFIX = ".ledger";

  /** The first line. */
  record Started(int node, String workload, boolean separateClocks) implements Result {}

  /** All nodes are set up, and begin at {@code start}. One that starts in mid-run never says so. */
  record Ready(Instant start, double setupSeconds, long processes, long liveHeapBytes)
      implements Result {}

  /**
   * What happened in the second that begins at {@code second}.
   *
   * @param latencies encoded histograms
   * @param breaks totals since the node started
   * @param state totals since the warm-up ended
   */
  record Sample(
      int second,
      Map<Series, String> latencies,
      long untimed,
      long localHops,
      long crossingHops,
      long failedPosts,
      Usage usage,
      Breaks.Totals breaks,
      StateTotals state)
      implements Result {
    /** The text for one of the {@link #latencies}. */
    public static String encode(Histogram histogram) {
      ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
      int length = histogram.encodeIntoCompressedByteBuffer(buffer);
      return Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), length));
    }

    /** One series, which may be empty. */
    public Histogram latency(Series series) {
      Histogram histogram = Latencies.histogram();
      if (latencies.containsKey(series)) {
        ByteBuffer bytes = ByteBuffer.wrap(Base64.getDecoder().decode(latencies.get(series)));
        try {
          histogram.add(Histogram.decodeFromCompressedByteBuffer(bytes, 0));
        } catch (DataFormatException e) {
          throw new IllegalArgumentException("A result file holds a damaged histogram", e);
        }
      }
      return histogram;
    }
  }

  /** The operating system's view of a node. */
  record Usage(double cpuSeconds, double residentMb, double heapMb) {}

  /** Figures that only the store itself has. No verdict rests on them. */
  record StateTotals(long writesAcknowledged, long writtenBytes, long mergeBytes) {}

  /** The node has lost its connection to another. */
  record NodeDown(double at, int node) implements Result {}

  /** The last line of a node that has left the cluster, so long after it began to. */
  record Drained(double seconds) implements Result {}

  /** The last line of a node that ran to the end. */
  record Finished(long processes, long liveHeapBytes, List<String> violations) implements Result {}

  /** This result as one line of JSON. */
  default String toLine() {
    return JsonMapper.shared().writeValueAsString(this);
  }

  /** The result in a line of JSON. */
  static Result parse(String line) {
    return JsonMapper.shared().readValue(line, Result.class);
  }
}
