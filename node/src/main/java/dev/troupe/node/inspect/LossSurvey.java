package dev.troupe.node.inspect;

import dev.troupe.cluster.membership.MembershipStatus;
import dev.troupe.cluster.view.Loss;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import dev.troupe.process.NodeId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Judges which nodes and disks a cluster is missing, and says how to go on without them. */
final class LossSurvey {
  private static final int LOSSES_NAMED = 10;

  private final View view;
  private final MembershipStatus membership;
  private final Map<String, Vitals> answers;
  private final List<Member> answering;
  private final List<String> absent;
  private final Set<String> running;

  /** It blocks for a moment if a member is silent. */
  LossSurvey(
      View view,
      MembershipStatus membership,
      Collection<Member> nodes,
      Map<String, Vitals> answers) {
    this.view = view;
    this.membership = membership;
    this.answers = answers;
    answering = nodes.stream().filter(it -> answers.containsKey(it.name())).toList();
    List<Member> silent =
        membership.members().stream().filter(it -> !answers.containsKey(it.name())).toList();
    Set<String> answered = Doorbells.answered(silent);
    running = answered;
    absent = silent.stream().map(Member::name).filter(it -> !answered.contains(it)).toList();
  }

  LooseEnds looseEnds() {
    boolean isSettling =
        membership.leader().isEmpty()
            || answers.values().stream()
                .anyMatch(
                    it ->
                        it.phase() == InspectedNode.Phase.STARTING
                            || it.catchingUp() + it.savedMerging() > 0);
    return new LooseEnds(
        answering.stream().collect(Collectors.toMap(Member::name, it -> it.id().toString())),
        absent,
        List.copyOf(running),
        unconfirmed(),
        newcomers(),
        membership.removed().stream().map(NodeId::toString).toList(),
        losses(),
        isRestoring(),
        isSoundRestore(),
        isSettling);
  }

  /** The one command that ends all waiting, or null if nothing waits for an operator. */
  @Nullable String advice() {
    boolean waitsForNodes = absent.size() > (membership.leader().isEmpty() ? 0 : 1);
    boolean asksForWord =
        answers.values().stream()
            .map(Vitals::waitingFor)
            .anyMatch(it -> it != null && it.contains("troupe confirm"));
    if (!waitsForNodes && !asksForWord && membership.removed().isEmpty() && losses().isEmpty()) {
      return null;
    }
    String command =
        String.join(" ", Stream.concat(Stream.of("bin/troupe recover"), absent.stream()).toList());
    if (isSoundRestore()) {
      return "To finish the restore, run '" + command + "'";
    }
    return "Start every node that you can on its own disk. If the rest are gone for good, run '%s'%s"
        .formatted(
            command,
            asksForWord && !isRestoring()
                ? ". Add --moved if the very disks have moved to other machines"
                : "");
  }

  /** For those that a shard waits for, be they names or ids. */
  String adviceFor(List<?> awaited) {
    List<String> names = awaited.stream().map(Object::toString).toList();
    return names.stream().anyMatch(running::contains)
        ? "Some of them are running, so give none up"
        : "Start them on their disks, or run 'bin/troupe down %s' if those are gone for good"
            .formatted(String.join(" ", names));
  }

  List<String> problems() {
    var problems = new ArrayList<String>();
    if (!running.isEmpty()) {
      problems.add(
          running
              + " accept connections but do not answer, so they are not gone. Look for a pause, or in the log for another release or a refused certificate");
    }
    if (view.stoppedShards() > 0) {
      problems.add(view.stoppedShards() + " shards are stopped until you run 'bin/troupe recover'");
    }
    return problems;
  }

  List<String> warnings() {
    var warnings = new ArrayList<>(losses());
    List<String> lost = lostRecords();
    if (!lost.isEmpty()) {
      warnings.add(
          ("DURABLE POSTS ARE LOST, since no node has a sound copy: %s%s. Their topics go on, and"
                  + " readers get a gap. Check the disks, and then run 'bin/troupe accept-loss'")
              .formatted(
                  String.join(", ", lost.subList(0, Math.min(lost.size(), LOSSES_NAMED))),
                  lost.size() > LOSSES_NAMED ? ", and more that the nodes have logged" : ""));
    }
    if (!membership.removed().isEmpty()) {
      warnings.add(
          (isSoundRestore()
                  ? "The starts from before the restore have not handed over, which is as expected: %s"
                  : "These nodes were removed while silent, or replaced, and have not handed over: %s."
                      + " Any three of them"
                      + " may have the only copies of a write. Reconnect them, or start them on their"
                      + " disks. Up to two come off this list by themselves, once all members are there and"
                      + " none has just crashed. Until then agreed reads may not be byAllHomes")
              .formatted(membership.removed()));
    }
    return warnings;
  }

  List<String> lostRecords() {
    return answers.values().stream().flatMap(it -> it.lostRecords().stream()).distinct().toList();
  }

  List<String> returning() {
    return answers.entrySet().stream()
        .filter(it -> it.getValue().returningLogs())
        .map(Map.Entry::getKey)
        .toList();
  }

  private List<String> losses() {
    var losses = new ArrayList<String>();
    Loss loss = view.loss();
    if (!loss.equals(Loss.NONE)) {
      losses.add(
          ("%s had old, empty or damaged data folders at the same time, and %d shards had no other"
                  + " home: ACKNOWLEDGED WRITES MAY BE LOST. Keep their newer folders, if there are any."
                  + " Agreed reads of those shards fail until you run 'bin/troupe accept-loss'")
              .formatted(loss.homes(), loss.shards().size()));
    }
    if (!view.logs().unaccepted().isEmpty()) {
      losses.add(
          ("Most seats of %d shards had old, empty or damaged folders 'logs' at the same time, or"
                  + " were given up: SAVED STATE AND DURABLE POSTS MAY BE LOST. Keep their newer"
                  + " folders, if there are any. No saved entity or durable topic of those shards"
                  + " starts until you run 'bin/troupe accept-loss'")
              .formatted(view.logs().unaccepted().size()));
    }
    if (view.horizon().awaitsAcceptance()) {
      losses.add(
          ("%s were given up, and any three of them may have the only copies of a write. Start"
                  + " them on their disks if you can. Then, or if you cannot, run 'accept-loss'."
                  + " After that their disks are never merged; until then, removals leave rows behind")
              .formatted(view.horizon().givenUp()));
    }
    return losses.isEmpty() || !isSoundRestore()
        ? losses
        : List.of(
            "The cluster has gone back to its backup, in which no node has found a store missing or damaged. What came after that is given up by 'recover' or 'accept-loss', and %d shards wait until then"
                .formatted(view.stoppedShards()));
  }

  /** A node without a view cannot tell yet whether it will need an operator's word. */
  private List<String> unconfirmed() {
    return answers.keySet().stream()
        .filter(
            name ->
                view.unconfirmed().containsKey(name)
                    || (membership.leader().isEmpty() && view.number() == 0))
        .toList();
  }

  private List<String> newcomers() {
    List<String> unconfirmed = unconfirmed();
    return answering.stream()
        .filter(it -> unconfirmed.contains(it.name()) || !view.members().containsValue(it))
        .map(Member::name)
        .toList();
  }

  /** Only then do the backups' different ages explain what looks like a loss. */
  boolean areBackupsSound() {
    return holdsForEveryBackup(Vitals::soundBackup);
  }

  private boolean isSoundRestore() {
    return isRestoring() && areBackupsSound();
  }

  private boolean isRestoring() {
    return holdsForEveryBackup(Vitals::restoring);
  }

  /**
   * A backup that lacks some node's folder may lack writes too. A node that no backup knows has
   * joined since, and needs none.
   */
  private boolean holdsForEveryBackup(Predicate<Vitals> condition) {
    List<String> backedUp =
        answers.values().stream().flatMap(it -> it.backupsMembers().stream()).toList();
    Stream<String> former =
        Stream.concat(membership.removed().stream(), view.horizon().givenUp().stream())
            .map(NodeId::name);
    return !backedUp.isEmpty()
        && Stream.concat(backedUp.stream(), former)
            .allMatch(name -> answers.get(name) instanceof Vitals it && condition.test(it));
  }
}
