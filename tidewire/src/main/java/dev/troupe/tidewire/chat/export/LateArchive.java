package dev.troupe.tidewire.chat.export;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.troupe.cluster.view.Member;
import dev.troupe.node.Node;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.NodeId;
import dev.troupe.state.SharedSet;
import dev.troupe.tidewire.membership.Reachability;
import dev.troupe.topics.TopicKind;
import dev.troupe.topics.TopicUnavailableException;
import java.time.Duration;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills an archive that was added after push. A room has one mark for both, so what a node has only
 * pushed counts as exported. Each node with an export runs this.
 *
 * <p><b>Invariant:</b> a start that only pushes keeps itself on record. That record is emptied only
 * once all its starts have left, and every room has been exported again since. Meanwhile no post
 * leaves the disks for its age, nor before a node with an archive has read the record.
 */
public final class LateArchive implements Behavior<Boolean> {
  private static final Logger LOG = LoggerFactory.getLogger(LateArchive.class);
  private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(5);
  private static final Duration LONGEST_PAUSE = Duration.ofMinutes(1);

  private final Node node;
  private final TopicKind<?> rooms;
  private final boolean hasArchive;
  private final SharedSet<NodeId> pushedAlone;

  /** The shards that have been exported again for these starts. One step at a time uses them. */
  private final BitSet done = new BitSet();

  private Set<NodeId> doneFor = Set.of();

  /** It grows while some shard fails, since each try repeats that shard's other rooms. */
  private Duration pause = BETWEEN_LOOKS;

  public LateArchive(Node node, TopicKind<?> rooms, boolean hasArchive) {
    this.node = node;
    this.rooms = rooms;
    this.hasArchive = hasArchive;
    pushedAlone = node.state().set("pushed-without-an-archive", NodeId.class);
    if (hasArchive) {
      rooms.holdForExport(true);
    }
  }

  @Override
  public void onStart(Context<Boolean> self) {
    self.pid().send(true);
  }

  @Override
  public void onMessage(Context<Boolean> self, Boolean look) {
    if (!node.isReady()) {
      self.sendAfter(BETWEEN_LOOKS.dividedBy(25), true);
      return;
    }
    CompletableFuture<?> step =
        hasArchive
            ? pushedAlone.read().thenComposeAsync(this::fill, Thread::startVirtualThread)
            : pushedAlone.read().thenCompose(this::stayOnRecord);
    self.onComplete(step.handle((_, _) -> true), next -> self.sendAfter(pause, next));
  }

  /** It stands for the starts that have left, or the record would grow with each restart. */
  private CompletableFuture<Void> stayOnRecord(Set<NodeId> starts) {
    return starts.contains(node.id())
        ? completedFuture(null)
        : pushedAlone.add(node.id()).thenCompose(_ -> remove(gone(starts)));
  }

  /** It blocks. A shard that fails is tried again at the next look, and holds up no other. */
  private CompletableFuture<Void> fill(Set<NodeId> starts) {
    int shards = rooms.shards();
    boolean isDue = !starts.isEmpty() && gone(starts).equals(starts);
    rooms.holdForExport(isDue);
    if (!isDue || shards == 0 || !Reachability.isFirst(node)) {
      return completedFuture(null);
    }
    if (!starts.equals(doneFor)) {
      LOG.info("The archive is newer than push, so it now gets all posts that are kept");
      doneFor = starts;
      done.clear();
    }
    RuntimeException failure = null;
    for (int shard = done.nextClearBit(0);
        shard < shards && node.isReady();
        shard = done.nextClearBit(shard + 1)) {
      try {
        rooms.exportAgain(rooms.ids(shard).join());
        done.set(shard);
      } catch (CompletionException | TopicUnavailableException unfinished) {
        failure = unfinished;
      }
    }
    if (done.cardinality() < shards) {
      LOG.warn("The archive still lacks earlier posts, which are tried again: {}", "" + failure);
      pause = Collections.min(List.of(pause.multipliedBy(2), LONGEST_PAUSE));
      return completedFuture(null);
    }
    pause = BETWEEN_LOOKS;
    LOG.info("The archive has all posts that were kept from before it was added");
    return remove(starts);
  }

  private Set<NodeId> gone(Set<NodeId> starts) {
    List<NodeId> members =
        node.cluster().view().orElseThrow().members().values().stream().map(Member::id).toList();
    return starts.stream().filter(it -> !members.contains(it)).collect(Collectors.toSet());
  }

  private CompletableFuture<Void> remove(Set<NodeId> starts) {
    return CompletableFuture.allOf(
        starts.stream().map(pushedAlone::remove).toArray(CompletableFuture[]::new));
  }
}
