package dev.troupe.tidewire.chat.forwarder;

import dev.troupe.cluster.NodeEvent;
import dev.troupe.cluster.view.View;
import dev.troupe.node.Node;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.WorkClass;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.tidewire.chat.Post;
import dev.troupe.tidewire.chat.room.Room;
import dev.troupe.tidewire.lease.Leases;
import dev.troupe.tidewire.membership.Memberships;
import dev.troupe.tidewire.membership.Reachability;
import dev.troupe.tidewire.stays.Revision;
import dev.troupe.tidewire.stays.Stays;
import dev.troupe.topics.EntityTopics;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link Forwarder} of each user who has sessions on this node. Those start it, and start it
 * again, within its restart limit. Thread-safe.
 */
public final class Forwarders {
  private static final Logger LOG = LoggerFactory.getLogger(Forwarders.class);

  /** A new view can move seats with no node coming or going. */
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(250);

  private static final Duration LONG_WAIT = Duration.ofMillis(250);

  /** A version of a user's record, and when the read began that it goes back to. */
  public record Copy(Stays stays, long readAt) {}

  /** {@code crashes} are the times of its predecessors' last ones. */
  private record Run(
      Pid<ForwarderMessage> pid, List<Long> crashes, Heard heard, @Nullable Copy copy) {}

  final EntityTopics<Room.Command, Post> rooms;
  final Leases leases;
  final SignInQueue signIns;
  final Blockages blockages;

  private final Node node;
  private final RestartLimit limit;
  private final Map<String, Run> byUser = new ConcurrentHashMap<>();
  private final LeaseWaiters leaseWaiters;
  private final RecordReads reads;
  private volatile Reach reach = Reach.ALL;

  public Forwarders(
      Node node,
      EntityTopics<Room.Command, Post> rooms,
      Memberships memberships,
      SignInQueue signIns,
      Blockages blockages,
      RestartLimit limit) {
    this.node = node;
    this.rooms = rooms;
    this.signIns = signIns;
    this.blockages = blockages;
    leases = memberships.leases();
    this.limit = limit;
    leaseWaiters = new LeaseWaiters(this);
    reads = new RecordReads(memberships::read, node::nanoTime);
  }

  public void watchNodes() {
    node.spawn(new Watcher());
    node.spawn(leaseWaiters);
  }

  /** Starts it if need be. Monitor it: it may be about to end, and is dead while it rests. */
  public Pid<ForwarderMessage> start(String user) {
    return byUser.compute(user, this::running).pid();
  }

  public Optional<Pid<ForwarderMessage>> find(String user) {
    return Optional.ofNullable(byUser.get(user)).map(Run::pid);
  }

  /** Its forwarder is about to end in an orderly way. */
  void forget(String user) {
    byUser.remove(user);
    leases.drop(user);
  }

  /** Null if the user has no forwarder, so that nobody has listened. */
  public @Nullable Heard heardOf(String user) {
    return byUser.get(user) instanceof Run run ? run.heard() : null;
  }

  /** The forwarder's latest. Null if it has none yet. */
  public @Nullable Copy copyOf(String user) {
    return byUser.get(user) instanceof Run run ? run.copy() : null;
  }

  void publish(String user, Copy copy) {
    byUser.computeIfPresent(user, (_, it) -> new Run(it.pid(), it.crashes(), it.heard(), copy));
  }

  /** Takes note of it before it returns, and says whether the user has a forwarder here. */
  public boolean onChange(Revision revision) {
    Heard before = heardOf(revision.user());
    Run run =
        byUser.computeIfPresent(
            revision.user(),
            (_, it) ->
                new Run(
                    it.pid(), it.crashes(), it.heard().with(revision, node.nanoTime()), it.copy()));
    if (run != null && run.heard() != before) {
      run.pid().send(new ForwarderMessage.Review());
    }
    return run != null;
  }

  /** Has the user's forwarder, if there is one, review its copy. */
  void prompt(String user) {
    find(user).ifPresent(pid -> pid.send(new ForwarderMessage.Review()));
  }

  Iterator<String> users() {
    return byUser.keySet().iterator();
  }

  RecordReads reads() {
    return reads;
  }

  LeaseWaiters leaseWaiters() {
    return leaseWaiters;
  }

  public int count() {
    return byUser.size();
  }

  public Reach reach() {
    return reach;
  }

  /** Whether work queues for long on this node, although it may not yet refuse any. */
  public boolean isBehind() {
    return node.admission().isShedding() || node.lateness().backlog().compareTo(LONG_WAIT) >= 0;
  }

  long nanoTime() {
    return node.nanoTime();
  }

  private Run running(String user, @Nullable Run last) {
    if (last == null) {
      return spawn(user, List.of(), new Heard(node.nanoTime()), leases.hold(user));
    }
    if (node.isAlive(last.pid())) {
      return last;
    }
    long now = node.nanoTime();
    long period = limit.period().toNanos();
    if (last.crashes().size() > limit.restarts()) {
      return now - last.crashes().getLast() < period ? last : respawn(user, List.of(), last);
    }
    List<Long> crashes =
        Stream.concat(last.crashes().stream().filter(at -> now - at < period), Stream.of(now))
            .toList();
    if (crashes.size() <= limit.restarts()) {
      return respawn(user, crashes, last);
    }
    LOG.error(
        "The forwarder of '{}' has crashed too often, and rests for {}", user, limit.period());
    return new Run(last.pid(), crashes, last.heard(), last.copy());
  }

  /** The user stays held throughout, since sessions go by the last copy meanwhile. */
  private Run respawn(String user, List<Long> crashes, Run last) {
    CompletableFuture<Boolean> isHeld = leases.hold(user);
    leases.drop(user);
    return spawn(user, crashes, last.heard(), isHeld);
  }

  private Run spawn(
      String user, List<Long> crashes, Heard heard, CompletableFuture<Boolean> isHeld) {
    return new Run(node.spawn(new Forwarder(this, user, isHeld)), crashes, heard, null);
  }

  /** Keeps the {@link Reach}, and tells the forwarders for which it has changed. */
  private final class Watcher implements Behavior<Optional<NodeEvent>> {
    private Set<String> lastNodes = Set.of();
    private long lastView;

    @Override
    public void onStart(Context<Optional<NodeEvent>> self) {
      node.cluster().subscribe(self.pid(), Optional::of);
      self.sendEvery(BETWEEN_LOOKS, Optional.empty());
    }

    @Override
    public void onMessage(Context<Optional<NodeEvent>> self, Optional<NodeEvent> event) {
      Set<String> nodes = Reachability.servingFor(node);
      if (node.cluster().view().orElse(null) instanceof View view
          && (view.number() != lastView || !nodes.equals(lastNodes))) {
        lastView = view.number();
        lastNodes = nodes;
        Reach before = reach;
        Reach after = Reach.of(view, nodes);
        reach = after;
        if (!after.isLike(before)) {
          byUser.forEach((user, run) -> tell(user, run.pid(), before, after));
        }
      }
    }

    private void tell(String user, Pid<ForwarderMessage> pid, Reach before, Reach after) {
      if (before.includes(user) && !after.includes(user)) {
        WorkClass.SIGNAL.run(() -> pid.send(new ForwarderMessage.CutOff()));
      } else if (!before.includes(user) && after.includes(user)) {
        signIns.enqueue(() -> prompt(user));
      }
    }
  }
}
