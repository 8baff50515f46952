package dev.troupe.node.admin;

import dev.troupe.cluster.protocol.Hosts;
import dev.troupe.cluster.view.Loss;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import dev.troupe.node.inspect.ClusterSurvey;
import dev.troupe.node.inspect.InspectedNode;
import dev.troupe.node.inspect.Inspection;
import dev.troupe.node.inspect.Painter;
import dev.troupe.node.inspect.ProcessCensus;
import dev.troupe.node.inspect.ProcessTree;
import dev.troupe.node.inspect.Refusal;
import dev.troupe.node.inspect.Revival;
import dev.troupe.node.inspect.Risk;
import dev.troupe.node.inspect.Status;
import dev.troupe.node.inspect.StoredList;
import dev.troupe.node.inspect.Top;
import dev.troupe.node.inspect.Value;
import dev.troupe.node.inspect.Vitals;
import dev.troupe.node.inspect.Whereabouts;
import dev.troupe.node.picture.Portrait;
import dev.troupe.node.time.NodeTiming;
import dev.troupe.process.Bytes;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries out operators' requests, from this node's endpoint or through another node. */
public final class Commands implements AutoCloseable {
  /** Those that change something. */
  static final Set<String> ORDERS =
      Set.of(
          "drain",
          "down",
          "confirm",
          "accept-loss",
          "accept-loss-here",
          "found",
          "revive",
          "revive-here",
          "saved-set",
          "saved-clear",
          "reload-here",
          "export",
          "finalize",
          "finalize-here",
          "moved",
          "moved-here",
          "recovered",
          "recovered-here");

  private static final Logger LOG = LoggerFactory.getLogger(Commands.class);
  private static final Duration FOR_EVERYONE = Duration.ofSeconds(3);
  private static final Duration FOR_A_CENSUS = Duration.ofSeconds(20);
  private static final Duration FOR_RETURNED_LOGS = Duration.ofSeconds(15);
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(100);
  private static final int MOST_AT_ONCE = 16;

  private final InspectedNode subject;
  private final Supplier<CompletableFuture<Void>> retirement;
  private final IntFunction<CompletableFuture<Void>> founding;
  private final ProcessCensus census;
  private final StoredCommands stored;
  private final AdminRelay relay;
  private final ValueReads valueReads = new ValueReads(Runtime.getRuntime().maxMemory());
  private final Threads threads = new Threads(MOST_AT_ONCE, "troupe-admin-relay");

  /**
   * Installs the protocol.
   *
   * @param retirement has the node leave, and stop a little after the result has completed
   * @param founding has it found a cluster of so many nodes, and completes once it is a member
   */
  public Commands(
      InspectedNode subject,
      Hosts hosts,
      Supplier<CompletableFuture<Void>> retirement,
      IntFunction<CompletableFuture<Void>> founding) {
    this.subject = subject;
    this.retirement = retirement;
    this.founding = founding;
    census = new ProcessCensus(subject.engine());
    stored = new StoredCommands(subject, this::tellAll);
    relay =
        hosts.install(
            AdminRelay.NAME, AdminRelay.Message.class, host -> new AdminRelay(host, this::serve));
  }

  @Override
  public void close() {
    threads.close();
  }

  /** Blocks. A request is for the node of its {@code pid} or its {@code node}, or else for this. */
  AdminReply run(AdminRequest request) {
    String node =
        request
            .optional("pid")
            .map(pid -> PidText.parse(pid).node())
            .or(() -> request.optional("node"))
            .orElse(subject.name());
    if (node.equals(subject.name())) {
      return reply(request);
    }
    Member member =
        ClusterSurvey.nodesKnownTo(subject).stream()
            .filter(each -> each.name().equals(node))
            .findAny()
            .orElseThrow(() -> Refusal.unknown("There is no node '" + node + "'. See 'status'"));
    Duration wait =
        ORDERS.contains(request.command())
            ? NodeTiming.ORDER.plus(NodeTiming.QUESTION)
            : NodeTiming.QUESTION;
    return relay.ask(member.id(), request, wait).join();
  }

  private void serve(AdminRequest request, Consumer<AdminReply> then) {
    try {
      threads
          .of(request.command())
          .execute(() -> then.accept(AdminReply.attempt(() -> reply(request))));
    } catch (RejectedExecutionException _) {
      then.accept(
          AdminReply.error(503, subject.name() + " is busy with other requests. Try again"));
    }
  }

  private AdminReply reply(AdminRequest request) {
    Supplier<AdminReply> work = () -> AdminReply.json(answer(request));
    return ValueReads.COMMANDS.contains(request.command()) ? valueReads.inTurn(work) : work.get();
  }

  private Object answer(AdminRequest request) {
    return switch (request.command()) {
      case "vitals" -> Vitals.of(subject);
      case "status" -> survey().status();
      case "portrait" -> Painter.paint(subject).join();
      case "picture" -> Map.of("nodes", portraits());
      case "top" -> top(request.optional("by").orElse("mailbox"), request.limit());
      case "top-of-all" -> topOfAll(request);
      case "tree" ->
          ProcessTree.of(
              census,
              request.optional("pid").isEmpty()
                  ? OptionalLong.empty()
                  : OptionalLong.of(number(request)));
      case "inspect" -> Inspection.of(census, number(request));
      case "whereis" -> Whereabouts.of(subject, request.required("name"));
      case "get" -> Value.of(subject, request.required("key"), request.limit());
      case "kinds" -> StoredList.Kinds.of(subject);
      case "list" -> stored.list(request);
      case "saved" -> stored.get(request);
      case "saved-set" -> stored.set(request);
      case "saved-clear" -> stored.replace(request, Bytes.EMPTY);
      case "reload-here" -> stored.reloadHere(request);
      case "export" -> stored.export(request);
      case "finalize" -> finalizeUpgrade();
      case "finalize-here" -> {
        subject.membership().finalizeUpgrade();
        yield true;
      }
      case "loose-ends" -> survey().looseEnds();
      case "moved" -> tellAll(AdminRequest.of("moved-here"));
      case "moved-here" -> confirmMoved();
      case "recovered" -> tellAll(AdminRequest.of("recovered-here"));
      case "recovered-here" -> subject.restoration().end();
      case "risk" -> risk(request);
      case "revive" -> revive(request.required("name"));
      case "revive-here" -> reviveHere(request.required("name"));
      case "down" -> down(request);
      case "confirm" -> confirm();
      case "accept-loss" -> acceptLoss();
      case "accept-loss-here" -> {
        subject.log().acceptLostRecords();
        yield true;
      }
      case "found" -> found(request.required("nodes"));
      case "drain" -> drain(request.required("node"));
      default -> throw Refusal.unknown("There is no command '" + request.command() + "'");
    };
  }

  private Object top(String by, int limit) {
    return switch (by) {
      case "mailbox" -> Top.byMailbox(census, limit);
      case "messages" -> Top.byMessages(census, limit);
      case "restarts" -> Top.byRestarts(census, limit);
      case "busy" -> Top.byTimeInAHandler(census, limit);
      default ->
          throw Refusal.invalid("Sort by mailbox, messages, busy or restarts, not '" + by + "'");
    };
  }

  private Object topOfAll(AdminRequest request) {
    Collection<Member> nodes = ClusterSurvey.nodesKnownTo(subject);
    List<String> names = nodes.stream().map(Member::name).toList();
    var each = new AdminRequest("top", request.arguments());
    return request.optional("by").filter("restarts"::equals).isPresent()
        ? Top.Restarts.merge(
            subject.name(),
            names,
            askAll(nodes, each, Top.Restarts.class, FOR_A_CENSUS),
            request.limit())
        : Top.merge(
            subject.name(), names, askAll(nodes, each, Top.class, FOR_A_CENSUS), request.limit());
  }

  private Revival revive(String name) {
    Collection<Member> nodes = ClusterSurvey.nodesKnownTo(subject);
    var counts =
        askAll(nodes, new AdminRequest("revive-here", Map.of("name", name)), Integer.class);
    return new Revival(
        counts.values().stream().mapToInt(count -> count).sum(),
        nodes.stream().map(Member::name).filter(node -> !counts.containsKey(node)).toList());
  }

  /** Returns the nodes that have not carried it out. */
  private List<String> tellAll(AdminRequest order) {
    Collection<Member> nodes = ClusterSurvey.nodesKnownTo(subject);
    Set<String> done = askAll(nodes, order, Boolean.class).keySet();
    return nodes.stream().map(Member::name).filter(node -> !done.contains(node)).toList();
  }

  private int reviveHere(String name) {
    String[] parts = name.split("/", 2);
    int count = subject.names().revive(parts[0], parts.length == 2 ? parts[1] : null);
    if (count > 0) {
      LOG.warn("An operator has revived {} of the kind '{}'", count, parts[0]);
    }
    return count;
  }

  private Object drain(String self) {
    if (!self.equals(subject.name())) {
      throw Refusal.invalid("The order for " + self + " has come to " + subject.name());
    }
    LOG.warn("An operator has told node {} to leave the cluster", self);
    Refusal.await(retirement.get(), NodeTiming.ORDER, self + " is still leaving. See 'status'");
    return Map.of("left", self);
  }

  private Object found(String nodes) {
    CompletableFuture<Void> admitted;
    try {
      admitted = founding.apply(Integer.parseInt(nodes));
    } catch (IllegalArgumentException mistake) {
      throw Refusal.invalid("Cannot found a cluster: " + mistake.getMessage());
    }
    LOG.warn(
        "An operator has told node {} to found a cluster, unless there is one", subject.name());
    Refusal.await(admitted, NodeTiming.ORDER, "It is still waiting for other nodes. See 'status'");
    return Map.of("member", subject.name());
  }

  private Object confirm() {
    LOG.warn("An operator has confirmed that no other node {} is running", subject.name());
    subject.membership().confirm();
    return Map.of("confirmed", subject.name());
  }

  /** It has nothing to do if the cluster speaks the version of all its nodes. */
  private Object finalizeUpgrade() {
    ClusterSurvey survey = survey();
    Status status = survey.status();
    if (status.view() == 0) {
      throw Refusal.unavailable("It has no view yet");
    }
    if (survey.notUpgraded().isEmpty()) {
      LOG.warn("An operator has finalized the upgrade from version {}", status.version());
      tellAll(AdminRequest.of("finalize-here"));
      long deadline = System.nanoTime() + NodeTiming.QUESTION.toNanos();
      while (subject.cluster().view().orElseThrow().version() == status.version()) {
        if (System.nanoTime() - deadline > 0) {
          throw Refusal.unavailable(
              "Not every member has agreed in time. See 'status', and try again");
        }
        LockSupport.parkNanos(BETWEEN_LOOKS.toNanos());
      }
    } else if (status.members().stream()
        .anyMatch(
            it ->
                !(it.vitals() instanceof Vitals vitals)
                    || vitals.newestVersion() > status.version())) {
      throw Refusal.unavailable(
          survey.notUpgraded() + " do not answer, or run the earlier release. Nothing was done");
    }
    return Map.of("version", subject.cluster().view().orElseThrow().version());
  }

  private boolean confirmMoved() {
    LOG.warn(
        "An operator has confirmed that {} runs on its very disk, and nowhere else",
        subject.name());
    subject.membership().confirmMoved();
    return true;
  }

  /** What a disk that has come back had yet to return would be lost with the rest. */
  private ClusterSurvey surveyOnceReturned() {
    long deadline = System.nanoTime() + FOR_RETURNED_LOGS.toNanos();
    ClusterSurvey survey = survey();
    while (!survey.returning().isEmpty()) {
      if (System.nanoTime() - deadline > 0) {
        throw Refusal.unavailable(
            survey.returning() + " are still returning logs from their disks. Try again later");
      }
      LockSupport.parkNanos(BETWEEN_LOOKS.toNanos());
      survey = survey();
    }
    return survey;
  }

  private Object acceptLoss() {
    ClusterSurvey survey = surveyOnceReturned();
    boolean endsARestore = subject.restoration().isUnderWay() && survey.looseEnds().backupsSound();
    View view =
        subject.cluster().view().orElseThrow(() -> Refusal.unavailable("It has no view yet"));
    Loss loss = view.loss();
    List<Integer> logs = view.logs().unaccepted();
    List<String> records = survey.lostRecords();
    if (!records.isEmpty()) {
      LOG.warn("An operator has accepted the loss of the durable messages of {}", records);
      tellAll(AdminRequest.of("accept-loss-here"));
    } else if (loss.equals(Loss.NONE) && logs.isEmpty() && !view.horizon().awaitsAcceptance()) {
      throw Refusal.invalid("No loss is on record");
    }
    if (endsARestore) {
      LOG.warn("To finish a restore, an operator has given up what was written after the backup");
    } else {
      LOG.warn(
          "An operator has accepted the loss of writes to the shards {}, of the logs of {}, and of the disks of {}",
          loss.shards().keySet(),
          logs,
          view.horizon().givenUp());
    }
    subject.membership().acceptLoss(view.number());
    return Map.of("shards", loss.shards().keySet(), "homes", loss.homes(), "logs", logs);
  }

  private Risk risk(AdminRequest request) {
    return survey().riskOfDeclaring(List.of(request.required("nodes").split(",", -1)));
  }

  private Object down(AdminRequest request) {
    Risk risk = risk(request);
    if (request.optional("confirm").filter(request.required("nodes")::equals).isEmpty()) {
      throw Refusal.invalid(String.join(" ", risk.warnings()) + " Repeat the nodes in 'confirm'");
    }
    LOG.warn("An operator has declared {} gone for good", risk.nodes());
    var removals = risk.nodes().stream().map(subject.membership()::declareDown).toList();
    for (CompletableFuture<Void> removal : removals) {
      Refusal.await(
          removal, NodeTiming.ORDER, "They are declared, but not yet removed. See 'status'");
    }
    return Map.of("removed", risk.nodes());
  }

  private ClusterSurvey survey() {
    Collection<Member> nodes = ClusterSurvey.nodesKnownTo(subject);
    return new ClusterSurvey(
        subject, nodes, askAll(nodes, AdminRequest.of("vitals"), Vitals.class));
  }

  private List<Portrait> portraits() {
    Collection<Member> nodes = ClusterSurvey.nodesKnownTo(subject);
    Map<String, Portrait> answers = askAll(nodes, AdminRequest.of("portrait"), Portrait.class);
    return nodes.stream()
        .map(node -> answers.getOrDefault(node.name(), Painter.unreachable(node)))
        .toList();
  }

  /** The answers of those that give one in time, by name. */
  private <T> Map<String, T> askAll(Collection<Member> nodes, AdminRequest request, Class<T> type) {
    return askAll(nodes, request, type, FOR_EVERYONE);
  }

  private <T> Map<String, T> askAll(
      Collection<Member> nodes, AdminRequest request, Class<T> type, Duration patience) {
    var asked = new HashMap<String, CompletableFuture<AdminReply>>();
    for (Member node : nodes) {
      if (!node.name().equals(subject.name())) {
        asked.put(node.name(), relay.ask(node.id(), request, patience));
      }
    }
    var answers = new HashMap<String, T>();
    answers.put(subject.name(), type.cast(answer(request)));
    asked.forEach(
        (name, reply) -> {
          if (reply.join().status() == AdminReply.OK) {
            answers.put(name, reply.join().read(type));
          }
        });
    return answers;
  }

  private static long number(AdminRequest request) {
    return PidText.parse(request.required("pid")).number();
  }
}
