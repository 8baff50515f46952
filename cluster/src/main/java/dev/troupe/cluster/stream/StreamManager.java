package dev.troupe.cluster.stream;

import dev.troupe.cluster.view.Address;
import dev.troupe.cluster.view.Member;
import dev.troupe.process.NodeId;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * One node's part in the stream protocol: what a {@link Network} drives. The methods of {@link
 * Streams}, {@link #start} and {@link #statistics} are for any thread, the others for the
 * network's.
 */
public final class StreamManager implements Streams {
  /** A member to keep a stream to, and since when. */
  private record Kept(Member member, long since) {}

  private static final int MEMBERS_PER_PAUSE = 8;
  private static final int LONGEST_PAUSES = 16;

  private final StreamSettings settings;
  private final Network network;
  private final OpenStreams openStreams;
  private final CutWarnings warnings;
  private final Handshakes handshakes;
  private final Dialer dialer;
  private final CompletableFuture<String> replaced = new CompletableFuture<>();
  private volatile Consumer<NodeId> turnedAwayFor = _ -> {};
  private Map<String, Kept> kept = new TreeMap<>();
  private final Detours detours;
  private final Set<String> poorLinks = new HashSet<>();
  private boolean takesDetours;
  private long viewNumber;
  private volatile boolean started;
  private boolean stopped;
  private long tickedAt;
  private boolean excusedSilence;
  private volatile boolean areOnBeat;
  private volatile long beat = Pacer.beatAmong(0, false);

  /** Does nothing until {@link #start}. */
  public StreamManager(StreamSettings settings, Network network) {
    this.settings = settings;
    this.network = network;
    openStreams = new OpenStreams(settings, network);
    warnings = new CutWarnings(network.nanoTime());
    handshakes = new Handshakes(settings, network, openStreams, new KeptMembers());
    dialer = new Dialer(network, connection -> begin(connection, true), this::isReached);
    detours = new Detours(self().id(), network, openStreams, this::begin);
  }

  @Override
  public long beatNanos() {
    return beat;
  }

  @Override
  public Runnable holdBeat(long beatAt, long until) {
    return openStreams.holds.hold(beatAt, until);
  }

  @Override
  public boolean areOnBeat() {
    return areOnBeat;
  }

  @Override
  public Member self() {
    return settings.self();
  }

  @Override
  public void serve(Channel channel, Function<Stream, Receiver> opened) {
    if (started) {
      throw new IllegalStateException("channels are taken before the node goes on the network");
    }
    openStreams.serve(channel, opened);
  }

  /** Has it look for {@link Detours} of its own. Call it before {@link #start}. */
  public void takeDetours() {
    takesDetours = true;
  }

  /** The node through which the stream to a peer leads, if it takes a detour. */
  public Optional<NodeId> bridgeTo(NodeId peer) {
    return Optional.ofNullable(openStreams.get(peer.name()))
        .filter(stream -> stream.peer().id().equals(peer))
        .flatMap(stream -> Detours.bridgeOf(stream.carrier().connection()));
  }

  /** The peers that answer, but to which packets were lost or held up since the last call. */
  public Set<String> poorLinks() {
    handshakes.checkQuality();
    openStreams.all().forEach(stream -> stream.carrier().checkQuality());
    Set<String> found = Set.copyOf(poorLinks);
    poorLinks.clear();
    return found;
  }

  /** Begins to dial and to keep time. Call it once, before {@link #accept}. */
  public void start() {
    started = true;
    network.execute(
        () -> {
          tickedAt = network.nanoTime();
          tick();
        });
  }

  /** Takes a connection that somebody else dialed. */
  public Connection.Listener accept(Connection connection) {
    return begin(connection, false);
  }

  private Carrier begin(Connection connection, boolean dialed) {
    Carrier carrier = handshakes.begin(connection, dialed);
    if (stopped) {
      handshakes.closeAll();
    }
    return carrier;
  }

  @Override
  public void dial(Address address) {
    network.execute(
        () -> {
          boolean reached =
              address.equals(self().address())
                  || openStreams.all().stream()
                      .anyMatch(each -> each.peer().address().equals(address));
          if (started && !stopped && !reached) {
            dialer.dial(address, Timing.REDIAL, network.nanoTime());
          }
        });
  }

  private boolean isReached(Member node) {
    return node.id().equals(self().id())
        || (openStreams.get(node.name()) instanceof OpenStream stream
            && stream.peer().id().equals(node.id())
            && !stream.isDetoured()
            && stream.isHealthy(network.nanoTime()));
  }

  @Override
  public void bindTo(long founding) {
    network.execute(() -> handshakes.bindTo(founding));
  }

  @Override
  public void speak(int version) {
    network.execute(() -> handshakes.speak(version));
  }

  @Override
  public void keepOpen(long view, Collection<Member> members) {
    List<Member> copy = List.copyOf(members);
    network.execute(() -> keep(view, copy));
  }

  private void keep(long view, List<Member> members) {
    viewNumber = view;
    long now = network.nanoTime();
    var next = new TreeMap<String, Kept>();
    for (Member member : members) {
      Kept before = kept.get(member.name());
      if (!member.name().equals(self().name())) {
        long since = before != null && before.member().equals(member) ? before.since() : now;
        next.put(member.name(), new Kept(member, since));
      }
    }
    kept = next;
    if (started && !stopped) {
      dialMissing(now);
    }
  }

  private final class KeptMembers implements Handshakes.Roster {
    @Override
    public long viewNumber() {
      return viewNumber;
    }

    @Override
    public boolean holds(NodeId peer) {
      Kept entry = kept.get(peer.name());
      return entry != null && entry.member().id().equals(peer);
    }

    /** Before its hello, a connection is known only by the address that was dialed. */
    @Override
    public void onPoor(Carrier carrier) {
      for (Kept each : kept.values()) {
        Member member = each.member();
        if (member.equals(carrier.peer())
            || member.address().toString().equals(carrier.connection().remote())) {
          poorLinks.add(member.name());
        }
      }
    }

    @Override
    public void onReplaced(String why) {
      replaced.complete(why);
    }

    @Override
    public void onTurnedAway(NodeId holder) {
      turnedAwayFor.accept(holder);
    }
  }

  /**
   * Completes on the network's thread, with the reason, once a peer has shown that another node has
   * taken this one's place in the cluster. This one must then stop.
   */
  public CompletableFuture<String> whenReplaced() {
    return replaced;
  }

  /**
   * Has {@code listener} told, on the network's thread, of the member that holds this node's name,
   * each time that this node is refused for that before it has a view.
   */
  public void whenTurnedAway(Consumer<NodeId> listener) {
    turnedAwayFor = listener;
  }

  /** Ends every stream and tells the peers so. Nothing opens afterwards. */
  public void stop() {
    stopped = true;
    handshakes.closeAll();
    for (OpenStream stream : openStreams.all()) {
      stream.finish(new StreamEnding(StreamEnding.Cause.STOPPING, self().name() + " is stopping"));
    }
  }

  /** Whether every peer that answers has acknowledged all that was sent to it. */
  public boolean isDrained() {
    long now = network.nanoTime();
    return openStreams.all().stream().noneMatch(each -> each.isHealthy(now) && each.backlog() > 0);
  }

  /** The counts so far. */
  public StreamStatistics statistics() {
    return handshakes.statistics();
  }

  private void tick() {
    if (stopped) {
      return;
    }
    network.schedule(Timing.TICK, this::tick);
    long now = network.nanoTime();
    // After a stall of this node all peers seem silent, until what they sent has been read.
    excusedSilence = !excusedSilence && now - tickedAt > Timing.STALL;
    tickedAt = now;
    int streams = openStreams.all().size();
    beat = Pacer.beatAmong(streams, network.isShortOfCores());
    int onBeat = (int) openStreams.all().stream().filter(OpenStream::isOnBeat).count();
    areOnBeat = 2 * onBeat > streams;
    network.readEvery(Pacer.readPeriodAmong(onBeat, beat));
    for (OpenStream stream : openStreams.all()) {
      stream.tick(now, streams, beat);
      Address address = stream.peer().address();
      if (stream.isHealthy(now) && stream.isDetoured()) {
        dialer.dial(address, Timing.DIAL, now);
      } else if (stream.isHealthy(now)) {
        dialer.hangUp(address);
      } else if (!excusedSilence && hasStoppedListening(stream, now)) {
        stream.finish(
            new StreamEnding(
                StreamEnding.Cause.REFUSED, "nothing listens at " + address + " any more"));
      } else if (stream.isOpen() && !excusedSilence) {
        dialer.dial(address, Timing.REDIAL, now);
      }
    }
    if (!excusedSilence) {
      warnings.tick(openStreams.all(), now);
    }
    dialMissing(now);
    if (takesDetours) {
      detours.tick(kept.keySet(), now);
    }
    handshakes.expire(now);
    dialer.forgetFinished(now);
  }

  /**
   * Whether the peer's connection has closed, and its address refuses another. A firewall may
   * refuse as well, so this proves no death, and leases still run their full term. If it was the
   * peer that dialed, that may be the only direction that works, so it gets time to dial again.
   */
  private boolean hasStoppedListening(OpenStream stream, long now) {
    return stream.isDisconnected()
        && dialer.isRefused(stream.peer().address(), stream.heardAt())
        && (stream.wasDialedFromHere()
            || (now - stream.heardAt() > Timing.PEERS_REDIAL && !handshakes.isAccepting()));
  }

  private void dialMissing(long now) {
    for (Kept each : kept.values()) {
      Member member = each.member();
      OpenStream stream = openStreams.get(member.name());
      boolean missing = stream == null || !stream.peer().address().equals(member.address());
      // A new member is left to one end at first, which halves the handshakes of a large start.
      boolean leads = self().name().compareTo(member.name()) < 0;
      if (missing && (leads || now - each.since() >= Timing.REDIAL)) {
        dialer.dial(member.address(), leads ? leadersPause() : followersPause(), now);
      }
    }
  }

  /** The wait for the next dial counts towards the 3 s in which replicas agree after a heal. */
  private long leadersPause() {
    return Math.clamp(kept.size() * Timing.DIAL_PER_MEMBER, Timing.REDIAL, Timing.DIAL);
  }

  /**
   * The other end dials too, in case the leader does not know of it yet. In a large cluster it does
   * so seldom: after a cut a hundred handshakes take a second, and twice as many would delay the
   * heal by another.
   */
  private long followersPause() {
    return Timing.DIAL * Math.clamp(kept.size() / MEMBERS_PER_PAUSE, 1, LONGEST_PAUSES);
  }
}
