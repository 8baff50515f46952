package dev.troupe.cluster.stream;

import dev.troupe.cluster.stream.StreamEnding.Cause;
import dev.troupe.cluster.view.Member;
import dev.troupe.process.NodeId;
import dev.troupe.process.schedule.BriefLock;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's open streams, at most one for each name. It tells the channels of openings and ends. */
final class OpenStreams implements OpenStream.Owner {
  private static final Logger LOG = LoggerFactory.getLogger(OpenStreams.class);

  final BeatHolds holds;

  private final StreamSettings settings;
  private final Network network;
  private final Budget budget;
  private final BriefLock shedding = new BriefLock();
  private final Map<Channel, Function<Stream, Receiver>> servers = new EnumMap<>(Channel.class);
  private final Map<String, OpenStream> streams = new ConcurrentSkipListMap<>();

  // Guarded by this.
  private final Map<Cause, Long> endings = new EnumMap<>(Cause.class);
  private StreamTraffic endedTraffic = StreamTraffic.NONE;

  OpenStreams(StreamSettings settings, Network network) {
    this.settings = settings;
    this.network = network;
    this.budget = new Budget(settings);
    this.holds = new BeatHolds(network);
  }

  void serve(Channel channel, Function<Stream, Receiver> opened) {
    if (servers.putIfAbsent(channel, opened) != null) {
      throw new IllegalStateException("channel " + channel + " is already served");
    }
  }

  @Nullable OpenStream get(String name) {
    return streams.get(name);
  }

  /** In the order of their names. Streams may end while this is iterated. */
  Collection<OpenStream> all() {
    return streams.values();
  }

  void open(Member peer, long number, Carrier carrier) {
    var stream = new OpenStream(peer, number, carrier, network, budget, holds, this);
    if (streams.putIfAbsent(peer.name(), stream) != null) {
      throw new IllegalStateException("a stream to " + peer.name() + " is still open");
    }
    LOG.debug("{} opened a stream to {}", settings.self().id(), peer.id());
    try {
      servers.forEach((channel, opened) -> stream.setReceiver(channel, opened.apply(stream)));
    } catch (RuntimeException failure) {
      stream.end("it could not be set up: " + failure);
      throw failure;
    } finally {
      // Last, since the first packet tells the peer that this end no longer drops anything.
      stream.attach(carrier);
    }
  }

  @Override
  public void onEnded(OpenStream stream, StreamEnding ending) {
    synchronized (this) {
      streams.remove(stream.peer().name());
      endings.merge(ending.cause(), 1L, Long::sum);
      endedTraffic = endedTraffic.plus(stream.traffic());
    }
    String line = "The stream from {} to {} has ended: {}";
    switch (ending.cause()) {
      case STOPPING -> LOG.debug(line, settings.self().id(), stream.peer().id(), ending);
      case BY_PEER, PEER_STOPPING, REPLACED ->
          LOG.info(line, settings.self().id(), stream.peer().id(), ending);
      default -> LOG.warn(line, settings.self().id(), stream.peer().id(), ending);
    }
    tell(stream, ending, 0);
  }

  /** Tells every channel from the given one on, even if one of them throws. */
  private static void tell(OpenStream stream, StreamEnding ending, int channel) {
    if (channel < Channel.values().length) {
      try {
        Receiver receiver = stream.receiver(Channel.values()[channel]);
        if (receiver != null) {
          receiver.onEnded(ending);
        }
      } finally {
        tell(stream, ending, channel + 1);
      }
    }
  }

  @Override
  public void shed() {
    shedding.run(this::endFullest);
  }

  /** To stop reading instead would hold up pings, and signals that are due. */
  @Override
  public void shedIncoming() {
    List<OpenStream> open = streams.values().stream().filter(OpenStream::isOpen).toList();
    if (open.stream().mapToLong(OpenStream::gathering).sum() > settings.nodeBudgetBytes()) {
      String detail =
          "it was sending the most when messages of more than %d bytes were half received";
      Collections.max(open, Comparator.comparingLong(OpenStream::gathering))
          .abort(new StreamEnding(Cause.OVERFLOW, detail.formatted(settings.nodeBudgetBytes())));
    }
  }

  private void endFullest() {
    OpenStream fullest = null;
    for (OpenStream stream : streams.values()) {
      if (stream.isOpen() && (fullest == null || stream.backlog() > fullest.backlog())) {
        fullest = stream;
      }
    }
    // Another sender may have made room meanwhile.
    if (fullest != null && budget.isExceeded()) {
      String detail = "it was the fullest when more than %d bytes were waiting for all peers";
      fullest.abort(new StreamEnding(Cause.OVERFLOW, detail.formatted(settings.nodeBudgetBytes())));
    }
  }

  synchronized StreamStatistics statistics(long resumptions, long turnedAway) {
    var open = new HashMap<NodeId, StreamTraffic>();
    StreamTraffic total = endedTraffic;
    long backlog = 0;
    for (OpenStream stream : streams.values()) {
      StreamTraffic traffic = stream.traffic();
      open.put(stream.peer().id(), traffic);
      total = total.plus(traffic);
      backlog += stream.backlog();
    }
    return new StreamStatistics(
        Map.copyOf(open),
        all().stream().filter(OpenStream::isDetoured).map(it -> it.peer().name()).toList(),
        total,
        backlog,
        Map.copyOf(endings),
        resumptions,
        turnedAway);
  }
}
