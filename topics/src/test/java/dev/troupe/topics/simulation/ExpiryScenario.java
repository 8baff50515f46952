package dev.troupe.topics.simulation;

import static dev.troupe.cluster.simulation.Violation.check;
import static java.time.Duration.ofDays;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;

import dev.troupe.cluster.simulation.Fault;
import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Scenario;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.SimulatedProcesses;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.view.View;
import dev.troupe.log.Saved;
import dev.troupe.log.protocol.HolderProtocol;
import dev.troupe.log.simulation.DiskFaults;
import dev.troupe.log.simulation.LogDisk;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.topics.Durability;
import dev.troupe.topics.EntityTopic;
import dev.troupe.topics.EntityTopics;
import dev.troupe.topics.Event;
import dev.troupe.topics.Position;
import dev.troupe.topics.Publisher;
import dev.troupe.topics.Receipt;
import dev.troupe.topics.Reviser;
import dev.troupe.topics.Ticket;
import dev.troupe.topics.TopicLimits;
import dev.troupe.topics.simulation.ExpiringTopic.Post;
import dev.troupe.topics.simulation.ExpiringTopic.Text;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Entities publish and save together, edit and withdraw, and raise and lower their topics' limits.
 * Meanwhile one or two nodes are away for longer than a post lasts, and a deploy raises the kind's
 * age. Every read must fit its {@link ExpiringTopic}, and in the end every home must have each post
 * that never expired.
 */
public final class ExpiryScenario implements Scenario {
  private static final String KIND = "expiring";
  private static final int TOPICS = 16;
  private static final Duration BRIEF = ofSeconds(10);
  private static final Duration LASTING = ofDays(1);
  private static final long A_FEW_POSTS = 1024;

  /** What an entity is asked to do. */
  public enum Deed {
    POST,
    EDIT,
    WITHDRAW,
    KEEP_BRIEFLY,
    KEEP_A_FEW,
    KEEP_LONG,
    KEEP_AS_THE_KIND
  }

  /** A request to an entity. {@code post} and {@code offset} are of the post that it is about. */
  public record Order(Deed deed, long id, long post, long offset, Ticket ticket) {}

  private record Declared(EntityTopics<Order, String> kind) {}

  private final Simulation simulation;
  private final TopicCluster cluster;
  private final DiskFaults disks;
  private final boolean hasAllFaults;
  private final boolean hasRestores;
  private final List<ExpiringTopic> topics = new ArrayList<>();

  /** By the ids of their orders. */
  private final Map<Long, Long> numbers = new HashMap<>();

  private final Set<ExpiringTopic> unread = new LinkedHashSet<>();
  private final List<Runnable> returns = new ArrayList<>();

  /** Those that have been started with the higher age. */
  private final Set<Machine> deployed = new LinkedHashSet<>();

  private Duration statedAge = BRIEF;
  private Duration kindsAge = BRIEF;
  private long lastId;
  private long lastNumber;
  private long nextLook;
  private boolean healed;
  private List<String> lacking = List.of();

  /** For one simulation. In two of three, only its own faults keep nodes away. */
  public ExpiryScenario(Simulation simulation) {
    this(simulation, false);
  }

  /** The same, and now and then all logs go back to a backup, under a new name of the cluster. */
  public static ExpiryScenario withRestores(Simulation simulation) {
    return new ExpiryScenario(simulation, true);
  }

  private ExpiryScenario(Simulation simulation, boolean hasRestores) {
    this.simulation = simulation;
    this.hasRestores = hasRestores;
    hasAllFaults = !hasRestores && simulation.random().nextInt(3) == 0;
    disks = new DiskFaults(simulation).losingOneAtATime();
    Duration repairAfter = ofSeconds(hasRestores ? 600 : simulation.pick(List.of(20, 600, 600)));
    cluster = new TopicCluster(simulation, repairAfter, TopicCluster.AMPLE, true);
    cluster.nodes.losesDisksOnlyIf(disks::mayLose);
    for (int id = 0; id < TOPICS; id++) {
      topics.add(new ExpiringTopic(simulation, "" + id, () -> kindsAge));
    }
  }

  @Override
  public void boot(SimulatedNode node) {
    disks.onBoot(node);
    cluster.nodes.boot(node);
    if (statedAge.equals(LASTING)) {
      deployed.add(node.machine());
    }
    node.part(SimulatedProcesses.class).remote().codec().register(Order.class);
    node.attach(
        new Declared(
            TopicsNode.of(node)
                .service
                .durableTopics(
                    KIND,
                    String.class,
                    Long.class,
                    0L,
                    Entity::new,
                    KeepAliveOptions.DEFAULT,
                    Durability.DEFAULT.withAge(statedAge))));
  }

  @Override
  public void startLoad() {
    cluster.nodes.startLoad();
    simulation.every(ofMillis(simulation.pick(List.of(100, 400))), this::act);
    simulation.after(ofSeconds(simulation.random().nextInt(5, 20)), this::sendAway);
    simulation.after(ofSeconds(simulation.random().nextInt(30, 150)), this::deploy);
    simulation.every(ofMillis(100), this::noteRaise);
    if (hasRestores) {
      simulation.after(ofSeconds(simulation.random().nextInt(15, 50)), this::backUp);
    }
  }

  private void act() {
    if (healed || simulation.nodes().isEmpty()) {
      return;
    }
    ExpiringTopic topic = simulation.pick(topics);
    SimulatedNode node = simulation.pick(simulation.nodes());
    int draw = simulation.random().nextInt(20);
    if (draw < 6 || topic.posts.isEmpty()) {
      post(node, topic);
    } else if (draw < 10) {
      int back = simulation.random().nextInt(Math.min(6, topic.posts.size()));
      revise(node, topic, topic.posts.get(topic.posts.size() - 1 - back), draw < 8);
    } else if (draw < 13) {
      keep(node, topic);
    } else if (draw < 16) {
      scan(node, topic, draw == 15, () -> {});
    } else {
      var judge = topic.beginRead("the history from " + node, false);
      request(
          node,
          topic,
          it -> historyBefore(it, null, new ArrayList<>()),
          events -> {
            simulation.count("histories");
            judge.accept(events);
          });
    }
  }

  private void post(SimulatedNode node, ExpiringTopic topic) {
    long id = ++lastId;
    long sentAt = simulation.now();
    request(
        node,
        topic,
        it -> it.submit(null, ticket -> new Order(Deed.POST, id, id, 0, ticket)),
        receipt -> {
          if (receipt instanceof Receipt.Accepted accepted) {
            simulation.count("posts");
            topic.posts.add(new Post(id, accepted.position().offset(), sentAt));
          }
        });
  }

  private void revise(SimulatedNode node, ExpiringTopic topic, Post post, boolean edits) {
    if (edits) {
      ask(node, topic, Deed.EDIT, post, post::onEdited);
    } else {
      post.onWithdrawing();
      ask(node, topic, Deed.WITHDRAW, post, _ -> post.onErased());
    }
  }

  private void keep(SimulatedNode node, ExpiringTopic topic) {
    Deed deed =
        simulation.pick(
            List.of(
                Deed.KEEP_LONG,
                Deed.KEEP_LONG,
                Deed.KEEP_LONG,
                Deed.KEEP_BRIEFLY,
                Deed.KEEP_AS_THE_KIND,
                Deed.KEEP_AS_THE_KIND,
                Deed.KEEP_A_FEW));
    ask(node, topic, deed, topic.posts.getFirst(), topic::onLimitAccepted);
  }

  /** {@code onDone} gets the number that the entity has given it. */
  private void ask(
      SimulatedNode node, ExpiringTopic topic, Deed deed, Post post, LongConsumer onDone) {
    long id = ++lastId;
    request(
        node,
        topic,
        it -> it.submit(null, ticket -> new Order(deed, id, post.id, post.offset, ticket)),
        receipt -> {
          boolean isGone = deed == Deed.WITHDRAW && receipt.equals(Reviser.GONE);
          if (isGone || receipt instanceof Receipt.Accepted) {
            simulation.count(deed + (isGone ? " of what was gone" : " accepted"));
            onDone.accept(Objects.requireNonNull(numbers.get(id)));
          }
        });
  }

  private void scan(SimulatedNode node, ExpiringTopic topic, boolean erases, Runnable then) {
    var judge = topic.beginRead("the scan from " + node, erases);
    request(
        node,
        topic,
        it -> scanAll(it, 0, new ArrayList<>()),
        events -> {
          simulation.count("scans");
          judge.accept(events);
          then.run();
        });
  }

  private static CompletableFuture<List<Event.Published<String>>> scanAll(
      EntityTopic<Order, String> topic, long after, List<Event.Published<String>> found) {
    return topic
        .scan(after, 1 << 20)
        .thenCompose(
            page -> {
              found.addAll(page.messages());
              return page.more()
                  ? scanAll(topic, found.getLast().position().offset(), found)
                  : CompletableFuture.completedFuture(found);
            });
  }

  private CompletableFuture<List<Event.Published<String>>> historyBefore(
      EntityTopic<Order, String> topic,
      @Nullable Position before,
      List<Event.Published<String>> found) {
    return topic
        .history(before, 1000, null)
        .thenCompose(
            page -> {
              found.addAll(0, page.messages());
              simulation.guard(() -> check(!page.lost(), "a page below %s says lost", before));
              return page.more()
                  ? historyBefore(topic, found.getFirst().position(), found)
                  : CompletableFuture.completedFuture(found);
            });
  }

  /** A request that fails is not judged. */
  private <T> void request(
      SimulatedNode node,
      ExpiringTopic topic,
      Function<EntityTopic<Order, String>, CompletableFuture<T>> send,
      Consumer<T> then) {
    node.execute(
        () -> {
          var _ =
              send.apply(node.part(Declared.class).kind().get(topic.id))
                  .thenAccept(answer -> simulation.guard(() -> then.accept(answer)));
        });
  }

  /** One or two nodes, until what was posted before has expired on the others. */
  private void sendAway() {
    if (healed) {
      return;
    }
    Duration duration = ofSeconds(simulation.random().nextInt(8, 30));
    List<SimulatedNode> nodes = simulation.shuffled(simulation.nodes());
    int count = nodes.size() < 5 ? 1 : simulation.random().nextInt(1, 3);
    nodes.stream().limit(count).forEach(node -> sendAway(node, duration));
    simulation.after(duration, this::bringBack);
    simulation.after(duration.plusSeconds(simulation.random().nextInt(2, 15)), this::sendAway);
  }

  private void sendAway(SimulatedNode node, Duration duration) {
    Machine machine = node.machine();
    simulation.count("nodes sent away");
    switch (simulation.random().nextInt(hasAllFaults ? 2 : 3)) {
      case 0 -> returns.add(simulation.network().isolate(machine)::heal);
      case 1 -> {
        node.holdUp(HolderProtocol.NAME, duration.plusSeconds(simulation.random().nextInt(3)));
        node.pause(duration);
      }
      default -> {
        machine.crash();
        returns.add(() -> startIfStopped(machine));
      }
    }
  }

  private void bringBack() {
    returns.forEach(Runnable::run);
    returns.clear();
  }

  private static void startIfStopped(Machine machine) {
    if (!machine.isRunning() && !machine.isRetired()) {
      machine.start();
    }
  }

  /** Snapshots of one moment, whoever is away then. */
  private void backUp() {
    List<Runnable> back = new ArrayList<>();
    topics.forEach(topic -> back.add(topic.backUp()));
    simulation.machines().forEach(machine -> back.add(LogDisk.backUp(machine)));
    simulation.after(ofSeconds(simulation.random().nextInt(0, 25)), () -> restore(back));
  }

  private void restore(List<Runnable> back) {
    if (healed) {
      return;
    }
    simulation.count("restores");
    simulation.machines().stream().filter(Machine::isRunning).forEach(Machine::crash);
    back.forEach(Runnable::run);
    cluster.name += " again";
    simulation.machines().forEach(ExpiryScenario::startIfStopped);
    simulation.after(ofSeconds(simulation.random().nextInt(20, 60)), this::backUp);
  }

  private void deploy() {
    statedAge = LASTING;
    if (!healed && !hasAllFaults && !simulation.nodes().isEmpty()) {
      Machine first = simulation.pick(simulation.nodes()).machine();
      first.crash();
      first.start();
    }
  }

  /** A raise holds once most members have its view, and until all that ask for it are retired. */
  private void noteRaise() {
    if (deployed.stream().allMatch(Machine::isRetired)) {
      kindsAge = BRIEF;
      return;
    }
    List<View> raised =
        simulation.nodes().stream()
            .flatMap(node -> node.view().stream())
            .filter(ExpiryScenario::hasRaise)
            .toList();
    if (!kindsAge.equals(LASTING)
        && !raised.isEmpty()
        && raised.stream().allMatch(view -> 2 * raised.size() > view.members().size())) {
      simulation.count("raises of the kind's age");
      topics.forEach(ExpiringTopic::noteExpiry);
      kindsAge = LASTING;
    }
  }

  private static boolean hasRaise(View view) {
    return view.logs().limits().values().stream()
        .anyMatch(it -> it.getOrDefault("milliseconds of " + KIND + "/", 0L) == LASTING.toMillis());
  }

  @Override
  public void onHealed() {
    healed = true;
    bringBack();
    unread.addAll(topics);
    disks.onHealed();
    cluster.nodes.onHealed();
  }

  @Override
  public void checkProgress() {
    cluster.nodes.checkProgress();
    if (simulation.now() >= nextLook) { // To read all disks takes long.
      nextLook = simulation.now() + ofSeconds(3).toNanos();
      for (ExpiringTopic topic : List.copyOf(unread)) {
        scan(simulation.pick(simulation.nodes()), topic, false, () -> unread.remove(topic));
      }
      lacking = lackingCopies();
    }
    check(lacking.isEmpty(), "copies are lacking: %s", lacking);
    check(unread.isEmpty(), "%d topics cannot be read", unread.size());
  }

  private List<String> lackingCopies() {
    List<String> found = new ArrayList<>();
    View view = simulation.nodes().getFirst().view().orElseThrow();
    Map<String, String> onDisks = new HashMap<>();
    for (ExpiringTopic topic : topics) {
      for (String home : view.group(view.shardOf(KIND + "/" + topic.id)).homes()) {
        String all =
            onDisks.computeIfAbsent(home, it -> RevisedCluster.onDisk(simulation.machine(it)));
        for (Post post : topic.owed(topic.posts)) {
          if (!all.contains(Text.beginningOf(post.id))) {
            found.add("post %d of %s on %s".formatted(post.id, topic.id, home));
          }
        }
      }
    }
    return found;
  }

  @Override
  public Duration patience() {
    return cluster.nodes.patience().plusSeconds(30);
  }

  @Override
  public Set<Fault> faults() {
    return hasAllFaults ? cluster.nodes.faults() : EnumSet.of(Fault.RESET, Fault.SLOW_DISK);
  }

  @Override
  public void onCrash(SimulatedNode node) {
    cluster.nodes.onCrash(node);
  }

  @Override
  public void checkSafety() {
    cluster.nodes.checkSafety();
  }

  @Override
  public boolean mayLoseDisk(Machine machine) {
    return cluster.nodes.mayLoseDisk(machine);
  }

  @Override
  public void drain(SimulatedNode node) {
    cluster.nodes.drain(node);
  }

  private final class Entity implements Behavior<Order> {
    private final Saved<Long> count;
    private final Publisher<String> topic;
    private @Nullable Reviser<String> reviser;

    Entity(Saved<Long> count, Publisher<String> topic) {
      this.count = count;
      this.topic = topic;
    }

    @Override
    public void onMessage(Context<Order> self, Order order) {
      reviser = reviser != null ? reviser : topic.reviser(self, "");
      long number = ++lastNumber;
      numbers.put(order.id(), number);
      Ticket ticket = order.ticket();
      switch (order.deed()) {
        case POST -> {
          topic.publish(new Text(order.post(), 0, count.get() + 1).written(), ticket);
          var _ = count.save(count.get() + 1);
        }
        case EDIT ->
            reviser.replace(order.offset(), new Text(order.post(), number, 0).written(), ticket);
        case WITHDRAW -> reviser.withdraw(List.of(order.offset()), ticket);
        case KEEP_BRIEFLY -> keep(number, () -> BRIEF, new TopicLimits(BRIEF, null), ticket);
        case KEEP_LONG -> keep(number, () -> LASTING, new TopicLimits(LASTING, null), ticket);
        case KEEP_AS_THE_KIND -> keep(number, () -> kindsAge, TopicLimits.NONE, ticket);
        case KEEP_A_FEW ->
            keep(number, () -> Duration.ZERO, new TopicLimits(LASTING, A_FEW_POSTS), ticket);
      }
    }

    private void keep(long number, Supplier<Duration> least, TopicLimits limits, Ticket ticket) {
      topics.get(Integer.parseInt(topic.id())).onLimitHandled(number, least);
      Objects.requireNonNull(reviser).keep(limits, ticket);
    }
  }
}
