package dev.troupe.names.rpc;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.Lane;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import dev.troupe.names.wire.NamesAnswer;
import dev.troupe.names.wire.NamesMessage;
import dev.troupe.names.wire.NamesQuestion;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** This node, and its conversations. Only {@link #now} and {@link #view} are thread-safe. */
public final class NamesRpc {
  /** Whoever deals with the questions that arrive. */
  public interface Respondent {
    void onQuestion(Asker asker, NamesQuestion question);
  }

  private record Conversations(Conversation live, Conversation recovery) {
    Conversation of(boolean isLive) {
      return isLive ? live : recovery;
    }
  }

  private static final long FIRST_RETRY = Duration.ofMillis(4).toNanos();
  private static final long SLOWEST_RETRY = Duration.ofMillis(200).toNanos();
  private static final long SLOWEST_IN_A_CROWD = Duration.ofSeconds(1).toNanos();
  private static final long PAUSE_FOR_EACH_RETRY = Duration.ofNanos(100_000).toNanos();

  private final Host<NamesMessage> host;
  private final TaskQueue taskQueue;
  private final Respondent respondent;
  private final NodeId self;
  private final long origin;
  private final Map<NodeId, Conversations> conversations = new LinkedHashMap<>();
  private volatile @Nullable View view;

  /** How many tasks are in their pause after a failure. */
  private int retries;

  public NamesRpc(Host<NamesMessage> host, Respondent respondent) {
    this.host = host;
    this.respondent = respondent;
    taskQueue = new TaskQueue(host);
    self = host.self().id();
    origin = host.nanoTime();
    onPeerUp(self);
  }

  public NodeId self() {
    return self;
  }

  /** Nanoseconds since this start of the node. */
  public long now() {
    return host.nanoTime() - origin;
  }

  public RandomGenerator random() {
    return host.random();
  }

  public Host.Scheduled after(Duration delay, Runnable task) {
    return taskQueue.addAfter(delay, task);
  }

  /** For the leases alone: no backlog delays it. */
  public void afterUrgently(Duration delay, Runnable task) {
    host.schedule(delay, task);
  }

  /** Cheaper than {@link #after}, but it may run a few milliseconds early. */
  public void afterAbout(long nanos, Runnable task) {
    taskQueue.addAfterAbout(nanos, task);
  }

  /** Runs a task after those that are waiting. Thread-safe. */
  public void soon(Runnable task) {
    taskQueue.add(task);
  }

  /** The same, among the {@code live} tasks or among those of a recovery. Thread-safe. */
  public void soon(boolean live, Runnable task) {
    taskQueue.add(live, task);
  }

  /**
   * Runs a task after a random pause that grows with the failures, so that rivals fall apart. It
   * grows further while a crowd is waiting, whose tries would keep their answers late.
   */
  public void retry(int failures, Runnable task) {
    long slowest = Math.clamp(retries * PAUSE_FOR_EACH_RETRY, SLOWEST_RETRY, SLOWEST_IN_A_CROWD);
    long longest = Math.min(slowest, FIRST_RETRY << Math.min(failures, 16));
    retries++;
    afterAbout(
        random().nextLong(longest / 4, longest),
        () -> {
          retries--;
          task.run();
        });
  }

  /** Whether this start has been admitted to the cluster. Until then it has no view. */
  public boolean hasView() {
    return view != null;
  }

  public View view() {
    return Objects.requireNonNull(view, "this node has not joined a cluster yet");
  }

  public void adopt(View newer) {
    view = newer;
  }

  /** The start of the node {@code name} that the view knows, if there is a stream to it. */
  public @Nullable NodeId reachable(String name) {
    Member member = view().members().get(name);
    return member != null && isUp(member.id()) ? member.id() : null;
  }

  public boolean isUp(NodeId node) {
    return conversations.containsKey(node);
  }

  /** This node, and those that it has a stream to. */
  public List<NodeId> peers() {
    return List.copyOf(conversations.keySet());
  }

  /** No data can delay it, but it may wait a moment to share a packet. */
  public void sendRoutinely(NodeId to, NamesMessage message) {
    host.sendUnhurried(to, Lane.URGENT, message);
  }

  public void sendUrgently(NodeId to, NamesMessage message) {
    host.send(to, Lane.URGENT, message);
  }

  /** Asks a node. {@code then} runs once, in a later step; with UNSURE if the stream ends first. */
  public void ask(NodeId to, NamesQuestion question, Consumer<NamesAnswer> then) {
    ask(to, true, question, then);
  }

  /** The same. Unless it is {@code live}, the question keeps no order with those that are. */
  public void ask(NodeId to, boolean live, NamesQuestion question, Consumer<NamesAnswer> then) {
    Conversation conversation = conversation(to, live);
    if (conversation == null) {
      soon(() -> then.accept(NamesAnswer.Plain.UNSURE));
    } else {
      conversation.ask(question, then);
    }
  }

  /** As {@link #ask}, for what will be asked again: the answer is UNSURE if the node is behind. */
  public void askIfRoom(
      NodeId to, boolean live, NamesQuestion question, Consumer<NamesAnswer> then) {
    Conversation conversation = conversation(to, live);
    if (conversation == null || conversation.isBehind()) {
      soon(() -> then.accept(NamesAnswer.Plain.UNSURE));
    } else {
      conversation.askCounted(question, then);
    }
  }

  /** As {@link #askIfRoom}, for one name of a {@link NamesQuestion.Find}. */
  public void find(NodeId replica, boolean live, String name, Consumer<NamesAnswer> then) {
    Conversation conversation = conversation(replica, live);
    if (conversation == null || conversation.isBehind()) {
      soon(() -> then.accept(NamesAnswer.Plain.UNSURE));
    } else {
      conversation.find(name, then);
    }
  }

  /**
   * As {@link #tell}, for a recovery that will tell it again: it is dropped if the node is behind.
   */
  public void tellIfRoom(NodeId to, NamesQuestion question) {
    Conversation conversation = conversation(to, false);
    if (conversation != null && !conversation.isBehind()) {
      conversation.tell(question);
    }
  }

  /**
   * The node has gone silent, so {@linkplain RpcRequest#transferable some} need not wait for it.
   */
  public void abandonRequests(NodeId to) {
    if (conversations.get(to) instanceof Conversations both) {
      both.live().abandonRequests();
      both.recovery().abandonRequests();
    }
  }

  /** Asks a node, and wants no answer. */
  public void tell(NodeId to, NamesQuestion question) {
    Conversation conversation = conversation(to, true);
    if (conversation != null) {
      conversation.tell(question);
    }
  }

  public void onBatch(NodeId from, NamesMessage.Batch batch) {
    conversationsWith(from).of(batch.live()).onBatch(batch);
  }

  public void onReceipt(NodeId from, NamesMessage.Receipt receipt) {
    conversationsWith(from).of(receipt.live()).onReceipt(receipt.number());
  }

  public void onPeerUp(NodeId peer) {
    conversations.put(
        peer,
        new Conversations(
            new Conversation(host, taskQueue, peer, true, respondent),
            new Conversation(host, taskQueue, peer, false, respondent)));
  }

  public void onPeerDown(NodeId peer) {
    Conversations ended = Objects.requireNonNull(conversations.remove(peer));
    ended.live().end();
    ended.recovery().end();
  }

  private @Nullable Conversation conversation(NodeId peer, boolean live) {
    return conversations.get(peer) instanceof Conversations both ? both.of(live) : null;
  }

  private Conversations conversationsWith(NodeId peer) {
    return Objects.requireNonNull(conversations.get(peer), "a message came without a stream");
  }
}
