package dev.troupe.cluster.stream;

import dev.troupe.cluster.protocol.Lane;
import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;

/**
 * What has passed over one stream or many.
 *
 * @param flushes writes to the socket, pings and acknowledgements among them
 */
public record StreamTraffic(long flushes, Map<Lane, OfLane> lanes) {
  static final StreamTraffic NONE = of(0, _ -> new OfLane(0, 0, 0, 0));

  /** One lane's counts. Bytes include 5 for each frame, and none that were sent again. */
  public record OfLane(long bytesSent, long framesSent, long bytesReceived, long framesReceived) {
    private OfLane plus(OfLane other) {
      return new OfLane(
          bytesSent + other.bytesSent,
          framesSent + other.framesSent,
          bytesReceived + other.bytesReceived,
          framesReceived + other.framesReceived);
    }
  }

  /** The counts of one lane. */
  public OfLane lane(Lane lane) {
    return Objects.requireNonNull(lanes.get(lane));
  }

  static StreamTraffic of(long flushes, Function<Lane, OfLane> counts) {
    var lanes = new EnumMap<Lane, OfLane>(Lane.class);
    for (Lane lane : Lane.values()) {
      lanes.put(lane, counts.apply(lane));
    }
    return new StreamTraffic(flushes, Collections.unmodifiableMap(lanes));
  }

  StreamTraffic plus(StreamTraffic other) {
    return of(flushes + other.flushes, lane -> lane(lane).plus(other.lane(lane)));
  }
}
