package dev.troupe.names.keeping;

import dev.troupe.cluster.view.Member;
import dev.troupe.names.site.Asker;
import dev.troupe.names.site.Site;
import dev.troupe.names.wire.Answer;
import dev.troupe.names.wire.Question;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The last sends of kept processes, on any node, that no successor waits for, since their receiver
 * is down and may itself be waiting for that successor. It starts, and keeps their places in the
 * order of its own sends instead.
 *
 * <p>Invariant: every node in reach, or of one of a few that are, is told of them before their
 * sender's name is given up, since any may run the successor. It keeps their place until they have
 * arrived or been dropped, or until neither it nor any node in its reach has had a stream to their
 * node ever since. So one that is only cut off from that node keeps the place on the word of the
 * others, and after a death none does.
 */
public final class Stragglers {
  /** The sends of one dead {@code run} on that {@code node} to one name, and when they are over. */
  public record Entry(NodeId node, long run, String receiver, CompletableFuture<?> gone) {
    private boolean is(NodeId itsNode, long itsRun, String itsReceiver) {
      return node.equals(itsNode) && run == itsRun && receiver.equals(itsReceiver);
    }
  }

  /** How many places this node has others keep, each counted once for each of those nodes. */
  private static final int MOST_KEPT = 131_072;

  /** A node that has not answered by then is silent, and must not hold up every move. */
  private static final Duration FOR_ANSWERS = Duration.ofMillis(500);

  /** If all passed a place on, an overload in which many answer late would multiply the notes. */
  private static final int MESSENGERS = 4;

  private static final Duration BETWEEN_INQUIRIES = Duration.ofMillis(250);

  private final Site site;
  private final Map<String, List<Entry>> bySender = new ConcurrentHashMap<>();

  /** By node, the runs whose places are kept only on the word of others. */
  private final Map<NodeId, Set<Long>> hearsay = new HashMap<>();

  private int kept;

  Stragglers(Site site) {
    this.site = site;
  }

  /** The places that a new run of this name must keep. Thread-safe. */
  public List<Entry> of(String name) {
    return bySender.getOrDefault(name, List.of());
  }

  /** Whether other nodes keep places for sends that would be lost if this one ended now. */
  public boolean areAnyHere() {
    return kept > 0;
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
    tellAll(others, keep, whenTold);
    return () -> {
      kept -= others.size();
      var free = new Question.FreePlace(name, run, receiver);
      onFree(site.self(), free);
      others.forEach(node -> site.tell(node, free));
    };
  }

  /** A question can be read after its stream has ended, and its node would then free no place. */
  void onKeep(Asker asker, Question.KeepPlace keep) {
    add(asker.node(), keep);
    if (!site.isUp(asker.node())) {
      doubt(asker.node(), List.of(keep.run()));
    }
    asker.reply(Answer.Plain.YES);
  }

  void onFree(NodeId from, Question.FreePlace free) {
    remove(free.name(), it -> it.is(from, free.run(), free.receiver()));
  }

  void onPassOn(Asker asker, Question.PassOnPlace request) {
    List<NodeId> inReach = request.members().stream().filter(site::isUp).toList();
    var word = new Question.HearOfPlace(asker.node(), request.place());
    var _ = askAll(inReach, word, _ -> {}).thenRun(() -> asker.reply(Answer.Plain.YES));
  }

  void onHearsay(Asker asker, Question.HearOfPlace word) {
    if (add(word.node(), word.place())) {
      doubt(word.node(), List.of(word.place().run()));
    }
    asker.reply(Answer.Plain.YES);
  }

  void onPeerDown(NodeId peer) {
    doubt(peer, runsOf(peer));
  }

  /** Hearsay is not passed on, or two nodes could keep a dead one's places for each other. */
  void onAsked(Asker asker, Question.StillPlaced question) {
    Set<Long> vouched = new HashSet<>(runsOf(question.node()));
    vouched.removeAll(hearsay.getOrDefault(question.node(), Set.of()));
    asker.reply(new Answer.Placed(question.runs().stream().filter(vouched::contains).toList()));
  }

  private List<Long> runsOf(NodeId node) {
    return bySender.values().stream()
        .flatMap(List::stream)
        .filter(it -> it.node().equals(node))
        .map(Entry::run)
        .toList();
  }

  private void doubt(NodeId node, List<Long> runs) {
    if (hearsay.get(node) instanceof Set<Long> doubted) {
      doubted.addAll(runs);
    } else if (!runs.isEmpty()) {
      hearsay.put(node, new TreeSet<>(runs));
      inquire(node);
    }
  }

  /** Each node answers, or its stream ends. This one is asked too, and never vouches. */
  private void inquire(NodeId node) {
    var question = new Question.StillPlaced(node, List.copyOf(doubtedRunsOf(node)));
    Set<Long> over = new HashSet<>(question.runs());
    Set<NodeId> awaited = new HashSet<>(site.peers());
    for (NodeId witness : site.peers()) {
      site.ask(
          witness,
          question,
          answer -> {
            if (answer instanceof Answer.Placed(List<Long> runs)) {
              runs.forEach(over::remove);
            }
            if (awaited.remove(witness) && awaited.isEmpty()) {
              onInquiryOver(node, over);
            }
          });
    }
  }

  private void onInquiryOver(NodeId node, Set<Long> over) {
    for (String name : List.copyOf(bySender.keySet())) {
      remove(name, it -> it.node().equals(node) && over.contains(it.run()));
    }
    doubtedRunsOf(node).removeAll(over);
    if (doubtedRunsOf(node).isEmpty()) {
      hearsay.remove(node);
    } else {
      site.after(BETWEEN_INQUIRIES, () -> inquire(node));
    }
  }

  private Set<Long> doubtedRunsOf(NodeId node) {
    return Objects.requireNonNull(hearsay.get(node));
  }

  /** Members that are out of reach, or have not answered in half the time, are told by others. */
  private void tellAll(List<NodeId> others, Question.KeepPlace keep, Runnable then) {
    List<NodeId> told = new ArrayList<>();
    CompletableFuture<Boolean> direct = askAll(others, keep, told::add);
    CompletableFuture<Boolean> passedOn =
        atMost(FOR_ANSWERS.dividedBy(2), direct).thenCompose(_ -> passOn(keep, told));
    var _ = atMost(FOR_ANSWERS, CompletableFuture.allOf(direct, passedOn)).thenRun(then);
  }

  private CompletableFuture<Boolean> passOn(Question.KeepPlace keep, List<NodeId> told) {
    List<NodeId> missed =
        site.view().members().values().stream()
            .map(Member::id)
            .filter(it -> !it.equals(site.self()) && !told.contains(it))
            .toList();
    List<NodeId> messengers = told.stream().limit(missed.isEmpty() ? 0 : MESSENGERS).toList();
    return askAll(messengers, new Question.PassOnPlace(keep, missed), _ -> {});
  }

  private CompletableFuture<Boolean> atMost(Duration time, CompletableFuture<?> work) {
    var over = new CompletableFuture<Boolean>();
    var _ = work.thenRun(() -> over.complete(true));
    site.after(time, () -> over.complete(false));
    return over;
  }

  /** Completes once each has answered, or has lost its stream. */
  private CompletableFuture<Boolean> askAll(
      List<NodeId> nodes, Question question, Consumer<NodeId> ifAgreed) {
    if (nodes.isEmpty()) {
      return CompletableFuture.completedFuture(true);
    }
    var over = new CompletableFuture<Boolean>();
    Set<NodeId> awaited = new HashSet<>(nodes);
    for (NodeId node : nodes) {
      site.ask(
          node,
          question,
          answer -> {
            if (answer == Answer.Plain.YES) {
              ifAgreed.accept(node);
            }
            awaited.remove(node);
            if (awaited.isEmpty()) {
              over.complete(true);
            }
          });
    }
    return over;
  }

  /** Returns false if it is known, since several nodes may tell of one place. */
  private boolean add(NodeId node, Question.KeepPlace keep) {
    if (of(keep.name()).stream().anyMatch(it -> it.is(node, keep.run(), keep.receiver()))) {
      return false;
    }
    var place = new Entry(node, keep.run(), keep.receiver(), new CompletableFuture<>());
    bySender.put(keep.name(), Stream.concat(of(keep.name()).stream(), Stream.of(place)).toList());
    return true;
  }

  private void remove(String name, Predicate<Entry> which) {
    List<Entry> all = of(name);
    List<Entry> rest = all.stream().filter(which.negate()).toList();
    bySender.compute(name, (_, _) -> rest.isEmpty() ? null : rest);
    all.stream().filter(which).forEach(place -> place.gone().complete(null));
  }
}
