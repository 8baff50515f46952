package dev.troupe.names.keeping;

import dev.troupe.names.site.Asker;
import dev.troupe.names.site.Site;
import dev.troupe.names.wire.Answer;
import dev.troupe.names.wire.Question;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The last sends of kept processes, on any node, that no successor waits for, since their receiver
 * is down and may itself be waiting for that successor. It starts, and keeps their places in the
 * order of its own sends instead.
 *
 * <p>Invariant: every node in reach is told of them before their sender's name is given up, since
 * any may run the successor. It keeps their place until they have arrived or been dropped, or until
 * its stream to their node ends.
 */
public final class Stragglers {
  /** The sends of one dead {@code run} on that {@code node} to one name, and when they are over. */
  public record Entry(NodeId node, long run, String receiver, CompletableFuture<?> gone) {}

  /** How many places this node has others keep, each counted once for each of those nodes. */
  private static final int MOST_KEPT = 131_072;

  /** A node that has not answered by then is silent, and must not hold up every move. */
  private static final Duration FOR_ANSWERS = Duration.ofMillis(500);

  private final Site site;
  private final Map<String, List<Entry>> bySender = new ConcurrentHashMap<>();
  private int kept;

  Stragglers(Site site) {
    this.site = site;
  }

  /** The places that a new run of this name must keep. Thread-safe. */
  public List<Entry> of(String name) {
    return bySender.getOrDefault(name, List.of());
  }

  /**
   * A run of this node has left sends behind. Beyond the bound nobody keeps their place.
   *
   * @param whenTold runs once the other nodes have answered
   * @return what to run, in a step of the protocol, once they have arrived or been dropped
   */
  public Runnable announce(String name, long run, String receiver, Runnable whenTold) {
    List<NodeId> others = site.peers().stream().filter(it -> !it.equals(site.self())).toList();
    if (kept + others.size() > MOST_KEPT) {
      whenTold.run();
      return () -> {};
    }
    kept += others.size();
    var keep = new Question.KeepPlace(name, run, receiver);
    add(site.self(), keep);
    askAll(others, keep, whenTold);
    return () -> {
      kept -= others.size();
      var free = new Question.FreePlace(name, run, receiver);
      onFree(site.self(), free);
      others.forEach(node -> site.tell(node, free));
    };
  }

  /** A question can be read after its stream has ended, and nothing would then free its place. */
  void onKeep(Asker asker, Question.KeepPlace keep) {
    if (site.isUp(asker.node())) {
      add(asker.node(), keep);
    }
    asker.reply(Answer.Plain.YES);
  }

  void onFree(NodeId from, Question.FreePlace free) {
    remove(
        free.name(),
        it ->
            it.node().equals(from)
                && it.run() == free.run()
                && it.receiver().equals(free.receiver()));
  }

  void onPeerDown(NodeId peer) {
    List.copyOf(bySender.keySet()).forEach(name -> remove(name, it -> it.node().equals(peer)));
  }

  private void askAll(List<NodeId> nodes, Question.KeepPlace keep, Runnable then) {
    if (nodes.isEmpty()) {
      then.run();
      return;
    }
    var told = new CompletableFuture<Boolean>();
    var _ = told.thenRun(then);
    site.after(FOR_ANSWERS, () -> told.complete(false));
    Set<NodeId> awaited = new HashSet<>(nodes);
    for (NodeId node : nodes) {
      site.ask(
          node,
          keep,
          _ -> {
            awaited.remove(node);
            if (awaited.isEmpty()) {
              told.complete(true);
            }
          });
    }
  }

  private void add(NodeId node, Question.KeepPlace keep) {
    var place = new Entry(node, keep.run(), keep.receiver(), new CompletableFuture<>());
    bySender.put(keep.name(), Stream.concat(of(keep.name()).stream(), Stream.of(place)).toList());
  }

  private void remove(String name, Predicate<Entry> which) {
    List<Entry> all = of(name);
    List<Entry> rest = all.stream().filter(which.negate()).toList();
    bySender.compute(name, (_, _) -> rest.isEmpty() ? null : rest);
    all.stream().filter(which).forEach(place -> place.gone().complete(null));
  }
}
