package dev.troupe.node.command;

import dev.troupe.node.admin.Json;
import dev.troupe.node.inspect.LooseEnds;
import dev.troupe.node.inspect.Risk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * {@code bin/troupe recover}. It gives the orders of {@code confirm}, {@code down} and {@code
 * accept-loss} as they become due, and can be repeated at any point.
 *
 * <p>Invariant: it gives up no member that the operator has not named, and confirms no start that
 * it has not shown. So a node that fails or is replaced meanwhile is waited for as usual.
 */
@Command(
    name = "recover",
    description =
        "Has the cluster go on after disks were lost, moved or restored. It says what that gives up, and asks. Exits with 3 if the cluster has not settled in time.")
final class Recover extends AdminCommand {
  private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);

  /** A loss is recorded a moment after the nodes that have found it look well. */
  private static final int CALM_LOOKS = 5;

  @Parameters(paramLabel = "NODE", description = "The members that are gone for good, if any.")
  private List<String> gone = new ArrayList<>();

  // This spares a needless loss on record, and each durable topic a gap. It is off because a
  // snapshot that passes for a moved disk loses writes in silence. Use it only if the very volumes
  // have moved (journal/bugs/D610-volumes-that-move-begin-a-new-epoch.md).
  @Option(
      names = "--moved",
      description = "The running nodes have their very disks on other machines, and no snapshots.")
  private boolean haveMoved;

  // This lets a script recover; there is no gain to measure. It is off because the operator should
  // first read what may be lost (journal/one-command-for-lost-disks.md).
  @Option(names = "--yes", description = "Do not ask, and accept any loss.")
  private boolean yes;

  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      description = "How long the cluster may take to settle. Default: ${DEFAULT-VALUE}.")
  private long seconds = 600;

  private final Set<String> shown = new HashSet<>();

  @Override
  public Integer call() {
    LooseEnds first = looseEnds();
    for (String name : gone) {
      if (first.running().contains(name)) {
        throw new IllegalArgumentException(
            name + " accepts connections, so it is running. Stop it first");
      }
    }
    if (haveMoved && first.restoring()) {
      throw new IllegalArgumentException("These folders are from a backup, so leave out --moved");
    }
    askForConsent(first);
    if (haveMoved) {
      target.order("moved", Map.of());
    }
    long deadline = System.nanoTime() + Duration.ofSeconds(seconds).toNanos();
    var confirmed = new ArrayList<String>();
    for (int calm = 0; calm < CALM_LOOKS; LockSupport.parkNanos(BETWEEN_LOOKS.toNanos())) {
      if (System.nanoTime() - deadline > 0) {
        remark("The cluster has not settled. See 'status', and run this again if it says so.");
        return ShowStatus.HAS_PROBLEMS;
      }
      LooseEnds now = looseEnds();
      List<String> unseen =
          now.unconfirmed().stream().filter(it -> !wasShown(it, now, first)).toList();
      if (!unseen.isEmpty()) {
        remark(
            "%s came after you were asked, so this stops here. See 'status', and run this again only if the former machines cannot be running.",
            String.join(" ", unseen));
        return ShowStatus.HAS_PROBLEMS;
      }
      now.unconfirmed().stream()
          .filter(it -> !confirmed.contains(it))
          .toList()
          .forEach(
              node -> {
                target.order("confirm", Map.of("node", node));
                confirmed.add(node);
              });
      calm =
          giveUp(now, first) || accept(now) || now.settling() || !now.unconfirmed().isEmpty()
              ? 0
              : calm + 1;
    }
    show(target.order("recovered", Map.of()), () -> say("The cluster goes on."));
    return 0;
  }

  private void askForConsent(LooseEnds ends) {
    List<String> lost = Stream.concat(gone.stream(), ends.disks().stream()).toList();
    if (!ends.newcomers().isEmpty()) {
      remark(
          "This confirms %s, and gives up any disk that they have replaced.",
          String.join(" ", ends.newcomers()));
    }
    if (ends.backupsSound()) {
      remark("This gives up what was written after the backup.");
    } else if (!lost.isEmpty()) {
      remark("This gives up %s, and cannot be undone.", String.join(" ", lost));
      var risk = target.ask("risk", Map.of("nodes", String.join(",", lost)));
      Json.MAPPER.treeToValue(risk, Risk.class).warnings().forEach(it -> remark("%s", it));
    }
    List<String> awaited = ends.absent().stream().filter(it -> !gone.contains(it)).toList();
    if (!awaited.isEmpty()) {
      remark(
          "You have not named %s, so the cluster may go on waiting for them.",
          String.join(" ", awaited));
    }
    if (!yes) {
      String disks = haveMoved ? ", and that no node runs on a snapshot" : "";
      demandTyping("recover", "those and the nodes' former machines cannot be running" + disks);
    }
  }

  /** Whether the very start that now runs under this name was in the question. */
  private static boolean wasShown(String name, LooseEnds now, LooseEnds first) {
    return first.newcomers().contains(name)
        && Objects.equals(first.starts().get(name), now.starts().get(name));
  }

  /** Of the disks that are listed later, it takes those which the shown nodes have replaced. */
  private boolean giveUp(LooseEnds now, LooseEnds first) {
    Stream<String> disks =
        now.disks().stream()
            .filter(id -> first.disks().contains(id) || wasShown(id.split("#", 2)[0], now, first));
    String list =
        String.join(
            ",", Stream.concat(gone.stream().filter(now.absent()::contains), disks).toList());
    if (!list.isEmpty()) {
      target.order("down", Map.of("nodes", list, "confirm", list));
      remark("Gave up %s.", list.replace(',', ' '));
    }
    return !list.isEmpty();
  }

  private boolean accept(LooseEnds now) {
    if (now.losses().isEmpty()) {
      return false;
    }
    if (!now.backupsSound() && !shown.containsAll(now.losses())) {
      now.losses().stream().filter(shown::add).forEach(it -> remark("%s", it));
      if (!yes) {
        demandTyping("accept-loss", "no newer disk can be brought back");
      }
    }
    try {
      target.order("accept-loss", Map.of());
    } catch (IllegalArgumentException refusal) {
      if (!looseEnds().losses().isEmpty()) { // Otherwise the last order has just taken effect.
        throw refusal;
      }
    }
    return true;
  }

  private LooseEnds looseEnds() {
    return Json.MAPPER.treeToValue(target.ask("loose-ends", Map.of()), LooseEnds.class);
  }
}
