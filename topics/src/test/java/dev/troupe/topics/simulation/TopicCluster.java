package dev.troupe.topics.simulation;

import static dev.troupe.cluster.simulation.Violation.check;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.log.Saved;
import dev.troupe.log.protocol.LogSettings;
import dev.troupe.log.simulation.SavingNode;
import dev.troupe.names.Placement;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.names.simulation.node.WholeNode;
import dev.troupe.process.Behavior;
import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;
import dev.troupe.topics.From;
import dev.troupe.topics.Key;
import dev.troupe.topics.Position;
import dev.troupe.topics.Publisher;
import dev.troupe.topics.Receipt;
import dev.troupe.topics.Retention;
import dev.troupe.topics.Subscribable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Simulated whole nodes with topics. Whatever a test does through it is also held to all the
 * promises, by {@link Publications} and {@link Reading}. A story reads like this:
 *
 * {@snippet :
 * var cluster = TopicCluster.start(1, 5, TopicCluster.AMPLE);
 * cluster.place(LOBBY, 1);
 * Subscriber ada = cluster.subscribe(2, LOBBY, From.now());
 * cluster.post(0, LOBBY, "hello");
 * cluster.move(LOBBY, 3);
 * cluster.post(0, LOBBY, "again");
 * cluster.awaitRest();
 * assertThat(ada.transcript()).containsExactly("Live", "hello", "again");
 * }
 *
 * <p>The methods that take the number of a machine are for stories, and let time pass.
 */
public final class TopicCluster {
  /** Nothing is evicted for lack of room, and nothing for a minute. */
  public static final Retention AMPLE = new Retention(Excuses.AMPLE_BYTES, Duration.ofSeconds(60));

  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(50);
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  final Retention retention;
  final Excuses excuses;
  final Archive archive;
  final SimulatedCluster nodes;

  /** That of the cluster, for nodes that start from now on. A restore changes it. */
  String name = "simulated";

  /** For the starts from now on. */
  Consumer<WholeNode> installLogs =
      whole -> SavingNode.install(simulation(), whole, new LogSettings(3, Long.MAX_VALUE, name));

  private final Simulation simulation;
  private final Map<TopicName, Publications> topics = new LinkedHashMap<>();
  private final Map<TopicName, Integer> entityStarts = new HashMap<>();
  private final List<Subscriber> subscribers = new ArrayList<>();
  private final List<Forwarder> forwarders = new ArrayList<>();
  private final Map<NodeId, SimulatedNode> forwardersNodes = new HashMap<>();

  TopicCluster(Simulation simulation, Duration repairAfter, Retention retention) {
    this(simulation, repairAfter, retention, false);
  }

  TopicCluster(
      Simulation simulation, Duration repairAfter, Retention retention, boolean isDurable) {
    archive = new Archive(this, simulation);
    this.simulation = simulation;
    this.retention = retention;
    excuses = new Excuses(simulation, retention, isDurable);
    nodes =
        new SimulatedCluster(
            simulation,
            repairAfter,
            whole -> {
              SimulatedNode node = whole.simulated();
              excuses.onRestart();
              if (isDurable) {
                installLogs.accept(whole);
              }
              node.attach(new TopicsNode(this, whole));
              node.attach(new Author(simulation, node));
            });
    simulation.after(BETWEEN_LOOKS, this::look);
  }

  /** Starts a cluster for a story, and waits until it is ready. */
  public static TopicCluster start(long seed, int nodes, Retention retention) {
    return start(seed, nodes, retention, false);
  }

  /** The same with durable topics, which keep all on disk. {@code retention} is for the memory. */
  public static TopicCluster startDurable(long seed, int nodes, Retention retention) {
    return start(seed, nodes, retention, true);
  }

  private static TopicCluster start(long seed, int nodes, Retention retention, boolean isDurable) {
    var simulation = new Simulation(seed);
    var cluster = new TopicCluster(simulation, Duration.ofMinutes(10), retention, isDurable);
    simulation.start(cluster.nodes, nodes);
    cluster.nodes.awaitReady();
    return cluster;
  }

  /** For the network, and for letting time pass. */
  public Simulation simulation() {
    return simulation;
  }

  /** The machine {@code n<index>}. */
  public Machine machine(int index) {
    return simulation.machine(index);
  }

  /** A topic as that machine's node sees it. */
  public Subscribable<Post> topic(int machine, TopicName topic) {
    return TopicsNode.of(machine(machine).node()).topic(topic);
  }

  /** Lets time pass until the future is done, and returns what its {@code join} does. */
  public <T> T await(CompletableFuture<T> future) {
    return nodes.await(future);
  }

  /** Makes a machine the owner of a topic that has none, and starts the entity there. */
  public void place(TopicName topic, int machine) {
    await(TopicsNode.of(machine(machine).node()).kept(topic).start(Placement.NEAR_CALLER));
  }

  /** Hands a topic to another machine, and waits until it has left. */
  public void move(TopicName topic, int machine) {
    check(await(startMove(topic, machine)), "%s did not move", topic);
  }

  /** Asks for that, and does not wait. */
  public CompletableFuture<Boolean> startMove(TopicName topic, int machine) {
    return TopicsNode.of(machine(machine).node()).kept(topic).moveTo(machine(machine).name());
  }

  /** Drains a machine, restarts it at once, and waits until the cluster is whole. */
  public void drainAndRestart(int machine) {
    await(nodes.node(machine).drain());
    machine(machine).kill();
    machine(machine).start();
    nodes.awaitReady();
  }

  /** Publishes messages one after the other, and returns the position of the last. */
  public Position post(int machine, TopicName topic, String... texts) {
    CompletableFuture<Receipt> last = new CompletableFuture<>();
    for (String text : texts) {
      last = submit(machine(machine).node(), topic, null, text);
    }
    if (await(last) instanceof Receipt.Accepted accepted) {
      return accepted.position();
    }
    throw new AssertionError("the post was not accepted: " + last.join());
  }

  /** Asks for one message to be published, and waits for the receipt. */
  public Receipt post(int machine, TopicName topic, Key key, String text) {
    return await(submit(machine(machine).node(), topic, key, text));
  }

  /** Subscribes a new process, and waits until it is live. */
  public DirectSubscriber subscribe(int machine, TopicName topic, From from) {
    return awaitLive(addSubscriber(machine(machine).node(), topic, from, Duration.ZERO));
  }

  /** Starts a process that forwards a topic's feed. */
  public Forwarder forward(int machine, TopicName topic) {
    return addForwarder(machine(machine).node(), topic);
  }

  /** Starts a process that reads through any of the topic's forwarders. Waits until it is live. */
  public ForwardedReader read(int machine, TopicName topic, From from) {
    return awaitLive(addReader(machine(machine).node(), topic, from));
  }

  /** Has a topic's entity throw. */
  public void crashEntity(SimulatedNode from, TopicName topic) {
    from.execute(() -> TopicsNode.of(from).entityTopic(topic).entity().offer(new Room.Crash()));
  }

  /** How often a topic's entity has been started, on any node. */
  public int entityStarts(TopicName topic) {
    return entityStarts.getOrDefault(topic, 0);
  }

  /** Lets time pass until all requests are answered, and all subscribers are live at the head. */
  public void awaitRest() {
    simulation.runUntilPasses(PATIENCE, this::checkAtRest);
  }

  void checkAtRest() {
    topics
        .values()
        .forEach(topic -> check(!topic.awaitsReceipts(), "%s owes receipts", topic.name));
    subscribers().forEach(subscriber -> subscriber.reading.checkAtRest());
  }

  /** The start of a node on which a forwarder runs, or ran. */
  SimulatedNode nodeOf(Pid<Forwarder.Request> forwarder) {
    return Objects.requireNonNull(forwardersNodes.get(forwarder.node()));
  }

  void checkNothingIsLeft() {
    simulation.nodes().forEach(node -> TopicsNode.of(node).checkNothingIsLeft());
  }

  CompletableFuture<Receipt> submit(
      SimulatedNode node, TopicName topic, @Nullable Key key, String text) {
    return node.part(Author.class).post(publications(topic), key, text);
  }

  /** Has the entity publish a message as its own. */
  void announce(SimulatedNode node, TopicName topic, String text) {
    node.execute(
        () -> {
          Attempt attempt = publications(topic).begin(node, node, null, text);
          publications(topic).expectNoReceipt(attempt);
          TopicsNode.of(node).entityTopic(topic).entity().offer(new Room.Announce(attempt.post));
        });
  }

  /** Asks for the head, and checks the answer. */
  CompletableFuture<Position> head(SimulatedNode node, TopicName name) {
    Publications topic = publications(name);
    Position handled = topic.newestHandledOn(node);
    CompletableFuture<Position> head = TopicsNode.of(node).topic(name).head();
    return head.thenApply(
        position -> {
          simulation.guard(
              () -> {
                topic.onPositionGiven(position);
                check(
                    handled == null
                        || handled.epoch() != position.epoch()
                        || handled.offset() <= position.offset(),
                    "the head of %s on %s is %s, though %s had reached it",
                    name,
                    node,
                    position,
                    handled);
              });
          return position;
        });
  }

  DirectSubscriber addSubscriber(
      SimulatedNode node, TopicName topic, From from, Duration perEvent) {
    var subscriber = new DirectSubscriber(this, topic, node, from, perEvent);
    subscribers.add(subscriber);
    return subscriber;
  }

  ForwardedReader addReader(SimulatedNode node, TopicName topic, From from) {
    var reader = new ForwardedReader(this, topic, node, from);
    subscribers.add(reader);
    return reader;
  }

  Forwarder addForwarder(SimulatedNode node, TopicName topic) {
    return addForwarder(node, topic, false);
  }

  Forwarder addForwarder(SimulatedNode node, TopicName topic, boolean lends) {
    forwardersNodes.put(node.id(), node);
    forwarders.add(new Forwarder(topic, node, lends));
    return forwarders.getLast();
  }

  /** Those that have not gone. */
  List<Subscriber> subscribers() {
    subscribers.removeIf(Subscriber::isGone);
    return List.copyOf(subscribers);
  }

  /** Those of a topic that have not gone. */
  List<Forwarder> forwarders(TopicName topic) {
    forwarders.removeIf(Forwarder::isGone);
    return forwarders.stream().filter(forwarder -> forwarder.topic.equals(topic)).toList();
  }

  Publications publications(TopicName topic) {
    return topics.computeIfAbsent(topic, _ -> new Publications(simulation, excuses, topic));
  }

  Behavior<Room.Request> newRoom(
      SimulatedNode node, TopicName topic, Publisher<Post> publisher, @Nullable Saved<Long> count) {
    entityStarts.merge(topic, 1, Integer::sum);
    return excuses.isDurable
        ? new DurableRoom(simulation, publications(topic), publisher, count)
        : new Room(simulation, node, publications(topic), publisher);
  }

  private <S extends Subscriber> S awaitLive(S subscriber) {
    simulation.runUntil(PATIENCE, subscriber::isLive);
    return subscriber;
  }

  private void look() {
    simulation.after(BETWEEN_LOOKS, this::look);
    excuses.look();
    topics.values().forEach(Publications::look);
    for (Subscriber subscriber : subscribers()) {
      if (subscriber.isPrompt()) {
        subscriber.reading.look();
      }
    }
  }
}
