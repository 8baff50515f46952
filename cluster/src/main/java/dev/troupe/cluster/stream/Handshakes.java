package dev.troupe.cluster.stream;

import dev.troupe.cluster.stream.StreamEnding.Cause;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.Versions;
import dev.troupe.process.NodeId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes each new connection to a stream, or turns it away. See {@link StreamControl} for the
 * exchange.
 *
 * <p>A stream that has ended at either end never carries anything again: the leader never repeats
 * its number, and the follower opens only numbers above every attachment it has seen. An open
 * stream is disturbed only on {@code Ready} or {@code Attach}, which answer this node's own hello,
 * so never by a hello that a dead node left in a queue.
 */
final class Handshakes implements Carrier.Reception {
  /** What handshakes need to know of the newest view that this node has. */
  interface Roster {
    /** Its number, or 0 before this node has been admitted. */
    long viewNumber();

    boolean holds(NodeId peer);

    /** A later view gives this node's name to another. */
    void onReplaced(String why);

    /** This node has no view yet, and a running member has its name. */
    void onTurnedAway(NodeId holder);

    /** See {@link Connection#hasBeenPoor}. */
    void onPoor(Carrier carrier);
  }

  private static final Logger LOG = LoggerFactory.getLogger(Handshakes.class);
  private static final String FOREIGN =
      "the data folders of the two are from different clusters of one name; check the seeds and"
          + " addresses, and give each cluster a name of its own";
  private static final int MAX_PENDING = 4_096;
  private static final int REMEMBERED_LEADERS = 16_384;

  private final StreamSettings settings;
  private final Network network;
  private final OpenStreams openStreams;
  private final Roster roster;
  private StreamControl.Hello hello;
  private final Complaints complaints = new Complaints(LOG);
  private final List<Carrier> pending = new ArrayList<>();
  private final SequencedMap<NodeId, Long> newestSerials = new LinkedHashMap<>();
  private Versions spoken = Versions.OWN;
  private long serial;
  private volatile long resumptions;
  private volatile long turnedAway;

  Handshakes(StreamSettings settings, Network network, OpenStreams openStreams, Roster roster) {
    this.settings = settings;
    this.network = network;
    this.openStreams = openStreams;
    this.roster = roster;
    hello =
        new StreamControl.Hello(
            Versions.OLDEST, Versions.NEWEST, settings.cluster(), settings.self());
    WireFormat.encode(hello); // A name that is too long fails at start, not at the first dial.
  }

  /** See {@link Streams#bindTo}. Until now this node took any cluster's nodes. */
  void bindTo(long founding) {
    hello =
        new StreamControl.Hello(
            hello.oldestVersion(),
            hello.newestVersion(),
            hello.cluster(),
            hello.member(),
            founding);
    for (Carrier carrier : pending) {
      if (carrier.isPending() && isForeign(carrier.peersFounding())) {
        turnAway(carrier, FOREIGN);
      }
    }
    for (OpenStream stream : openStreams.all()) {
      if (isForeign(stream.peersFounding())) {
        stream.end(FOREIGN);
      }
    }
  }

  /** See {@link Streams#speak}. The hello stays, since a peer may have an earlier or later view. */
  void speak(int version) {
    spoken = new Versions(version, version);
  }

  private boolean isForeign(long founding) {
    return founding != 0 && hello.founding() != 0 && founding != hello.founding();
  }

  Carrier begin(Connection connection, boolean dialed) {
    if (pending.size() >= MAX_PENDING) {
      // The oldest goes, so that connections which never speak cannot lock real nodes out.
      Carrier oldest = pending.removeFirst();
      if (oldest.isPending()) {
        turnAway(oldest, "too many connections are waiting to complete their handshake");
      }
    }
    var carrier = new Carrier(connection, this, dialed, network.nanoTime());
    pending.add(carrier);
    return carrier;
  }

  @Override
  public void onConnected(Carrier carrier) {
    carrier.send(hello);
  }

  @Override
  public void onHello(Carrier carrier, StreamControl.Hello theirs) {
    Member peer = theirs.member();
    if (theirs.oldestVersion() > spoken.newest() || theirs.newestVersion() < spoken.oldest()) {
      boolean isNewer = theirs.oldestVersion() > spoken.newest();
      turnAway(
          carrier,
          "it speaks versions %d to %d of the protocol, and this node speaks %d. %s"
              .formatted(
                  theirs.oldestVersion(),
                  theirs.newestVersion(),
                  isNewer ? spoken.newest() : spoken.oldest(),
                  isNewer
                      ? "Upgrade one release at a time, and finalize each"
                      : "Upgrade that node"));
    } else if (!theirs.cluster().equals(settings.cluster())) {
      turnAway(
          carrier,
          "it belongs to cluster '%s', not to '%s'"
              .formatted(theirs.cluster(), settings.cluster()));
    } else if (isForeign(theirs.founding())) {
      turnAway(carrier, FOREIGN);
    } else if (peer.id().equals(settings.self().id())) {
      carrier.close(); // A node may be among its own seeds.
    } else if (peer.name().equals(settings.self().name())) {
      turnAwayNamesake(carrier, settings.self());
    } else if (admit(carrier, peer) && isNeeded(carrier, peer) && !leads(peer)) {
      carrier.send(new StreamControl.Ready());
    }
  }

  @Override
  public void onReady(Carrier carrier, Member peer) {
    if (!leads(peer)) {
      throw new MalformedException("it sent Ready out of turn");
    }
    if (!admit(carrier, peer) || !isNeeded(carrier, peer)) {
      return;
    }
    OpenStream current = openStreams.get(peer.name());
    serial++;
    if (current != null && current.isOpen() && current.peer().id().equals(peer.id())) {
      carrier.write(new StreamControl.Attach(current.number(), serial));
      resume(current, carrier);
    } else {
      carrier.write(new StreamControl.Attach(serial, serial));
      open(peer, serial, carrier);
    }
  }

  @Override
  public void onAttach(Carrier carrier, Member peer, StreamControl.Attach attach) {
    if (leads(peer)) {
      throw new MalformedException("it sent Attach out of turn");
    }
    long newest = newestSerials.getOrDefault(peer.id(), 0L);
    if (attach.serial() <= newest) {
      carrier.close(); // A later attachment has overtaken it.
      return;
    }
    if (!admit(carrier, peer)) {
      return;
    }
    newestSerials.putLast(peer.id(), attach.serial());
    if (newestSerials.size() > REMEMBERED_LEADERS) {
      newestSerials.pollFirstEntry();
    }
    OpenStream current = openStreams.get(peer.name());
    boolean same = current != null && current.peer().id().equals(peer.id());
    if (current != null && same && current.isOpen() && current.number() == attach.stream()) {
      resume(current, carrier);
    } else if (attach.stream() > newest) {
      open(peer, attach.stream(), carrier);
    } else {
      carrier.closeWith(new StreamControl.End("it ended the stream while there was no connection"));
    }
  }

  private void resume(OpenStream stream, Carrier carrier) {
    resumptions = resumptions + 1;
    stream.attach(carrier);
  }

  private void open(Member peer, long number, Carrier carrier) {
    OpenStream old = openStreams.get(peer.name());
    if (old != null && old.peer().id().equals(peer.id())) {
      old.onEndedByPeer("it ended the stream while there was no connection");
    } else if (old != null) {
      old.finish(new StreamEnding(Cause.REPLACED, "its name now belongs to " + peer.id()));
    }
    openStreams.open(peer, number, carrier);
  }

  /**
   * Settles a claim to a name that another incarnation holds, and closes the connection if it
   * loses. Incarnations have no order, so a restart is told from a twin by whether the old one
   * still answers.
   */
  private boolean admit(Carrier carrier, Member peer) {
    OpenStream current = openStreams.get(peer.name());
    if (current == null || current.peer().id().equals(peer.id()) || roster.holds(peer.id())) {
      return true;
    }
    if (current.isHealthy(network.nanoTime())) {
      turnAwayNamesake(carrier, current.peer());
      return false;
    }
    if (!current.peer().address().equals(peer.address())) {
      carrier.close(); // The holder may only be stalled. Its deadline will tell.
      return false;
    }
    return true;
  }

  /** Closes a connection that this node dialed and has no more use for. */
  private boolean isNeeded(Carrier carrier, Member peer) {
    OpenStream current = openStreams.get(peer.name());
    if (carrier.isDialed()
        && current != null
        && current.peer().id().equals(peer.id())
        && (!current.isDetoured() || carrier.connection().isDetour())
        && current.isHealthy(network.nanoTime())) {
      carrier.close();
    }
    return !carrier.isClosed();
  }

  private boolean leads(Member peer) {
    return settings.self().name().compareTo(peer.name()) < 0;
  }

  private void turnAwayNamesake(Carrier carrier, Member holder) {
    String reason =
        "a node named '%s' is already running at %s; give each node a name of its own"
            .formatted(holder.name(), holder.address());
    long view = roster.holds(holder.id()) ? roster.viewNumber() : 0;
    refuse(carrier, new StreamControl.Refuse(reason, view, holder.id().incarnation()));
  }

  @Override
  public void turnAway(Carrier carrier, String reason) {
    refuse(carrier, new StreamControl.Refuse(reason, 0, 0));
  }

  private void refuse(Carrier carrier, StreamControl.Refuse refusal) {
    turnedAway = turnedAway + 1;
    complaints.add(network.nanoTime(), "Turned away " + carrier.describe(), refusal.reason());
    carrier.closeWith(refusal);
  }

  /**
   * A member that was replaced while it was cut off gets no stream, and so no view that could tell
   * it. But the views of one cluster form one history, so the number of a later one with its
   * namesake is proof enough.
   */
  @Override
  public void onRefused(Carrier carrier, StreamControl.Refuse refusal) {
    complaints.add(
        network.nanoTime(), "This node was turned away by " + carrier.describe(), refusal.reason());
    if (carrier.peersFounding() == hello.founding()
        && roster.viewNumber() > 0
        && refusal.namesakeView() > roster.viewNumber()) {
      roster.onReplaced(
          "%s was replaced by a node of the same name while it was out of reach, says %s"
              .formatted(settings.self().id(), carrier.describe()));
    }
    if (roster.viewNumber() == 0 && refusal.namesakeView() > 0) {
      roster.onTurnedAway(new NodeId(settings.self().name(), refusal.namesake()));
    }
  }

  @Override
  public void onPoor(Carrier carrier) {
    roster.onPoor(carrier);
  }

  void checkQuality() {
    pending.stream().filter(Carrier::isPending).forEach(Carrier::checkQuality);
  }

  void expire(long now) {
    for (Carrier carrier : pending) {
      if (!carrier.isPending()) {
        continue;
      }
      if (carrier.age(now) > Timing.HANDSHAKE && !carrier.isDialed()) {
        turnAway(carrier, "it did not complete the handshake within 10 s");
      } else if (carrier.age(now) > (carrier.isConnected() ? Timing.HANDSHAKE : Timing.CONNECT)) {
        carrier.close();
      }
    }
    pending.removeIf(carrier -> !carrier.isPending());
  }

  /** Whether somebody who has dialed this node is still shaking hands. */
  boolean isAccepting() {
    return pending.stream().anyMatch(carrier -> carrier.isPending() && !carrier.isDialed());
  }

  void closeAll() {
    pending.stream().filter(Carrier::isPending).forEach(Carrier::close);
    pending.clear();
  }

  StreamStatistics statistics() {
    return openStreams.statistics(resumptions, turnedAway);
  }
}
