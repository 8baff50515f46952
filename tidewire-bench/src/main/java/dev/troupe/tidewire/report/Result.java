package dev.troupe.tidewire.report;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.troupe.tidewire.witness.Breaks;
import dev.troupe.tidewire.witness.Latencies.Series;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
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

  /** How the name of a file of histories ends, which were read back after the run. */
  String STORED_SUFFIX = ".stored";

  /**
   * The first line.
   *
   * @param isClients whether this is a client process, with the users that start on that node
   */
  record Started(int node, String workload, boolean separateClocks, boolean isClients)
      implements Result {}

  /** A node's rooms and users run, and its gateway has yet to get a client. */
  record Listening(long liveHeapBytes, long maxOpenFiles) implements Result {}

  /**
   * All clients of a client process are live.
   *
   * @param seconds how long that took at first, and then each time that all reconnected at once
   * @param failures connections that ended before their client was signed in
   */
  record Connected(long clients, List<Double> seconds, long failures) implements Result {
    /** For each round, the clients of all these processes over the time that the slowest took. */
    public static List<Long> rates(List<Connected> processes) {
      long clients = processes.stream().mapToLong(Connected::clients).sum();
      return IntStream.range(0, processes.getFirst().seconds.size())
          .mapToDouble(
              round ->
                  processes.stream().mapToDouble(it -> it.seconds.get(round)).max().orElseThrow())
          .mapToObj(slowest -> Math.round(clients / slowest))
          .toList();
    }
  }

  /**
   * All nodes are set up, and begin at {@code start}. One that starts in mid-run never says so. The
   * heap is measured only on one machine.
   */
  record Ready(Instant start, double setupSeconds, long processes, long liveHeapBytes)
      implements Result {}

  /**
   * What happened in the second that begins at {@code second}.
   *
   * @param latencies encoded histograms
   * @param hotRooms the same for each hot room, by its place among them
   * @param setbacks posts whose first answer was not an acceptance
   * @param overflows of any mailbox on the node
   * @param breaks totals since the node started
   * @param state totals since the warm-up ended
   */
  record Sample(
      int second,
      Map<Series, String> latencies,
      Map<Integer, String> hotRooms,
      long untimed,
      long replayed,
      long localHops,
      long crossingHops,
      long setbacks,
      long overflows,
      Usage usage,
      Breaks.Totals breaks,
      StateTotals state)
      implements Result {
    /** The texts for the {@link #latencies} or the {@link #hotRooms}. */
    public static <K> Map<K, String> encode(Map<K, Histogram> histograms) {
      Map<K, String> encoded = new TreeMap<>();
      histograms.forEach((key, histogram) -> encoded.put(key, encode(histogram)));
      return encoded;
    }

    private static String encode(Histogram histogram) {
      ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
      int length = histogram.encodeIntoCompressedByteBuffer(buffer);
      return Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), length));
    }

    static Histogram decode(String text) {
      try {
        ByteBuffer bytes = ByteBuffer.wrap(Base64.getDecoder().decode(text));
        return Histogram.decodeFromCompressedByteBuffer(bytes, 0);
      } catch (DataFormatException e) {
        throw new IllegalArgumentException("A result file holds a damaged histogram", e);
      }
    }
  }

  /**
   * The operating system's view of a node.
   *
   * @param busyShare of its cores' time, whoever used it, unless at a lowered priority
   */
  record Usage(double cpuSeconds, double busyShare, double residentMb, double heapMb) {
    /** From this share on, cores count as full. */
    public static final double SATURATED = 0.75;
  }

  /** Figures that only the store itself has. No verdict rests on them. */
  record StateTotals(long writesAcknowledged, long writtenBytes, long mergeBytes) {}

  /** The node has lost its connection to another. */
  record NodeDown(double at, int node) implements Result {}

  /** The node has begun to hand its rooms to the others, for lack of cores. */
  record Yielding(double at) implements Result {}

  /** In that second the node's cores were full, at whatever priority. */
  record Full(int second) implements Result {}

  /** A drained node has sent its clients away. These parts of its load had failed. */
  record Stopping(List<String> failures) implements Result {}

  /** The last line of a node that has left the cluster, so long after it began to. */
  record Drained(double seconds) implements Result {}

  /** The last line of a node that ran to the end. */
  record Finished(
      long processes, long liveHeapBytes, long bytesOutsideHeap, List<String> violations)
      implements Result {}

  /** This result as one line of JSON. */
  default String toLine() {
    return JsonMapper.shared().writeValueAsString(this);
  }

  /** The result in a line of JSON. */
  static Result parse(String line) {
    return JsonMapper.shared().readValue(line, Result.class);
  }
}
